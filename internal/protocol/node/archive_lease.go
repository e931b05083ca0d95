package node

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/router"
)

const archiveCheckMessage = "the node must first check the archive for a restore"

// HasArchiveLease reports whether no restored successor of this cluster can have matched the gateways' payments.
func (n *Node) HasArchiveLease() bool {
	return n.config.GetArchiveLeaseExpiry == nil || n.gossiper.GetRemainingArchiveLease() > 0
}

func (n *Node) isAwaitingArchiveCheck() bool {
	return n.config.IsAwaitingArchiveCheck != nil && n.config.IsAwaitingArchiveCheck()
}

func needsArchiveCheck(request *wire.Request) bool {
	switch request.Operation.(type) {
	case *wire.Request_Command, *wire.Request_FindReceipt, *wire.Request_Feed:
		return true
	}
	return false
}

// routeAfterArchiveCheck asks again before the response, since the node may have been paused meanwhile.
func (n *Node) routeAfterArchiveCheck(request *wire.Request, respond func(*wire.Response)) {
	if n.isAwaitingArchiveCheck() {
		router.RespondWithError(request, respond, wire.Code_CODE_UNAVAILABLE, archiveCheckMessage)
		return
	}
	n.router.Handle(request, func(response *wire.Response) {
		switch {
		case !n.isAwaitingArchiveCheck():
			respond(response)
		case request.GetCommand() != nil:
			router.RespondWithError(request, respond, wire.Code_CODE_OUTCOME_UNKNOWN, archiveCheckMessage)
		default:
			router.RespondWithError(request, respond, wire.Code_CODE_UNAVAILABLE, archiveCheckMessage)
		}
	})
}
