// Package readiness says whether a replica may answer reads and stamp commands, and why not.
package readiness

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/coldstart"
	"github.com/nivara-health/quorate/internal/protocol/partition/epochclock"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// Gate belongs to the apply loop, except where a method says otherwise.
type Gate struct {
	*view.Replica
	ColdStart *coldstart.Check
	Clock     *epochclock.Clock

	isReady, isComparing, awaitsArchive atomic.Bool
	fenceUnixNanos                      atomic.Int64
	// leaderFence is nil unless the replica leads.
	leaderFence atomic.Pointer[int64]
	// keyCertificationDeadline is 0 unless readiness waits for the certification of the node's key.
	keyCertificationDeadline time.Duration
}

// IsReady reports whether this replica is current and could serve a new command if it led. It is safe for concurrent use.
func (g *Gate) IsReady() bool { return g.isReady.Load() }

// IsComparing reports whether the partition waits for its peers after a cold start. It is safe for concurrent use.
func (g *Gate) IsComparing() bool { return g.isComparing.Load() }

// AwaitsArchive reports whether this replica, as a leader, would refuse commands until it reads the archive. It is safe for concurrent use.
func (g *Gate) AwaitsArchive() bool { return g.awaitsArchive.Load() }

// UpdateArchiveWait runs at each tick.
func (g *Gate) UpdateArchiveWait() {
	g.awaitsArchive.Store(g.ColdStart.IsComparisonStalled() && g.ColdStart.GetColdStartReason() != "")
}

// MarkUnready makes IsReady false until the next successful UpdateReadiness.
func (g *Gate) MarkUnready() { g.isReady.Store(false) }

// UpdateReadiness ignores a full archive backlog, whose repair may be a rolling restart.
func (g *Gate) UpdateReadiness(verifier *checkpoint.Verifier) {
	channels := g.GetMachine().GetChannels()
	g.isComparing.Store(len(channels.ListUnconfirmedPeers()) > 0 && !channels.IsHalted())
	// The first test of the peers spares the formatting of a reason at each tick of a cold start.
	if !g.IsReady() && g.Status.CaughtUp && len(channels.ListUnconfirmedPeers()) == 0 && g.getUnreadyReason() == "" &&
		g.GetMachine().GetModules().PreloadActiveVersions() && !g.awaitsKeyCertification(verifier) {
		g.isReady.Store(true)
	}
}

// GetUnavailableReason says why this replica may not stamp a new command, or is empty.
func (g *Gate) GetUnavailableReason() string {
	reason := g.getUnreadyReason()
	if reason == "" && g.IsArchiveBacklogFull() {
		return "the ledger that waits for the archive has reached archive.max_backlog_bytes"
	}
	return reason
}

func (g *Gate) getUnreadyReason() string {
	unixNanos, trusted := g.ReadTrustedClock()
	switch reason := g.GetUnreadableReason(); {
	case reason != "":
		return reason
	case !trusted:
		return "the leader's clock is not trusted"
	case g.Clock.GetEpochClockReason() != "":
		return g.Clock.GetEpochClockReason()
	case unixNanos <= g.GetMachine().GetDedup().GetFenceUnixNanos() || g.GetMachine().HasProvisionalFence():
		return "the partition has had a cold start and waits for its fence to pass"
	}
	return ""
}

// maxListedPeers bounds the partitions that a message names.
const maxListedPeers = 8

// GetUnreadableReason says why the state may hold half of a transaction, or lack archived entries, a reference version or version.Serving, or is empty.
func (g *Gate) GetUnreadableReason() string {
	if reason := g.ColdStart.GetColdStartReason(); reason != "" {
		return reason
	}
	if peers := g.GetMachine().GetChannels().ListUnconfirmedPeers(); len(peers) > 0 && !g.GetMachine().GetChannels().IsHalted() {
		return fmt.Sprintf("the partition has had a cold start and waits for %d partitions, including %v, to confirm that no transaction was lost",
			len(peers), peers[:min(len(peers), maxListedPeers)])
	}
	if stored := g.GetMachine().GetProtocolVersion(); stored != 0 && version.Serving.BeginsBetween(stored, g.GetProtocolVersion()) && !g.GetMachine().GetChannels().IsHalted() {
		return fmt.Sprintf("the partition has protocol version %d, and waits for its first entry of version %d", stored, g.GetProtocolVersion())
	}
	// A deposed leader takes its successor's messages for a mismatch, in an entry that never commits.
	if g.GetMachine().GetChannels().IsHalted() && g.Committed.HaltReason == "" {
		return "the replica waits for the commit of an entry"
	}
	if g.Committed.HaltReason == "" && g.GetMachine().AwaitsReferenceVersion() {
		return "the partition has had a cold start and waits for a change of the reference tables to reach every partition"
	}
	return g.Committed.HaltReason
}

// KeyCertificationTimeout lets a partition that has lost its majority of keys go on serving commands.
const KeyCertificationTimeout = 30 * time.Second

// awaitsKeyCertification keeps a replica that cannot sign from being ready, so that a rolling restart does not take the next key too.
func (g *Gate) awaitsKeyCertification(verifier *checkpoint.Verifier) bool {
	switch now := g.Loop.GetElapsed(); {
	case !verifier.LacksCertifiedKey():
		g.keyCertificationDeadline = 0
		return false
	case g.keyCertificationDeadline == 0:
		g.keyCertificationDeadline = now + KeyCertificationTimeout
	case now >= g.keyCertificationDeadline && verifier.HasUsableKey():
		g.Logger.Error("no majority has certified signing_key; restore the nodes' previous keys, and rotate no other", "partition", g.ID)
		g.keyCertificationDeadline = 0
		return false
	}
	return true
}

// AcceptsMessages is false at twice the limit of the archive backlog, to which even refused prepares add.
func (g *Gate) AcceptsMessages() bool {
	return !g.IsArchiveBacklogFull() ||
		g.GetMachine().GetLedger().GetArchiveState().BacklogBytes/2 < g.Archive.MaxBacklogBytes
}
