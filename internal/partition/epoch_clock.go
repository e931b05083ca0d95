package partition

// A cold start sets its fence by the nodes' clocks, which may all be slow. The IDs of lost commands are then
// ahead of the log time, and refused, until the clocks are corrected. A process sees that correction as a
// step against its monotonic clock, and from protocol 3 the fence moves by the same amount.

import (
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/version"
)

// minClockStepNanos exceeds the difference between two clocks that are both within the permitted skew.
const minClockStepNanos = 2 * core.MaxClockSkewNanos

// epochClock follows the trusted clock's offset from the monotonic clock during one epoch.
type epochClock struct {
	epoch            uint64
	firstOffsetNanos int64
	// reportedUnixNanos is the latest corrected time of a cold start that a follower has sent.
	reportedUnixNanos int64
}

// observeStep returns how far the clock has stepped forward since its first reading in epoch.
func (c *epochClock) observeStep(epoch uint64, unixNanos int64, elapsed time.Duration) (stepNanos int64) {
	offsetNanos := unixNanos - int64(elapsed)
	if c.epoch != epoch {
		c.epoch, c.firstOffsetNanos = epoch, offsetNanos
	}
	return offsetNanos - c.firstOffsetNanos
}

// getCorrectedEpochTime returns the value of Entry.corrected_epoch_unix_nanos, which is 0 unless the fence is too early.
func (p *Partition) getCorrectedEpochTime() int64 {
	epochs, corrected := p.machine.GetLineage().ListEpochs(), p.epochClock.reportedUnixNanos
	if p.machine.GetDedup().GetFenceUnixNanos() == 0 || p.getProtocolVersion() < version.Third {
		return 0
	}
	startTime := p.loop.GetElapsed()
	unixNanos, isTrusted := p.config.ReadTrustedClock()
	// A pause between the readings of the two clocks would look like a step.
	if isTrusted && p.loop.GetElapsed()-startTime < busyTickInterval {
		last := epochs[len(epochs)-1]
		corrected = max(corrected, last.UnixNanos+p.epochClock.observeStep(last.Id, unixNanos, startTime))
	}
	if corrected <= p.machine.GetFenceBase()+minClockStepNanos {
		return 0
	}
	return corrected
}

// reportCorrectedEpochTime informs a leader that has seen no step, because its own clock was right or its process is new.
func (p *Partition) reportCorrectedEpochTime() {
	if corrected := p.getCorrectedEpochTime(); corrected != 0 && p.status.Leader != 0 && p.status.Leader != p.config.NodeID {
		p.sendPeerMessage(p.status.Leader, p.config.ID, &corepb.PeerMessage{CorrectedEpochUnixNanos: corrected})
	}
}

// receiveCorrectedEpochTime ignores a time in the future, which only a wrong clock can have computed.
func (p *Partition) receiveCorrectedEpochTime(corrected int64) {
	if unixNanos, isTrusted := p.config.ReadTrustedClock(); isTrusted && corrected < unixNanos {
		p.epochClock.reportedUnixNanos = max(p.epochClock.reportedUnixNanos, corrected)
	}
}
