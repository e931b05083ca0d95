package partition

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// proposeDueSends proposes an entry, at whose end the machine delivers the due
// sends and timers, and ends expired waits. A busy partition needs none, because every entry does that.
func (l *leader) proposeDueSends() {
	if l.isStopped() || len(l.proposals) > 0 || l.status.HandingOver {
		return
	}
	dueUnixNanos, isQueued := l.machine.GetNextDueTime()
	if !isQueued || l.getUnavailableReason() != "" {
		return
	}
	unixNanos, _ := l.config.ReadTrustedClock()
	if remaining := time.Duration(dueUnixNanos - unixNanos); remaining <= 0 {
		l.proposeEntry()
	} else if remaining <= idleTickInterval {
		l.busyTick.armAtMultiple(busyTickInterval)
	}
}

func (p *Partition) serveFailedSendList(r *request, operation *wire.ListFailedSendsRequest) {
	p.runWhenCurrent(r, func() {
		detail := &wire.Response_FailedSends{}
		reads := p.machine.RecordReads(func() { detail.FailedSends = p.machine.GetSends().ListFailedSends(operation.Cursor) })
		if p.checkMachine() {
			p.holdCheckedAnswer(r, &wire.Response{Detail: detail}, reads)
		}
	})
}
