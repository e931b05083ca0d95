package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/reference"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

var stepForwardSend = probe.NewStep("core.forward_send")

// sendDeliverer takes due sends from the Queue, and runs or forwards them. It has no state of its own.
type sendDeliverer struct {
	partition   group.ID
	metadata    *corepb.Metadata
	scratch     *scratchSlot
	store       *state.Store
	locator     *state.Locator
	entry       *state.Entry
	modules     *modules.Table
	calls       runner.CallResolver
	channels    *channels.Table
	sends       *sendqueue.Queue
	runner      *runner.Runner
	callbacks   *callbackRunner
	coordinator *coordinator
	jobs        *jobs.Table
}

// runDueWork runs at the end of each entry.
func (d *sendDeliverer) runDueWork() {
	if len(d.metadata.SendWaits) > 0 {
		d.entry.Budget.Class = state.WorkSends
		d.sends.DeliverUnlockedSends(func(key sendqueue.BudgetKey) bool { return d.mayDeliver() && !d.mustDelaySends(key) }, d.dispatchSend)
	}
	d.deliverDueSends()
	d.advanceJobs()
	d.sends.Budget.FinishEntry(d.metadata)
}

// mayDeliver is false until a cold start has ended, and while the partition refuses commands.
func (d *sendDeliverer) mayDeliver() bool {
	return d.metadata.LogUnixNanos > d.metadata.FenceUnixNanos && !d.channels.IsHalted() &&
		len(d.channels.ListUnconfirmedPeers()) == 0 && !reference.AwaitsVersion(d.metadata) && !d.entry.Budget.IsArchiveBacklogFull
}

func (d *sendDeliverer) deliverDueSends() {
	nextUnixNanos, isQueued := d.sends.GetNextSendTime()
	queue, now := d.metadata.Sends, d.metadata.LogUnixNanos
	if !isQueued || nextUnixNanos > now || !d.mayDeliver() {
		return
	}
	d.entry.Budget.Class = state.WorkSends
	if queue.NextDueUnixNanos <= now {
		for _, send := range d.sends.TakeDueSharedSends() {
			d.dispatchSend(send.Send)
		}
	}
	for _, summary := range slices.Clone(queue.Subqueues) {
		if s := (sendqueue.Subqueue{Subqueue: summary}); s.GetDueTime() <= now && !d.mustDelaySends(s.GetBudgetKey()) {
			d.serveSubqueue(s)
		}
	}
}

func (d *sendDeliverer) mustDelaySends(key sendqueue.BudgetKey) bool {
	return sendqueue.IsThrottled(d.metadata, key) || d.entry.Budget.IsSpent(state.WorkSends)
}

// serveSubqueue delivers the due sends of s until its module is throttled or the entry's budget is spent.
func (d *sendDeliverer) serveSubqueue(s sendqueue.Subqueue) {
	for _, send := range d.sends.ReadDueSends(s) {
		if d.mustDelaySends(s.GetBudgetKey()) {
			s.LowerFirstKey(send.Generation, send.DueUnixNanos)
			break
		}
		d.sends.DequeueSend(s.RemoveSend(send), send)
		d.dispatchSend(send.Send)
	}
	sendqueue.RequeueSubqueue(d.metadata.Sends, s)
}

// dispatchSend continues with a due send or reference that has left the queue.
func (d *sendDeliverer) dispatchSend(send *corepb.Send) {
	if len(send.TimerRowKey) > 0 {
		send = d.sends.FireTimer(send)
	}
	switch {
	case send == nil || d.store.Err() != nil:
	case len(send.IntentKey) > 0:
		d.callbacks.resumeCallback(send)
	case send.JobVisit != nil:
		d.resumeVisit(send)
	case d.blockIfHeld(send):
	case send.JobControl != nil && !d.isDiscarded(send):
		d.jobs.Owner.ApplyControl(send)
	case d.mustDelaySends(sendqueue.GetBudgetKey(send.Command.Module, send)):
		// Only a send of protocol 1 leaves a queue while its module is throttled.
		d.sends.QueueSend(send)
	case d.isDiscarded(send):
		d.metadata.Sends.DiscardedCount++
	default:
		d.deliverSend(send)
	}
}

// blockIfHeld reports whether it has queued send again, because its caller is held.
func (d *sendDeliverer) blockIfHeld(send *corepb.Send) bool {
	err := d.sends.Callers.CheckCaller(send.Caller, sendqueue.GetOriginTime(send.CausePeriods))
	if err == nil || d.isDiscarded(send) {
		return false
	}
	d.sends.EndWait(send.Command.Id)
	d.sends.BlockSend(send, err)
	return true
}

func (d *sendDeliverer) isDiscarded(send *corepb.Send) bool {
	return send.Failure != nil && !sendqueue.IsJobTimer(send) && d.sends.IsDiscarded(send.Command, send.Failure.FirstUnixNanos+1)
}

func (d *sendDeliverer) deliverSend(send *corepb.Send) {
	d.entry.Budget.ChargeBytes(state.WorkSends, len(send.Command.Payload))
	resolved, err := d.calls.ResolveSend(send, d.metadata.Version)
	if err != nil {
		d.sends.BlockSend(send, err)
		return
	}
	// From protocol 3, an unblocked send keeps its failure, so that a discard covers it until it commits.
	if send.Failure.GetCode() == sendqueue.FailureBlocked && !version.DiscardByFailureTime.AppliesAt(d.metadata.Version) {
		send.Failure = nil
	}
	if home := send.Command.Home; !d.locator.IsLocal(home) {
		stepForwardSend.Record()
		d.sends.EndWait(send.Command.Id)
		if send.Entity = ""; version.SendFallback.AppliesAt(d.metadata.Version) {
			// A deployment may have ended its backoff.
			send.DueUnixNanos = min(send.DueUnixNanos, d.metadata.LogUnixNanos)
		}
		message := &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Send{Send: send}}
		d.channels.SendMessage(d.locator.GetPartition(home), message)
		return
	}
	d.sends.SettleSend(send, d.runSend(send, &resolved))
}

// runSend runs a send on its home, or begins its attempt.
func (d *sendDeliverer) runSend(send *corepb.Send, resolved *runner.Call) state.Result {
	identity := d.scratch.IdentifyCommand(send.Command)
	if !sendqueue.HasSubqueues(d.metadata) {
		return d.coordinator.runCall(resolved, identity)
	}
	resolved.Send = &corepb.Send{
		SenderModule: send.SenderModule, Failure: send.Failure, RejectionNotice: send.RejectionNotice,
		ActiveCodeHash: d.modules.JoinActiveCodeHashes(send.Command.Module), CausePeriods: send.CausePeriods, JobVisit: send.JobVisit,
	}
	if version.SendFallback.AppliesAt(d.metadata.Version) {
		resolved.Send.AcceptingCodeHash = send.AcceptingCodeHash
	}
	send.ActiveCodeHash = nil
	if attempt := send.ThrottledAttempt; attempt != nil {
		send.ThrottledAttempt = nil
		return d.coordinator.beginAttempt(resolved, identity, attempt)
	}
	d.runner.ResetConsumedFuel()
	result := d.coordinator.runCall(resolved, identity)
	d.sends.Budget.ChargeFuel(d.metadata, sendqueue.GetBudgetKey(send.Command.Module, send), d.runner.GetConsumedFuel())
	return result
}

// reportSendBacklogs runs at the end of each entry.
func (d *sendDeliverer) reportSendBacklogs() {
	d.metadata.ReportedBacklogs = slices.DeleteFunc(d.metadata.ReportedBacklogs, func(reported *corepb.SendBacklog) bool {
		if byteCount := d.sends.MeasureBacklog(reported.SenderModule); byteCount != reported.ByteCount {
			reported.ByteCount = byteCount
			backlog := &corepb.SendBacklog{SenderModule: reported.SenderModule, Peer: uint32(d.partition), ByteCount: byteCount}
			d.channels.SendMessage(group.ID(reported.Peer), &corepb.ChannelMessage{Body: &corepb.ChannelMessage_SendBacklog{SendBacklog: backlog}})
		}
		return reported.ByteCount == 0
	})
}
