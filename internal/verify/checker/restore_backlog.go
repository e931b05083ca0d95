package checker

// The restore loses paid claims. Most are resubmitted during the payment hold, and the operator ends the reconciliation
// while their intents are queued. The others are pairs whose first meets a deductible, and return in reverse order.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	faultRestoreBacklog = "restore-backlog"

	// With backlogKeyRetention, the lost payments' keys expire before the queued intents are looked up for their age.
	backlogKeyRetention = 22 * time.Second

	backlogClaimCount = 200
	claimPairCount    = 16
	pairProviderID    = "r07/Pairs"
)

func formatPairMember(pair int) string { return fmt.Sprintf("r%02d/Pair%d", pair%8, pair) }

func (r *restoreRun) restoreWithBacklog(ctx context.Context) (detail string, err error) {
	if err := r.backUpWithPausedEffects(ctx); err != nil {
		return "", err
	}
	if err := r.submitBacklog(ctx); err != nil {
		return "", err
	}
	if err := r.payBacklogAndPairs(ctx, 0, 1); err != nil {
		return "", err
	}
	r.killNodes()
	keyExpiry := time.Now().Add(r.keyRetention)
	if _, err := r.restoreCluster(ctx, r.getPath("restored"), false); err != nil {
		return "", err
	}
	if err := r.startNodes(ctx); err != nil {
		return "", err
	}
	if err := r.submitBacklog(ctx); err != nil {
		return "", err
	}
	delay.SleepFor(ctx, time.Until(keyExpiry))
	if err = r.releaseHold(ctx); err == nil {
		err = r.runCommand(ctx, "effects", "end-reconciliation", "--cluster", r.clusterFilePath)
	}
	if err == nil {
		err = r.payBacklogAndPairs(ctx, 1, 0)
	}
	return fmt.Sprintf("%d queued payouts; %d pairs of claims in reverse order", backlogClaimCount, claimPairCount), err
}

func (r *restoreRun) backUpWithPausedEffects(ctx context.Context) error {
	err := errors.Join(
		r.registerProvider(ctx, pairProviderID),
		runIndexed(ctx, claimPairCount, func(ctx context.Context, pair int) error {
			return r.enrollMember(ctx, formatPairMember(pair), restoreClaimCents)
		}),
		operateOutboxes(ctx, r.client, r.original.PartitionCount, client.EffectPause),
	)
	if err != nil {
		return err
	}
	return r.runBackupCommand(ctx, "backup", "create", "--cluster", r.clusterFilePath)
}

// submitBacklog requires that the cluster has none of those claims.
func (r *restoreRun) submitBacklog(ctx context.Context) error {
	r.claims.list = nil
	for index := range backlogClaimCount {
		r.claims.list = append(r.claims.list, &restoreClaim{index: index})
	}
	return r.resubmitClaims(ctx)
}

// payBacklogAndPairs submits the claims of each pair in the order of claimOffsets, and requires one payout for each pair.
func (r *restoreRun) payBacklogAndPairs(ctx context.Context, claimOffsets ...int) error {
	for _, offset := range claimOffsets {
		if err := runIndexed(ctx, claimPairCount, func(ctx context.Context, pair int) error {
			request := formatRestoreClaim(backlogClaimCount+2*pair+offset, formatPairMember(pair), pairProviderID)
			return r.submitAccepted(ctx, client.Command{Module: workload.ModuleName, Name: handlerSubmitClaim, Request: request})
		}); err != nil {
			return err
		}
	}
	if err := operateOutboxes(ctx, r.client, r.original.PartitionCount, client.EffectResume); err != nil {
		return err
	}
	const cents = claimPairCount * restoreClaimCents
	expected := model.Ledger{ClaimCount: 2 * claimPairCount, PayableCents: cents, PayoutIssuedCents: cents, PayoutSettledCents: cents}
	if err := errors.Join(r.waitForLedger(ctx, pairProviderID, expected), r.verifyPayouts(ctx)); err != nil {
		return err
	}
	paymentCounts, err := r.countPayments()
	for index := backlogClaimCount; err == nil && index < backlogClaimCount+2*claimPairCount; index += 2 {
		if count := paymentCounts[index] + paymentCounts[index+1]; count != 1 {
			err = fmt.Errorf("claims %d and %d have %d payments, expected 1", index, index+1, count)
		}
	}
	return err
}
