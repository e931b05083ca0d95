package partition

// Until an epoch has archived a segment, every replica compares its log with the archive. If the archive holds entries
// that the log lacks, the disks are old, and the replica halts until an operator accepts the loss. Nothing is logged:
// the archive holds both the evidence and the acceptance, so the check works under every protocol version.
//
// Requests and channel batches wait for the first result. A halted epoch so stays unknown to clients and peers, and a
// restore loses nothing. If the archive is unreadable they proceed, but nothing is archived, and so nothing is paid.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

const (
	// firstComparisonTimeout bounds the wait of requests for an archive that does not answer.
	firstComparisonTimeout = 5 * time.Second
	comparisonTimeout      = 10 * time.Minute
	comparisonRetryDelay   = time.Second
	// finalComparisonDelay outlasts the send lease of the ended epoch's leader, which may still archive and send.
	finalComparisonDelay = executor.SendLeaseDuration + core.MaxClockSkewNanos
)

var (
	stepHaltBehindArchive = probe.NewStep("partition.halt_behind_archive")
	stepAcceptDataLoss    = probe.NewStep("partition.accept_data_loss")
)

// coldStartCheck is one process's comparison of its log with the archive.
type coldStartCheck struct {
	comparison *archiveComparison
	// isLossAccepted is true from an operator's request until the halt ends, also in a later epoch.
	isLossAccepted bool
	isHalted       atomic.Bool
}

// archiveComparison is the state of the check in one epoch.
type archiveComparison struct {
	epoch *corepb.Epoch
	// Monotonic times. requestTime is that of the last read.
	startTime, requestTime, retryTime time.Duration
	// hasResult is true after the first answer or error.
	isRunning, hasResult, hasPassed bool
	// hasLoggedGap is true once the log has the arguments of 'quorate archive accept-gap'.
	hasLoggedGap bool
	// lostTail is the last archived entry that the log is known to lack, or nil.
	lostTail *ledger.Tail
}

// findPendingComparison returns nil if the current epoch has passed the check, on this replica or by its first segment.
func (p *Partition) findPendingComparison() *archiveComparison {
	epochs := p.machine.GetLineage().ListEpochs()
	if p.config.Archive == nil || len(epochs) == 0 {
		return nil
	}
	epoch, check := epochs[len(epochs)-1], &p.coldStartCheck
	if p.machine.GetLedger().GetArchiveState().ArchivedIndex > epoch.ArchivedIndex {
		return nil
	}
	if check.comparison == nil || check.comparison.epoch.Id != epoch.Id {
		check.comparison = &archiveComparison{epoch: epoch, startTime: p.loop.GetElapsed()}
	}
	if check.comparison.hasPassed {
		return nil
	}
	return check.comparison
}

// mayArchiveEpoch reports whether this replica may write a segment of the current epoch.
func (p *Partition) mayArchiveEpoch() bool { return p.findPendingComparison() == nil }

// isComparisonStalled reports whether this replica cannot read the archive, so that another should lead.
func (p *Partition) isComparisonStalled() bool {
	c := p.findPendingComparison()
	return c != nil && c.lostTail == nil && p.loop.GetElapsed()-c.startTime >= finalComparisonDelay+checkpoint.StallTimeout
}

// getColdStartReason says why the replica may neither answer nor exchange channel batches, or is empty.
func (p *Partition) getColdStartReason() string {
	if c := p.findPendingComparison(); c != nil && !c.epoch.Genesis && !c.hasResult &&
		(!c.isRunning || p.loop.GetElapsed()-c.requestTime < firstComparisonTimeout) {
		return "the partition has had a cold start, and this replica is comparing its log with the archive"
	}
	return p.getArchiveHaltReason()
}

// getArchiveHaltReason is empty unless the archive is ahead of the log.
func (p *Partition) getArchiveHaltReason() string {
	c := p.findPendingComparison()
	if c == nil || c.lostTail == nil {
		return ""
	}
	reason := fmt.Sprintf("the disks are older than the archive, which has log index %d of epoch %d; restore the cluster from a backup or, "+
		"to discard those acknowledged commands, run 'quorate cluster recover %d --node %s --accept-data-loss'",
		c.lostTail.Index, c.lostTail.EpochID, p.config.ID, p.config.NodeID)
	if leafCount := p.machine.GetLedger().CountEpochLeaves(); leafCount > 0 {
		reason += fmt.Sprintf("; a restore discards the %d leaves that were committed before the archive showed that", leafCount)
	}
	return reason
}

// IsBehindArchive reports whether this replica has halted because the archive is ahead. It is safe for concurrent use.
func (p *Partition) IsBehindArchive() bool { return p.coldStartCheck.isHalted.Load() }

// AcceptDataLoss ends that halt. It is safe for concurrent use.
func (p *Partition) AcceptDataLoss() {
	p.loop.Post(func() {
		if check := &p.coldStartCheck; p.IsBehindArchive() {
			check.isLossAccepted, check.comparison.retryTime = true, 0
			p.advanceColdStartCheck()
		}
	})
}

// sendChannelMessage implements channel.Router.Send.
func (p *Partition) sendChannelMessage(node group.NodeID, partition group.ID, message *corepb.PeerMessage) bool {
	return (p.leader == nil || p.getColdStartReason() == "") && p.sendPeerMessage(node, partition, message)
}

// advanceColdStartCheck runs at each tick.
func (p *Partition) advanceColdStartCheck() {
	if p.machine == nil {
		return
	}
	check, c := &p.coldStartCheck, p.findPendingComparison()
	if c == nil {
		check.isLossAccepted = false
		check.isHalted.Store(false)
		return
	}
	if !p.status.CaughtUp || c.isRunning || p.loop.GetElapsed() < c.retryTime {
		return
	}
	// Readers take the greatest epoch for the current one, so only an epoch after the lost one may replace it.
	isAfterLostEpoch := c.lostTail != nil && c.lostTail.EpochID < c.epoch.Id
	if c.lostTail != nil && !isAfterLostEpoch && p.leader != nil {
		p.leader.checkLostEpoch(c.lostTail.EpochID)
	}
	check.isLossAccepted = check.isLossAccepted || c.lostTail != nil && c.epoch.Forced
	p.compareWithArchive(c, check.isLossAccepted && isAfterLostEpoch)
}

// compareWithArchive reads the archive once. With recordsLoss, it first writes the acceptance.
func (p *Partition) compareWithArchive(c *archiveComparison, recordsLoss bool) {
	end, err := ledger.ReadEnd(p.config.ID, p.machine)
	if !p.checkRead(err) {
		return
	}
	finalTime := c.startTime + finalComparisonDelay
	isFinal := c.epoch.Genesis || p.loop.GetElapsed() >= finalTime
	c.isRunning, c.requestTime = true, p.loop.GetElapsed()
	p.config.Archive.RunTask(comparisonTimeout, func(ctx context.Context) {
		var (
			tails []ledger.Tail
			err   error
		)
		if recordsLoss {
			stepAcceptDataLoss.Record()
			err = p.config.Archive.Client.RecordAcceptedLoss(ctx, p.config.ID, c.epoch.Id, p.config.Cluster)
		}
		if err == nil {
			tails, err = p.config.Archive.Client.ListTails(ctx, end, p.config.Cluster)
		}
		p.loop.Post(func() {
			if c.isRunning = false; p.machine == nil || p.findPendingComparison() != c {
				return
			}
			p.finishComparison(c, tails, err)
			if err == nil && c.lostTail == nil {
				c.hasPassed, c.retryTime = isFinal, finalTime
			}
		})
	})
}

func (p *Partition) finishComparison(c *archiveComparison, tails []ledger.Tail, err error) {
	if isNewGap := errors.Is(err, ledger.ErrNotContinued) && !c.hasLoggedGap; isNewGap || err != nil && !c.hasResult {
		c.hasLoggedGap = isNewGap
		p.config.Logger.Warn("cannot compare the log with the archive; commands continue, and nothing is archived or paid",
			"partition", p.config.ID, "error", err)
	}
	c.hasResult, c.retryTime = true, p.loop.GetElapsed()+comparisonRetryDelay
	p.busyTick.armAtMultiple(busyTickInterval)
	if err != nil {
		return
	}
	wasHalted := c.lostTail != nil
	tails = slices.DeleteFunc(tails, func(tail ledger.Tail) bool {
		return tail.Entry != nil && p.machine.GetLedger().HasUnarchivedEntry(tail.Entry)
	})
	if c.lostTail = nil; len(tails) > 0 {
		c.lostTail = &tails[len(tails)-1]
		p.ready.Store(false)
	}
	if p.coldStartCheck.isHalted.Store(c.lostTail != nil); p.checkMachine() && c.lostTail != nil && !wasHalted {
		stepHaltBehindArchive.Record()
		p.config.Logger.Error("the partition has halted", "partition", p.config.ID, "reason", p.getArchiveHaltReason())
	}
}
