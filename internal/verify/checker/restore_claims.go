package checker

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	restoreMemberCount   = 512
	restoreProviderCount = 6
	// restoreClaimCents is paid in full, so a resubmitted claim has the same payout.
	restoreClaimCents  = 1000
	restoreConcurrency = 256
	// One kept receipt in restoreProofInterval gets a proof.
	restoreProofInterval = 50
)

// restoreClaim is a claim, and the last command that carried it.
type restoreClaim struct {
	index     int
	commandID client.CommandID
	// result is nil without a receipt.
	result      *client.Result
	receiptTime time.Time
}

type restoreClaims struct {
	// mutex guards list while the load runs.
	mutex sync.Mutex
	list  []*restoreClaim
}

func (c *restoreClaims) getCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.list)
}

func formatRestoreMember(index int) string {
	return fmt.Sprintf("r%02d/M%d", index%restoreMemberCount%8, index%restoreMemberCount)
}

func formatRestoreProvider(index int) string {
	return fmt.Sprintf("r%02d/P", index%restoreProviderCount)
}

func formatRestoreClaim(index int, memberID, providerID string) []byte {
	return fmt.Appendf(nil, `{"claim_id":"%d","member_id":%q,"provider_id":%q,"service_date":%q,"lines":[{"procedure_code":"TEST","billed_cents":%d}]}`,
		index, memberID, providerID, serviceDate, restoreClaimCents)
}

func (r *restoreRun) submitClaim(ctx context.Context, c *restoreClaim) (*client.Result, error) {
	request := formatRestoreClaim(c.index, formatRestoreMember(c.index), formatRestoreProvider(c.index))
	return r.client.Submit(ctx, client.Command{ID: c.commandID, Module: workload.ModuleName, Name: handlerSubmitClaim, Request: request})
}

func runIndexed(ctx context.Context, count int, action func(ctx context.Context, index int) error) error {
	requests, requestsContext := errgroup.WithContext(ctx)
	requests.SetLimit(restoreConcurrency)
	for index := 0; index < count && requestsContext.Err() == nil; index++ {
		requests.Go(func() error { return action(requestsContext, index) })
	}
	return errors.Join(requests.Wait(), ctx.Err())
}

func (r *restoreRun) createEntities(ctx context.Context) error {
	return runIndexed(ctx, restoreMemberCount+restoreProviderCount, func(ctx context.Context, index int) error {
		if index >= restoreMemberCount {
			return r.registerProvider(ctx, formatRestoreProvider(index))
		}
		return r.enrollMember(ctx, formatRestoreMember(index), 0)
	})
}

func (r *restoreRun) enrollMember(ctx context.Context, memberID string, deductibleCents int64) error {
	request := model.Enrollment{
		MemberID: memberID, DeductibleCents: deductibleCents, OutOfPocketMaxCents: deductibleCents,
		CoverageStart: serviceDate, CoverageEnd: serviceDate,
	}
	return r.submitAccepted(ctx, client.Command{Module: workload.ModuleName, Name: "enroll_member", Request: request})
}

func (r *restoreRun) registerProvider(ctx context.Context, providerID string) error {
	request := map[string]string{"provider_id": providerID, "bank_account": "ACCT-1"}
	return r.submitAccepted(ctx, client.Command{Module: workload.ModuleName, Name: "register_provider", Request: request})
}

// submitAccepted also returns a rejection as an error.
func (r *restoreRun) submitAccepted(ctx context.Context, command client.Command) error {
	result, err := r.client.Submit(ctx, command)
	if err == nil {
		_, err = result.GetJSON()
	}
	return err
}

// startLoad sends new claims at the run's rate. Most span two partitions.
func (r *restoreRun) startLoad(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var requests errgroup.Group
	requests.SetLimit(restoreConcurrency)
	sendClaim := func() {
		r.claims.mutex.Lock()
		added := &restoreClaim{index: len(r.claims.list), commandID: r.client.NewCommandID()}
		r.claims.list = append(r.claims.list, added)
		r.claims.mutex.Unlock()
		if result, err := r.submitClaim(ctx, added); err == nil {
			added.result, added.receiptTime = result, time.Now()
		}
	}
	var sender sync.WaitGroup
	sender.Go(func() {
		for start, dueCount := time.Now(), 0; delay.SleepFor(ctx, sendInterval); {
			for ; float64(dueCount) < time.Since(start).Seconds()*float64(r.Rate); dueCount++ {
				requests.TryGo(func() error {
					sendClaim()
					return nil
				})
			}
		}
	})
	return func() {
		cancel()
		sender.Wait()
		_ = requests.Wait() // No request returns an error.
	}
}

// countPayments returns how often the gateway has paid each claim.
func (r *restoreRun) countPayments() (map[int]int, error) {
	paymentCounts := map[int]int{}
	return paymentCounts, gatewaystub.ReadCallLog(r.original.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
		if call.Outcome != gatewaystub.OutcomeApplied || isReissue(call) {
			return nil
		}
		index, err := strconv.Atoi(parseClaimKey(call.Body).ClaimID)
		paymentCounts[index]++
		return err
	})
}

// checkPaidAround requires payments of a claim from firstIndex to before laterIndex, and of one after those.
func (r *restoreRun) checkPaidAround(firstIndex, laterIndex int) error {
	paymentCounts, err := r.countPayments()
	var hasEarlier, hasLater bool
	for index := range paymentCounts {
		hasEarlier, hasLater = hasEarlier || index >= firstIndex && index < laterIndex, hasLater || index >= laterIndex
	}
	if err == nil && (!hasEarlier || !hasLater) {
		err = errors.New("the gateway has not paid claims from both before and after the backup")
	}
	return err
}

// verifyRetries sends every command again, and compares the answers with report.
// It leaves a result only in the claims that the restored cluster holds.
func (r *restoreRun) verifyRetries(ctx context.Context, report *backup.Report, backupTime time.Time) (int64, error) {
	var lostCount atomic.Int64
	err := runIndexed(ctx, len(r.claims.list), func(ctx context.Context, index int) error {
		c := r.claims.list[index]
		original := c.result
		retried, err := r.submitClaim(ctx, c)
		if c.result = retried; err != nil && client.GetCode(err) != client.CodeTooOld {
			return fmt.Errorf("retry claim %d: %w", index, err)
		}
		switch {
		case retried != nil && (!retried.Replayed || retried.Rejection != nil):
			return fmt.Errorf("the retry of claim %d ran again, or was rejected with %v", index, retried.Rejection)
		case original == nil:
			return nil
		case original.Receipt.Epoch <= report.Partitions[original.Receipt.Partition].Epoch && original.Receipt.LogIndex <= report.Partitions[original.Receipt.Partition].LogIndex:
			return r.verifyKeptClaim(ctx, c, original)
		}
		lostCount.Add(1)
		lostAfter := report.Partitions[original.Receipt.Partition].LostAfter
		if c.receiptTime.Before(backupTime) || c.receiptTime.Before(lostAfter) {
			return fmt.Errorf("claim %d was acknowledged at %s and is lost, but the backup began at %s and the reported loss at %s", index, c.receiptTime, backupTime, lostAfter)
		}
		if retried != nil {
			return fmt.Errorf("claim %d is reported as lost, but its retry got the receipt %+v", index, retried.Receipt)
		}
		if err := r.readInSession(ctx, c, original); client.GetCode(err) != client.CodeSessionLost {
			return errors.Join(fmt.Errorf("a read with the token of lost claim %d did not get session_lost", index), err)
		}
		return nil
	})
	return lostCount.Load(), err
}

func (r *restoreRun) verifyKeptClaim(ctx context.Context, c *restoreClaim, original *client.Result) error {
	if c.result == nil || c.result.Receipt != original.Receipt {
		return fmt.Errorf("claim %d is reported as kept, but its retry did not return the receipt %+v", c.index, original.Receipt)
	}
	if c.index%restoreProofInterval != 0 {
		return nil
	}
	if err := r.client.VerifyReceipt(ctx, original.Receipt); err != nil {
		return fmt.Errorf("the proof of kept claim %d: %w", c.index, err)
	}
	return nil
}

func (r *restoreRun) readInSession(ctx context.Context, c *restoreClaim, original *client.Result) error {
	session := &client.Session{}
	if err := session.MergeToken(original.GetSessionToken()); err != nil {
		return err
	}
	_, err := r.client.Query(ctx, client.Query{Module: workload.ModuleName, Name: handlerGetClaim, Session: session,
		Request: claimKey{MemberID: formatRestoreMember(c.index), ClaimID: strconv.Itoa(c.index)}})
	return err
}

// resubmitClaims sends every claim under a new ID. Exactly those that the cluster lacks must be accepted.
func (r *restoreRun) resubmitClaims(ctx context.Context) error {
	return runIndexed(ctx, len(r.claims.list), func(ctx context.Context, index int) error {
		c, resubmitted := r.claims.list[index], &restoreClaim{index: index, commandID: r.client.NewCommandID()}
		result, err := r.submitClaim(ctx, resubmitted)
		switch {
		case err != nil:
			return fmt.Errorf("resubmit claim %d: %w", index, err)
		case c.result == nil && result.Rejection == nil:
			c.commandID, c.result, c.receiptTime = resubmitted.commandID, result, time.Now()
		case c.result == nil || result.Rejection == nil || result.Rejection.Code != "duplicate_claim":
			return fmt.Errorf("resubmitted claim %d got the rejection %v; its retry had a receipt: %t", index, result.Rejection, c.result != nil)
		}
		return nil
	})
}

// verifyPayouts requires that every claim is in its provider's ledger once, and was paid once: by a reissue if the operator has declined its payout.
func (r *restoreRun) verifyPayouts(ctx context.Context) error {
	for provider := range restoreProviderCount {
		if err := r.waitForLedger(ctx, formatRestoreProvider(provider), r.computeSettledLedger(provider)); err != nil {
			return err
		}
	}
	paymentCounts, err := r.countPayments()
	if err != nil {
		return err
	}
	unpaidCentsByProvider := map[string]int64{}
	for index := range r.claims.list {
		if paymentCounts[index] > 1 || paymentCounts[index] == 0 && len(r.declinedKeys) == 0 {
			return fmt.Errorf("claim %d was paid %d times, expected once", index, paymentCounts[index])
		} else if paymentCounts[index] == 0 {
			unpaidCentsByProvider[formatRestoreProvider(index)] += restoreClaimCents
		}
	}
	return r.verifyReissues(unpaidCentsByProvider)
}

func (r *restoreRun) computeSettledLedger(provider int) model.Ledger {
	claimCount := int64((len(r.claims.list) - provider + restoreProviderCount - 1) / restoreProviderCount)
	cents := claimCount * restoreClaimCents
	return model.Ledger{ClaimCount: claimCount, PayableCents: cents, PayoutIssuedCents: cents, PayoutSettledCents: cents}
}

func (r *restoreRun) waitForLedger(ctx context.Context, providerID string, expected model.Ledger) error {
	return retryUntilRecovered(ctx, func() error {
		var ledger model.Ledger
		request := map[string]string{"provider_id": providerID}
		result, err := r.client.Query(ctx, client.Query{Module: workload.ModuleName, Name: handlerReadLedger, Request: request})
		if err == nil {
			err = result.Decode(&ledger)
		}
		if err == nil && ledger != expected {
			err = fmt.Errorf("provider %s has the ledger %+v, expected %+v", providerID, ledger, expected)
		}
		return err
	})
}
