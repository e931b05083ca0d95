// Package coldstart finds disks that are older than the archive.
package coldstart

// Until an epoch has archived a segment, every replica compares its log with the archive. If the archive holds entries
// that the log lacks, the disks are old, and the replica halts until an operator accepts the loss. The archive
// holds both the evidence and the acceptance. The leader then logs the acceptance for the command gate of package paymenthold.
//
// Requests and channel batches wait until the check has passed, however long the archive is unreadable. A halted epoch
// so stays unknown to clients and peers, and a restore loses nothing.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	comparisonTimeout    = 10 * time.Minute
	comparisonRetryDelay = time.Second
	// finalComparisonDelay outlasts the send lease of the ended epoch's leader, which may still archive and send.
	finalComparisonDelay = executor.SendLeaseDuration + core.MaxClockSkewNanos
)

var (
	stepHaltBehindArchive = probe.NewStep("partition.halt_behind_archive")
	stepAcceptDataLoss    = probe.NewStep("partition.accept_data_loss")
)

// Check is one process's comparison of its log with the archive.
type Check struct {
	*view.Replica
	// CheckLostEpoch is called on a leader whose epoch is not after the one that the archive shows to be lost.
	CheckLostEpoch func(lostEpoch uint64)
	// OnResult follows each read of the archive, OnHalt each that finds the archive ahead, and OnPass the last.
	OnResult, OnHalt, OnPass func()

	comparison *archiveComparison
	// isLossAccepted is true from an operator's request until the halt ends, also in a later epoch.
	isLossAccepted bool
	// acceptedEpochID is the greatest ledger.Comparison.AcceptedEpochID of all reads.
	acceptedEpochID uint64
	isHalted        atomic.Bool
}

// archiveComparison is the state of the check in one epoch.
type archiveComparison struct {
	epoch *corepb.Epoch
	// Monotonic times.
	startTime, retryTime time.Duration
	hasPassed            bool
	// runningRead is nil unless a read of the archive runs whose result counts.
	runningRead *archiveRead
	// hasFailed is true if the last read has ended with an error, and hasGap if that was ledger.ErrNotContinued.
	hasFailed, hasGap bool
	// hasLoggedGap is true once the log has the arguments of 'quorate archive accept-gap'.
	hasLoggedGap bool
	// lostTail is the last archived entry that the log is known to lack, or nil.
	lostTail *ledger.Tail
}

// archiveRead is final if it began after finalComparisonDelay. It then replaces an earlier one that still runs.
type archiveRead struct{ isFinal bool }

// findPendingComparison returns nil if the current epoch has passed the check, on this replica or by its first segment.
func (k *Check) findPendingComparison() *archiveComparison {
	epochs := k.GetMachine().GetLineage().ListEpochs()
	if k.Archive == nil || len(epochs) == 0 {
		return nil
	}
	epoch := epochs[len(epochs)-1]
	if k.GetMachine().GetLedger().GetArchiveState().ArchivedIndex > epoch.ArchivedIndex {
		return nil
	}
	if k.comparison == nil || k.comparison.epoch.Id != epoch.Id {
		k.comparison = &archiveComparison{epoch: epoch, startTime: k.Loop.GetElapsed()}
	}
	if k.comparison.hasPassed {
		return nil
	}
	return k.comparison
}

// MayArchiveEpoch reports whether this replica may write a segment of the current epoch.
func (k *Check) MayArchiveEpoch() bool { return k.findPendingComparison() == nil }

// GetAcceptedLossEpoch returns the last epoch that the log or a comparison shows to have begun with an accepted loss, or 0.
// From version.CommandGate it is complete once MayArchiveEpoch is true: a replica skips the comparison only
// for the mark of a segment, and the leader that has proposed the mark has logged its own result by then.
func (k *Check) GetAcceptedLossEpoch() uint64 {
	return max(k.acceptedEpochID, k.GetMachine().GetLostHistory().GetAcceptedLossEpoch())
}

// GetComparisonDuration returns how long the final comparison has hung or failed, or 0.
func (k *Check) GetComparisonDuration() time.Duration {
	if c := k.findPendingComparison(); c != nil && c.lostTail == nil {
		return max(k.Loop.GetElapsed()-c.startTime-finalComparisonDelay, 0)
	}
	return 0
}

// IsComparisonStalled reports whether this replica cannot read the archive, so that another should lead.
func (k *Check) IsComparisonStalled() bool {
	return k.GetComparisonDuration() >= checkpoint.StallTimeout
}

// GetColdStartReason says why the replica may neither answer nor exchange channel batches, or is empty.
func (k *Check) GetColdStartReason() string {
	switch c := k.findPendingComparison(); {
	case c == nil || c.lostTail != nil || c.epoch.Genesis:
	case c.hasFailed:
		return "the partition has had a cold start, and waits until it can compare its log with the archive; the log of " + k.NodeID.String() + " has the error"
	default:
		return "the partition has had a cold start, and this replica is comparing its log with the archive"
	}
	return k.GetArchiveHaltReason()
}

// GetArchiveHaltReason is empty unless the archive is ahead of the log.
func (k *Check) GetArchiveHaltReason() string {
	c := k.findPendingComparison()
	if c == nil || c.lostTail == nil {
		return ""
	}
	reason := fmt.Sprintf("the disks are older than the archive, which has log index %d of epoch %d; restore the cluster from a backup or, "+
		"to discard those acknowledged commands, run 'quorate cluster recover %d --node %s --accept-data-loss'",
		c.lostTail.Index, c.lostTail.EpochID, k.ID, k.NodeID)
	if leafCount := k.GetMachine().GetLedger().CountEpochLeaves(); leafCount > 0 {
		reason += fmt.Sprintf("; a restore discards the %d leaves that were committed before the archive showed that", leafCount)
	}
	return reason
}

// IsBehindArchive reports whether this replica has halted because the archive is ahead. It is safe for concurrent use.
func (k *Check) IsBehindArchive() bool { return k.isHalted.Load() }

// AcceptDataLoss ends that halt. It is safe for concurrent use.
func (k *Check) AcceptDataLoss() {
	k.Loop.Post(func() {
		if k.IsBehindArchive() {
			k.isLossAccepted, k.comparison.retryTime = true, 0
			k.AdvanceColdStartCheck()
		}
	})
}

// AdvanceColdStartCheck runs at each tick.
func (k *Check) AdvanceColdStartCheck() {
	if k.GetMachine() == nil {
		return
	}
	c := k.findPendingComparison()
	if c == nil {
		k.isLossAccepted = false
		k.isHalted.Store(false)
		return
	}
	now := k.Loop.GetElapsed()
	if !k.Status.CaughtUp || now < c.retryTime || c.runningRead != nil && (c.runningRead.isFinal || now < c.startTime+finalComparisonDelay) {
		return
	}
	// Readers take the greatest epoch for the current one, so only an epoch after the lost one may replace it.
	isAfterLostEpoch := c.lostTail != nil && c.lostTail.EpochID < c.epoch.Id
	if c.lostTail != nil && !isAfterLostEpoch && k.IsLeading() {
		k.CheckLostEpoch(c.lostTail.EpochID)
	}
	k.isLossAccepted = k.isLossAccepted || c.lostTail != nil && c.epoch.Forced
	k.compareWithArchive(c, k.isLossAccepted && isAfterLostEpoch)
}

// compareWithArchive reads the archive once. With recordsLoss, it first writes the acceptance.
func (k *Check) compareWithArchive(c *archiveComparison, recordsLoss bool) {
	end, err := ledger.ReadEnd(k.ID, k.GetMachine())
	if !k.CheckRead(err) {
		return
	}
	finalTime := c.startTime + finalComparisonDelay
	read := &archiveRead{isFinal: c.epoch.Genesis || k.Loop.GetElapsed() >= finalTime}
	if c.runningRead = read; !read.isFinal {
		k.Loop.PostAfter(max(finalTime-k.Loop.GetElapsed(), 0), k.AdvanceColdStartCheck)
	}
	k.Archive.RunTask(comparisonTimeout, func(ctx context.Context) {
		var (
			result ledger.Comparison
			err    error
		)
		if recordsLoss {
			stepAcceptDataLoss.Record()
			err = k.Archive.Client.RecordAcceptedLoss(ctx, k.ID, c.epoch.Id, k.Cluster)
		}
		if err == nil {
			result, err = k.Archive.Client.CompareEnd(ctx, end, k.Cluster)
		}
		k.Loop.Post(func() {
			if c.runningRead != read {
				return
			}
			if c.runningRead = nil; k.GetMachine() == nil || k.findPendingComparison() != c {
				return
			}
			// An operator may have accepted the gap between two requests of this read, so only the next one is sure to show that.
			followsGap := c.hasGap
			k.finishComparison(c, result.Tails, err)
			if err != nil || c.lostTail != nil || k.GetMachine() == nil {
				return
			}
			k.acceptedEpochID = max(k.acceptedEpochID, result.AcceptedEpochID)
			if c.hasPassed, c.retryTime = read.isFinal && !followsGap, finalTime; c.hasPassed {
				k.OnPass()
			}
		})
	})
}

func (k *Check) finishComparison(c *archiveComparison, tails []ledger.Tail, err error) {
	if isNewGap := errors.Is(err, ledger.ErrNotContinued) && !c.hasLoggedGap; isNewGap || err != nil && !c.hasFailed {
		c.hasLoggedGap = isNewGap
		k.Logger.Warn("cannot compare the log with the archive; the partition waits for that",
			"partition", k.ID, "error", err)
	}
	c.hasFailed, c.hasGap, c.retryTime = err != nil, errors.Is(err, ledger.ErrNotContinued), k.Loop.GetElapsed()+comparisonRetryDelay
	k.OnResult()
	if err != nil {
		return
	}
	wasHalted := c.lostTail != nil
	tails = slices.DeleteFunc(tails, func(tail ledger.Tail) bool {
		return tail.Entry != nil && k.GetMachine().GetLedger().HasUnarchivedEntry(tail.Entry)
	})
	if c.lostTail = nil; len(tails) > 0 {
		c.lostTail = &tails[len(tails)-1]
		k.OnHalt()
	}
	if k.isHalted.Store(c.lostTail != nil); k.CheckMachine() && c.lostTail != nil && !wasHalted {
		stepHaltBehindArchive.Record()
		k.Logger.Error("the partition has halted", "partition", k.ID, "reason", k.GetArchiveHaltReason())
	}
}
