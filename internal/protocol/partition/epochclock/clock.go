// Package epochclock finds the true time of a cold start.
package epochclock

// A cold start sets its fence by the nodes' clocks, which may all be slow. The IDs of lost commands are then ahead of
// the log time, and refused, until the clocks are corrected or reach them. Two things move the fence:
//
//   - The epoch's age. A process notes at its first trusted reading when the epoch began on its monotonic clock, which no
//     correction moves. Its first reading may follow the correction, so it also asks the other replicas.
//   - The archive, if it holds lost entries that are stamped after the cold start.
//
// Every replica asks both as soon as it can, so that an election does not wait for them.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// minClockStepNanos exceeds the difference between two clocks that are both within the permitted skew.
	minClockStepNanos = 2 * core.MaxClockSkewNanos
	// EpochAgeTimeout and lostTimeTimeout bound the wait for the replicas and for the archive. Later answers still count.
	EpochAgeTimeout = time.Second
	lostTimeTimeout = 5 * time.Second
	// maxLostTimeRetryDelay bounds the doubling delay after a failed read of the archive.
	maxLostTimeRetryDelay = 30 * time.Second
	// After maxUnreadableCount reads in which the archive has answered, but not with the lost entries, a payment
	// hold becomes manual. A damaged segment of lost history would otherwise hold payments for good.
	maxUnreadableCount = 10
	// unarchivedPeriod exceeds the time by which a working archive trails the log.
	unarchivedPeriod = 3 * time.Second
)

// Clock estimates the time of the current epoch's cold start.
type Clock struct {
	*view.Replica
	estimate epochEstimate
}

// GetLostUntil returns the end of the lost history, if the archive shows that it is after the cold start's time, or 0.
func (k *Clock) GetLostUntil() int64 { return k.estimate.lostUntilUnixNanos }

// epochEstimate is what a process knows of the true time of one epoch's cold start.
type epochEstimate struct {
	// epoch is 0 before the first trusted reading, which was at firstReadingTime.
	epoch            uint64
	firstReadingTime time.Duration
	// startTime is the latest estimate of the cold start on the monotonic clock.
	startTime time.Duration

	askerID         uint64
	nextRequestTime time.Duration
	answeredNodes   []group.NodeID

	// hasArchiveResult is true after the first answer or error since archiveWaitStartTime.
	hasAskedArchive, hasArchiveResult bool
	archiveWaitStartTime              time.Duration
	// lostUntilUnixNanos is the end of the lost history, if the archive shows that it is after the cold start's time.
	lostUntilUnixNanos int64
	// hasLostTime is true after a read without an error.
	hasLostTime bool
	// unreadableCount counts the reads that have ended with ledger.ErrUnreadableLoss.
	unreadableCount  int
	isReadingForHold bool
}

func (k *Clock) hasFence() bool { return k.GetMachine().GetDedup().GetFenceUnixNanos() != 0 }

// readClocks returns the trusted and the monotonic clock at one moment.
func (k *Clock) readClocks() (unixNanos int64, elapsed time.Duration, isValid bool) {
	elapsed = k.Loop.GetElapsed()
	unixNanos, isTrusted := k.ReadTrustedClock()
	// A pause between the readings of the two clocks would look like a step.
	return unixNanos, elapsed, isTrusted && k.Loop.GetElapsed()-elapsed < view.BusyTickInterval
}

// hasEpochClock takes the first reading in the current epoch if it can, and reports whether there is one.
func (k *Clock) hasEpochClock() bool {
	epochs := k.GetMachine().GetLineage().ListEpochs()
	last := epochs[len(epochs)-1]
	if k.estimate.epoch == last.Id {
		return true
	}
	unixNanos, elapsed, isValid := k.readClocks()
	if isValid {
		// A clock that is before the cold start's time shows only that the epoch has begun by now.
		age := time.Duration(max(0, unixNanos-last.UnixNanos))
		k.estimate = epochEstimate{epoch: last.Id, firstReadingTime: elapsed, startTime: elapsed - age, askerID: k.Loop.GetRandom().Uint64()}
	}
	return isValid
}

// GetCorrectedEpochTime returns the value of Entry.corrected_epoch_unix_nanos, which is 0 unless the fence is too early.
func (k *Clock) GetCorrectedEpochTime() int64 {
	if !k.hasFence() || !k.hasEpochClock() {
		return 0
	}
	corrected := k.estimate.lostUntilUnixNanos
	if unixNanos, elapsed, isValid := k.readClocks(); isValid {
		corrected = max(corrected, unixNanos-int64(elapsed-k.estimate.startTime))
	}
	if corrected <= k.GetMachine().GetFenceBase()+minClockStepNanos {
		return 0
	}
	return corrected
}

// GetEpochClockReason says why the fence may still be too early, or is empty.
func (k *Clock) GetEpochClockReason() string {
	const checkReason = "the partition has had a cold start, and this replica is checking its time"
	if !k.hasFence() {
		return ""
	}
	if !k.hasEpochClock() {
		return checkReason
	}
	c := &k.estimate
	switch waited := k.Loop.GetElapsed() - c.firstReadingTime; {
	case c.lostUntilUnixNanos > k.GetMachine().GetFenceBase()+minClockStepNanos:
		return "the clocks of the cold start were behind the lost entries in the archive; correct them, or wait until " +
			time.Unix(0, c.lostUntilUnixNanos).UTC().Format(time.RFC3339)
	case waited < EpochAgeTimeout && slices.ContainsFunc(k.Status.Voters, k.awaitsEpochAge),
		k.Loop.GetElapsed()-max(c.firstReadingTime, c.archiveWaitStartTime) < lostTimeTimeout && k.Archive != nil && !c.hasArchiveResult:
		return checkReason
	}
	return ""
}

func (k *Clock) awaitsEpochAge(node group.NodeID) bool {
	return node != k.NodeID && !slices.Contains(k.estimate.answeredNodes, node)
}

// CheckEpochClock runs at each tick, and asks whoever has not answered.
func (k *Clock) CheckEpochClock() {
	if !k.hasFence() || !k.hasEpochClock() {
		return
	}
	c, now := &k.estimate, k.Loop.GetElapsed()
	if !c.hasAskedArchive && k.Archive != nil {
		c.hasAskedArchive = true
		k.findLostTime(k.GetMachine().GetLineage().ListEpochs(), view.LossCheckRetryDelay)
	}
	if now < c.nextRequestTime {
		return
	}
	for _, node := range k.Status.Voters {
		if k.awaitsEpochAge(node) {
			c.nextRequestTime = now + min(max(now-c.firstReadingTime, view.BusyTickInterval), view.IdleTickInterval)
			request := &corepb.EpochAge{Epoch: c.epoch, AskerId: c.askerID, RequestElapsedNanos: int64(now)}
			k.SendReplicaMessage(node, &corepb.PeerMessage{EpochAge: request})
		}
	}
}

// ReceiveEpochAge needs no trusted clock. It counts a reply's age from the request, so a delay never looks like a step.
func (k *Clock) ReceiveEpochAge(from group.NodeID, message *corepb.EpochAge) {
	if message.Epoch != k.GetMachine().GetLineage().GetEpoch() {
		return
	}
	c, now := &k.estimate, k.Loop.GetElapsed()
	if !message.IsReply {
		if message.IsReply = true; c.epoch == message.Epoch {
			message.AgeNanos = int64(now - c.startTime)
		}
		k.SendReplicaMessage(from, &corepb.PeerMessage{EpochAge: message})
		return
	}
	if c.epoch != message.Epoch || c.askerID != message.AskerId {
		return
	}
	requestTime := time.Duration(message.RequestElapsedNanos)
	if message.AgeNanos != 0 {
		c.startTime = max(c.startTime, requestTime-time.Duration(message.AgeNanos))
	}
	// A slow request has hidden as much of a step, so it is repeated.
	if int64(now-requestTime) <= core.MaxClockSkewNanos && k.awaitsEpochAge(from) {
		c.answeredNodes = append(c.answeredNodes, from)
	}
}

// findLostTime reads the archive until it succeeds, or the last of epochs has ended.
func (k *Clock) findLostTime(epochs []*corepb.Epoch, retryDelay time.Duration) {
	c, askerID := &k.estimate, k.estimate.askerID
	k.readLostTime(epochs, func() {
		if c.hasLostTime {
			return
		}
		k.Loop.PostAfter(retryDelay, func() {
			if c.askerID != askerID {
				return
			}
			// An epoch that has archived nothing waits for the archive, and admits commands soon after its return.
			if machine := k.GetMachine(); machine != nil && machine.GetLedger().GetArchiveState().ArchivedIndex > epochs[len(epochs)-1].ArchivedIndex {
				retryDelay = min(2*retryDelay, maxLostTimeRetryDelay)
			}
			k.findLostTime(epochs, retryDelay)
		})
	})
}

// RepeatLostTimeWait makes commands wait for another read, unless one has succeeded. The archive may just have returned.
func (k *Clock) RepeatLostTimeWait() {
	if c := &k.estimate; c.hasAskedArchive && !c.hasLostTime && c.epoch == k.GetMachine().GetLineage().GetEpoch() {
		c.hasArchiveResult, c.archiveWaitStartTime = false, k.Loop.GetElapsed()
		k.readLostTime(k.GetMachine().GetLineage().ListEpochs(), func() {})
	}
}

// AwaitsLostTime reports whether a payment hold's period may still be too short. It does not wait for findLostTime's next retry.
func (k *Clock) AwaitsLostTime() bool {
	if k.Archive == nil || !k.hasFence() {
		return false
	}
	if !k.hasEpochClock() {
		return true
	}
	c := &k.estimate
	if c.hasLostTime || k.IsLostTimeUnreadable() {
		// The holds are derived again with the entry that moves the fence.
		return c.lostUntilUnixNanos > k.GetMachine().GetFenceBase()+minClockStepNanos
	}
	if !c.isReadingForHold {
		c.isReadingForHold = true
		k.readLostTime(k.GetMachine().GetLineage().ListEpochs(), func() { c.isReadingForHold = false })
	}
	return true
}

// IsLostTimeUnreadable reports whether AwaitsLostTime has given up, so that no period is known to cover the lost history.
func (k *Clock) IsLostTimeUnreadable() bool {
	c := &k.estimate
	return !c.hasLostTime && c.unreadableCount >= maxUnreadableCount && c.epoch == k.GetMachine().GetLineage().GetEpoch()
}

// readLostTime reads the archive once. It calls done unless the last of epochs has ended.
func (k *Clock) readLostTime(epochs []*corepb.Epoch, done func()) {
	c, askerID := &k.estimate, k.estimate.askerID
	k.Archive.RunTask(view.LossCheckTimeout, func(ctx context.Context) {
		unixNanos, err := k.Archive.Client.FindLostTime(ctx, k.ID, epochs, k.Cluster)
		k.Loop.Post(func() {
			if c.askerID != askerID {
				return
			}
			if err != nil && !c.hasArchiveResult {
				k.Logger.Warn("cannot compare the time of the cold start with the archive", "partition", k.ID, "error", err)
			}
			if errors.Is(err, ledger.ErrUnreadableLoss) {
				c.unreadableCount++
			}
			if c.hasArchiveResult, c.hasLostTime = true, c.hasLostTime || err == nil; unixNanos != 0 {
				c.lostUntilUnixNanos = max(c.lostUntilUnixNanos, unixNanos+int64(unarchivedPeriod))
			}
			done()
		})
	})
}
