package partition

// A cold start sets its fence by the nodes' clocks, which may all be slow. The IDs of lost commands are then ahead of
// the log time, and refused, until the clocks are corrected or reach them. From protocol 3, two things move the fence:
//
//   - The epoch's age. A process notes at its first trusted reading when the epoch began on its monotonic clock, which no
//     correction moves. Its first reading may follow the correction, so it also asks the other replicas.
//   - The archive, if it holds lost entries that are stamped after the cold start.
//
// Every replica asks both as soon as it can, so that an election does not wait for them.

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// minClockStepNanos exceeds the difference between two clocks that are both within the permitted skew.
	minClockStepNanos = 2 * core.MaxClockSkewNanos
	// epochAgeTimeout and lostTimeTimeout bound the wait for the replicas and for the archive. Later answers still count.
	epochAgeTimeout = time.Second
	lostTimeTimeout = 5 * time.Second
	// maxLostTimeRetryDelay bounds the doubling delay after a failed read of the archive.
	maxLostTimeRetryDelay = 30 * time.Second
	// maxHoldReadCount bounds the reads for which a payment hold waits while the rest of the archive can be read.
	// A damaged segment of lost history would otherwise hold payments for good.
	maxHoldReadCount = 10
	// unarchivedPeriod exceeds the time by which a working archive trails the log.
	unarchivedPeriod = 3 * time.Second
)

// epochClock is what a process knows of the true time of one epoch's cold start.
type epochClock struct {
	// epoch is 0 before the first trusted reading, which was at firstReadingTime.
	epoch            uint64
	firstReadingTime time.Duration
	// startTime is the latest estimate of the cold start on the monotonic clock.
	startTime time.Duration

	askerID         uint64
	nextRequestTime time.Duration
	answeredNodes   []group.NodeID

	// hasArchiveResult is true after the first answer or error.
	hasAskedArchive, hasArchiveResult bool
	// lostUntilUnixNanos is the end of the lost history, if the archive shows that it is after the cold start's time.
	lostUntilUnixNanos int64
	// hasLostTime is true after a read without an error.
	hasLostTime bool
	// holdReadCount counts the finished reads of awaitsLostTime.
	holdReadCount    int
	isReadingForHold bool
}

func (p *Partition) hasFence() bool { return p.machine.GetDedup().GetFenceUnixNanos() != 0 }

func (p *Partition) mayCorrectFence() bool {
	return p.hasFence() && version.FenceCorrection.AppliesAt(p.getProtocolVersion())
}

// readClocks returns the trusted and the monotonic clock at one moment.
func (p *Partition) readClocks() (unixNanos int64, elapsed time.Duration, isValid bool) {
	elapsed = p.loop.GetElapsed()
	unixNanos, isTrusted := p.config.ReadTrustedClock()
	// A pause between the readings of the two clocks would look like a step.
	return unixNanos, elapsed, isTrusted && p.loop.GetElapsed()-elapsed < busyTickInterval
}

// hasEpochClock takes the first reading in the current epoch if it can, and reports whether there is one.
func (p *Partition) hasEpochClock() bool {
	epochs := p.machine.GetLineage().ListEpochs()
	last := epochs[len(epochs)-1]
	if p.epochClock.epoch == last.Id {
		return true
	}
	unixNanos, elapsed, isValid := p.readClocks()
	if isValid {
		// A clock that is before the cold start's time shows only that the epoch has begun by now.
		age := time.Duration(max(0, unixNanos-last.UnixNanos))
		p.epochClock = epochClock{epoch: last.Id, firstReadingTime: elapsed, startTime: elapsed - age, askerID: p.loop.GetRandom().Uint64()}
	}
	return isValid
}

// getCorrectedEpochTime returns the value of Entry.corrected_epoch_unix_nanos, which is 0 unless the fence is too early.
func (p *Partition) getCorrectedEpochTime() int64 {
	if !p.mayCorrectFence() || !p.hasEpochClock() {
		return 0
	}
	corrected := p.epochClock.lostUntilUnixNanos
	if unixNanos, elapsed, isValid := p.readClocks(); isValid {
		corrected = max(corrected, unixNanos-int64(elapsed-p.epochClock.startTime))
	}
	if corrected <= p.machine.GetFenceBase()+minClockStepNanos {
		return 0
	}
	return corrected
}

// getEpochClockReason says why the fence may still be too early, or is empty.
func (p *Partition) getEpochClockReason() string {
	const checkReason = "the partition has had a cold start, and this replica is checking its time"
	if !p.mayCorrectFence() {
		return ""
	}
	if !p.hasEpochClock() {
		return checkReason
	}
	c := &p.epochClock
	switch waited := p.loop.GetElapsed() - c.firstReadingTime; {
	case c.lostUntilUnixNanos > p.machine.GetFenceBase()+minClockStepNanos:
		return "the clocks of the cold start were behind the lost entries in the archive; correct them, or wait until " +
			time.Unix(0, c.lostUntilUnixNanos).UTC().Format(time.RFC3339)
	case waited < epochAgeTimeout && slices.ContainsFunc(p.status.Voters, p.awaitsEpochAge),
		waited < lostTimeTimeout && p.config.Archive != nil && !c.hasArchiveResult:
		return checkReason
	}
	return ""
}

func (p *Partition) awaitsEpochAge(node group.NodeID) bool {
	return node != p.config.NodeID && !slices.Contains(p.epochClock.answeredNodes, node)
}

// checkEpochClock runs at each tick, and asks whoever has not answered.
func (p *Partition) checkEpochClock() {
	if !p.hasFence() || !p.hasEpochClock() || !p.mayCorrectFence() {
		return
	}
	c, now := &p.epochClock, p.loop.GetElapsed()
	if !c.hasAskedArchive && p.config.Archive != nil {
		c.hasAskedArchive = true
		p.findLostTime(p.machine.GetLineage().ListEpochs(), lossCheckRetryDelay)
	}
	if now < c.nextRequestTime {
		return
	}
	for _, node := range p.status.Voters {
		if p.awaitsEpochAge(node) {
			c.nextRequestTime = now + min(max(now-c.firstReadingTime, busyTickInterval), idleTickInterval)
			request := &corepb.EpochAge{Epoch: c.epoch, AskerId: c.askerID, RequestElapsedNanos: int64(now)}
			p.sendReplicaMessage(node, &corepb.PeerMessage{EpochAge: request})
		}
	}
}

// receiveEpochAge needs no trusted clock. It counts a reply's age from the request, so a delay never looks like a step.
func (p *Partition) receiveEpochAge(from group.NodeID, message *corepb.EpochAge) {
	if message.Epoch != p.machine.GetLineage().GetEpoch() {
		return
	}
	c, now := &p.epochClock, p.loop.GetElapsed()
	if !message.IsReply {
		if message.IsReply = true; c.epoch == message.Epoch {
			message.AgeNanos = int64(now - c.startTime)
		}
		p.sendReplicaMessage(from, &corepb.PeerMessage{EpochAge: message})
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
	if int64(now-requestTime) <= core.MaxClockSkewNanos && p.awaitsEpochAge(from) {
		c.answeredNodes = append(c.answeredNodes, from)
	}
}

// findLostTime reads the archive until it succeeds, or the last of epochs has ended.
func (p *Partition) findLostTime(epochs []*corepb.Epoch, retryDelay time.Duration) {
	c, askerID := &p.epochClock, p.epochClock.askerID
	p.readLostTime(epochs, func() {
		if c.hasLostTime {
			return
		}
		p.loop.PostAfter(retryDelay, func() {
			if c.askerID == askerID {
				p.findLostTime(epochs, min(2*retryDelay, maxLostTimeRetryDelay))
			}
		})
	})
}

// awaitsLostTime reports whether a payment hold's period may still be too short. It does not wait for findLostTime's next retry.
func (p *Partition) awaitsLostTime() bool {
	if p.config.Archive == nil || !p.mayCorrectFence() {
		return false
	}
	if !p.hasEpochClock() {
		return true
	}
	c := &p.epochClock
	if c.hasLostTime || c.holdReadCount == maxHoldReadCount {
		// The holds are derived again with the entry that moves the fence.
		return c.lostUntilUnixNanos > p.machine.GetFenceBase()+minClockStepNanos
	}
	if !c.isReadingForHold {
		c.isReadingForHold = true
		p.readLostTime(p.machine.GetLineage().ListEpochs(), func() { c.isReadingForHold, c.holdReadCount = false, c.holdReadCount+1 })
	}
	return true
}

// readLostTime reads the archive once. It calls done unless the last of epochs has ended.
func (p *Partition) readLostTime(epochs []*corepb.Epoch, done func()) {
	c, askerID := &p.epochClock, p.epochClock.askerID
	p.config.Archive.RunTask(lossCheckTimeout, func(ctx context.Context) {
		unixNanos, err := p.config.Archive.Client.FindLostTime(ctx, p.config.ID, epochs, p.config.Cluster)
		p.loop.Post(func() {
			if c.askerID != askerID {
				return
			}
			if err != nil && !c.hasArchiveResult {
				p.config.Logger.Warn("cannot compare the time of the cold start with the archive", "partition", p.config.ID, "error", err)
			}
			if c.hasArchiveResult, c.hasLostTime = true, c.hasLostTime || err == nil; unixNanos != 0 {
				c.lostUntilUnixNanos = max(c.lostUntilUnixNanos, unixNanos+int64(unarchivedPeriod))
			}
			done()
		})
	})
}
