package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// maxResolutionConcurrency is high, because each resolution waits for the archive.
const maxResolutionConcurrency = 256

// releaseHold requires that the hold is manual.
func (r *restoreRun) releaseHold(ctx context.Context) error {
	err := r.waitForOutboxes(ctx, "a manual hold that awaits its release", func(outbox client.Outbox) bool {
		return outbox.Hold != nil && outbox.Hold.Stage == client.HoldAwaitingRelease
	})
	if err != nil {
		return err
	}
	return r.runCommand(ctx, "effects", "release", "--cluster", r.clusterFilePath)
}

func (r *restoreRun) waitForOutboxes(ctx context.Context, description string, isExpected func(client.Outbox) bool) error {
	return retryUntilRecovered(ctx, func() error {
		status, err := r.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if len(partition.Outboxes) == 0 || !isExpected(partition.Outboxes[0]) {
				return fmt.Errorf("partition %d has the outboxes %+v, expected %s", partition.ID, partition.Outboxes, description)
			}
		}
		return nil
	})
}

// reviewHeldIntents acts as the operator of docs/operating/matching.md. The look-ups have found none of these intents applied.
func (r *restoreRun) reviewHeldIntents(ctx context.Context) error {
	err := r.waitForOutboxes(ctx, "no pending intent", func(outbox client.Outbox) bool { return outbox.PendingCount == 0 })
	var intents []client.Intent
	for partition := range r.original.PartitionCount {
		for filter := (client.EffectFilter{Partition: partition}); err == nil; {
			var page []client.Intent
			if page, err = r.client.ListEffects(ctx, filter); len(page) == 0 {
				break
			}
			intents, filter.FirstSequence = append(intents, page...), page[len(page)-1].Sequence+1
		}
	}
	if err != nil {
		return err
	}
	operations := make([]client.EffectOperation, len(intents))
	r.declinedKeys, r.declinedCentsByProvider = map[string]bool{}, map[string]int64{}
	for index, intent := range intents {
		operations[index] = client.EffectOperation{
			Partition: intent.Partition, Gateway: intent.Gateway, Action: client.EffectResend,
			Sequence: intent.Sequence, Key: intent.Key, Revision: intent.Revision,
		}
		if slices.Contains(intent.Reasons, "possibly_replaced") {
			operations[index].Action = client.EffectResolveDeclined
			r.declinedKeys[intent.Key] = true
			r.declinedCentsByProvider[strings.TrimPrefix(intent.Entity, "provider:")] += restoreClaimCents
		}
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxResolutionConcurrency)
	for _, operation := range operations {
		tasks.Go(func() error { return r.client.OperateEffects(ctx, operation) })
	}
	return tasks.Wait()
}

// reissueDeclinedPayouts requires that each ledger shows exactly the declined payouts as failed.
func (r *restoreRun) reissueDeclinedPayouts(ctx context.Context) error {
	return runIndexed(ctx, restoreProviderCount, func(ctx context.Context, provider int) error {
		providerID, expected := formatRestoreProvider(provider), r.computeSettledLedger(provider)
		expected.PayoutFailedCents = r.declinedCentsByProvider[providerID]
		expected.PayoutSettledCents -= expected.PayoutFailedCents
		if err := r.waitForLedger(ctx, providerID, expected); err != nil {
			return err
		}
		request := map[string]string{"provider_id": providerID}
		return r.submitAccepted(ctx, client.Command{Module: workload.ModuleName, Name: "reissue_payouts", Request: request})
	})
}

func isReissue(call *gatewaystub.Call) bool {
	return strings.HasPrefix(parseClaimKey(call.Body).ClaimID, "reissue/")
}

// verifyReissues requires that only declined payouts are unpaid, and that reissues have paid exactly their amounts.
func (r *restoreRun) verifyReissues(unpaidCentsByProvider map[string]int64) error {
	reissuedCentsByProvider := map[string]int64{}
	err := gatewaystub.ReadCallLog(r.original.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
		var payout struct {
			ProviderID  string `json:"provider_id"`
			AmountCents int64  `json:"amount_cents"`
		}
		switch {
		case call.Outcome != gatewaystub.OutcomeApplied:
		case r.declinedKeys[call.Key]:
			return fmt.Errorf("the gateway has paid the key %s, which the operator has declined", call.Key)
		case isReissue(call):
			err := json.Unmarshal(call.Body, &payout)
			reissuedCentsByProvider[payout.ProviderID] += payout.AmountCents
			return err
		}
		return nil
	})
	if expected := r.declinedCentsByProvider; err == nil && (!maps.Equal(unpaidCentsByProvider, expected) || !maps.Equal(reissuedCentsByProvider, expected)) {
		err = fmt.Errorf("the providers' unpaid claims have %v cents and their reissues %v, expected the declined %v for both",
			unpaidCentsByProvider, reissuedCentsByProvider, expected)
	}
	return err
}
