package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// addRead holds response, which was read from the machine after r arrived, until a later round shows that this replica led.
func (l *leader) addRead(r *request.Request, response *wire.Response) {
	l.reads = append(l.reads, request.HeldAnswer{Request: r, Response: response, Index: l.outputs.GetExecutedIndex()})
	l.triggerPropose()
}

// confirmReads begins a ReadIndex round for the reads that no entry will confirm soon.
func (l *leader) confirmReads() {
	reads := l.reads
	if l.reads = nil; len(reads) == 0 {
		return
	}
	l.config.Replica.ConfirmRead(func(isConfirmed bool) {
		if isConfirmed && !l.isStopped() {
			l.outputs.HoldAnswers(reads...)
		} else {
			l.requests.RedirectReads(reads)
		}
	})
}
