package partition

// An operator's resolution is proposed only once the archive has recorded it, so that
// matching finds it if a cold start loses the entry, and the intent is pending again or lost.
// A discard of sends counts as a resolution here.

import (
	"context"
	"encoding/hex"
	"maps"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// resolutionValidity is how long after its time a record admits its resolution. It lets a retry succeed if
// the archive needs more than requestTimeout. Matching reads the records from matching.ClockMargin before a loss.
const resolutionValidity = matching.ClockMargin / 2

// createResolution returns the archive's record of operation, if it needs one. Check the machine afterwards.
func (l *leader) createResolution(operation *wire.EffectOperation) (resolution ledger.Resolution, needsRecord bool) {
	resolution = ledger.Resolution{Partition: l.config.ID, Gateway: strings.Clone(operation.Gateway), Key: strings.Clone(operation.Key)}
	switch operation.Action {
	case wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED:
		intent := l.machine.GetOutboxes().FindIntent(operation.Gateway, operation.Sequence, operation.Key)
		if intent != nil && operation.Action == wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED {
			resolution.AppliedBody = "{}" // An intent whose payload cannot be encoded can be resolved too.
			if body, err := l.EncodePayload(intent); err == nil {
				resolution.AppliedBody = string(body)
			}
		}
		return resolution, intent != nil
	case wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS:
		sends := l.machine.GetSends()
		resolution.DiscardID, resolution.PreviousDiscardUnixNanos = hex.EncodeToString(operation.OperationId), sends.GetDiscardTime(operation.Key)
		resolution.DiscardEpoch = l.machine.GetLineage().GetEpoch()
		return resolution, sends.MayAcceptDiscard(operation.Key)
	default:
		return resolution, false
	}
}

// deferUntilRecorded reports whether r is a resolution that the archive lacks. It then records it, and enqueues r again.
func (l *leader) deferUntilRecorded(r *request) bool {
	operation, archive := r.GetEffectOperation(), l.config.Archive
	if operation == nil || archive == nil {
		return false
	}
	resolution, needsRecord := l.createResolution(operation)
	if !l.checkMachine() {
		return true
	}
	startTime := l.loop.GetElapsed()
	if !needsRecord || startTime < l.resolutionExpiries[resolution] {
		return false
	}
	operation = operation.CloneVT()
	unixNanos := max(l.loop.GetUnixNanos(), l.machine.GetStatus().LogUnixNanos)
	archive.RunTask(resolutionValidity/2, func(ctx context.Context) {
		err := archive.Client.RecordResolution(ctx, l.config.Cluster, resolution, unixNanos, operation.OperationId)
		l.loop.Post(func() {
			if err != nil {
				l.config.Logger.Error("cannot record a resolution in the archive", "partition", l.config.ID, "error", err)
				l.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "the archive must record a resolution or discard first, and cannot be written")
				return
			}
			maps.DeleteFunc(l.resolutionExpiries, func(_ ledger.Resolution, expiry time.Duration) bool { return expiry <= startTime })
			if l.resolutionExpiries == nil {
				l.resolutionExpiries = map[ledger.Resolution]time.Duration{}
			}
			if l.resolutionExpiries[resolution] = startTime + resolutionValidity; !r.IsAnswered() {
				l.dispatchRequest(r)
			}
		})
	})
	return true
}
