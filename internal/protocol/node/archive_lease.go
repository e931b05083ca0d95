package node

// A restored cluster announces itself only in the archive. A cluster therefore pays only while one of its nodes has
// recently found the archive without a later restore, and a restored one holds its payments until that lease has expired.
// Clock replies carry the lease to the other nodes, so one node's missing mount stops nothing.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const archiveCheckMessage = "the node must first check the archive for a restore"

// getRemainingArchiveLease is safe for concurrent use. It returns 0 if the lease has expired, or none is configured.
func (g *gossiper) getRemainingArchiveLease() time.Duration {
	if g.getOwnArchiveLeaseExpiry == nil {
		return 0
	}
	return max(max(g.getOwnArchiveLeaseExpiry(), time.Duration(g.peerArchiveLeaseExpiry.Load()))-g.getUptime(), 0)
}

// adoptArchiveLease counts a peer's remaining lease from requestUptime, because its reply may have been delayed.
func (g *gossiper) adoptArchiveLease(requestUptime, remaining time.Duration) {
	g.peerArchiveLeaseExpiry.Store(max(g.peerArchiveLeaseExpiry.Load(), int64(requestUptime+remaining)))
}

// HasArchiveLease reports whether no restored successor of this cluster can have matched the gateways' payments.
func (n *Node) HasArchiveLease() bool {
	return n.config.GetArchiveLeaseExpiry == nil || n.gossiper.getRemainingArchiveLease() > 0
}

// HasPeerServingRecord reports whether a peer knows that the archive records this restored cluster as serving.
func (n *Node) HasPeerServingRecord() bool { return n.gossiper.hasPeerServingRecord.Load() }

func (n *Node) isAwaitingArchiveCheck() bool {
	return n.config.IsAwaitingArchiveCheck != nil && n.config.IsAwaitingArchiveCheck()
}

func needsArchiveCheck(request *wire.Request) bool {
	switch request.Operation.(type) {
	case *wire.Request_Command, *wire.Request_Query, *wire.Request_FindReceipt, *wire.Request_Feed:
		return true
	}
	return false
}

// routeAfterArchiveCheck asks again before the response, since the node may have been paused meanwhile.
func (n *Node) routeAfterArchiveCheck(request *wire.Request, respond func(*wire.Response)) {
	if n.isAwaitingArchiveCheck() {
		respondWithError(request, respond, wire.Code_CODE_UNAVAILABLE, archiveCheckMessage)
		return
	}
	n.router.Handle(request, func(response *wire.Response) {
		switch {
		case !n.isAwaitingArchiveCheck():
			respond(response)
		case request.GetCommand() != nil:
			respondWithError(request, respond, wire.Code_CODE_OUTCOME_UNKNOWN, archiveCheckMessage)
		default:
			respondWithError(request, respond, wire.Code_CODE_UNAVAILABLE, archiveCheckMessage)
		}
	})
}
