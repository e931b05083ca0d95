package jobs

// A start is a send, so its handler has committed before the owner finds that the job's ID is used. An equal start is a repeat.
// Any other one is work that its sender expects and that will not happen, so the module or an operator must learn of it.
// Running it as a second job instead would repeat a payment run whose resubmitted command has another StartTime.

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/sdk/jobrules"
)

func hashStart(send *corepb.Send) []byte {
	hash := sha256.Sum256(send.Command.Payload)
	return hash[:]
}

// refuseStart takes a start whose key has record.
func (o *Owner) refuseStart(send *corepb.Send, record *corepb.JobRecord) {
	if len(record.StartHash) == 0 || bytes.Equal(record.StartHash, hashStart(send)) {
		return
	}
	jobID, now := placement.ParseJobKey(record.Status.Key).ID, o.base.Metadata.LogUnixNanos
	if notice := send.RejectionNotice; notice != nil {
		notice.Command.Id = state.MakeSentID(o.base.Entry.DeriveSeed(), now)
		notice.Command.Payload = wire.Marshal(&wire.JobControlRequest{JobId: jobID, Request: send.JobControl.Start.Options.GetRequest()})
		notice.DueUnixNanos, notice.SenderModule, notice.Caller = now, send.SenderModule, send.Caller
		notice.CausePeriods = o.listCausePeriods(send.CausePeriods, send.DueUnixNanos)
		o.Sends.QueueSend(notice)
		return
	}
	// Every retry fails too, so the request need not fill the module's share of the queue.
	send.Command.Payload, send.JobControl.Start = nil, &corepb.JobSpecification{}
	o.Sends.ScheduleRetry(send, &wire.Rejection{Code: jobrules.CodeIDConflict, Message: fmt.Sprintf(jobrules.IDConflictFormat, jobID)})
}
