package sim

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	// billingSubject is that of the tenants that start jobs.
	billingSubject = "payee"

	counterJobRunFinished  = "outcome.job_run_finished"
	counterJobRunCancelled = "outcome.job_run_cancelled"
	counterTenantJobRun    = "outcome.tenant_job_run_finished"
	counterOverdueVisit    = "outcome.overdue_visit_committed"
	counterLostChargePaid  = "outcome.lost_job_payment"
)

var jobCounterNames = []string{counterJobRunFinished, counterJobRunCancelled, counterTenantJobRun, counterOverdueVisit}

type chargePayment struct {
	AccountID string `json:"account_id"`
	ChargeKey string `json:"charge_key"`
}

// parseChargePayment returns nil for the body of another effect.
func parseChargePayment(body []byte) *chargePayment {
	if payment := (&chargePayment{}); json.Unmarshal(body, payment) == nil && payment.ChargeKey != "" {
		return payment
	}
	return nil
}

type billingCounter struct {
	Key   string
	Count int64
}

type billingReport struct {
	RunID           string `json:"run_id"`
	CompletionCount int64  `json:"completion_count"`
	VisitedCount    int64  `json:"visited_count"`
	FailedCount     int64  `json:"failed_count"`
	IsCancelled     bool   `json:"is_cancelled"`
	Tenant          string
}

// runVisits describes the visits that one run has committed.
type runVisits struct {
	visitCount, permanentCount, tallyCount int64
	payeeIDs                               []string
	// cancelledCount counts the overdue visits that the job's cancellation has ended, and that its record lists.
	cancelledCount int64
}

func makeBillingCaller(tenant string) wire.Caller {
	return wire.NewCaller(billingSubject, tenant, []string{"submit"})
}

func (j *jobWorkload) isBillingLeaf(leaf *audit.Leaf) bool {
	return slices.ContainsFunc(j.codeHashes, func(codeHash []byte) bool { return bytes.Equal(codeHash, leaf.CodeHash[:]) })
}

// isTenantLeaf reports whether leaf is of the billing module, and has the caller of a tenant that has started a job.
func (j *jobWorkload) isTenantLeaf(leaf *audit.Leaf) bool {
	return j.isBillingLeaf(leaf) && slices.ContainsFunc(j.keys, func(key placement.JobKey) bool {
		return key.Tenant != "" && bytes.Equal(leaf.Caller, makeBillingCaller(key.Tenant))
	})
}

// recordLeaf counts the visits and the completions.
func (j *jobWorkload) recordLeaf(leaf *audit.Leaf) {
	if leaf.Kind == audit.KindCommand && state.IsSent(leaf.CommandID[:]) && j.isBillingLeaf(leaf) {
		j.executedSendCount++
	}
}

// verifyChargePayments holds even after a halt.
func (j *jobWorkload) verifyChargePayments() {
	isPaid := map[chargePayment]bool{}
	for _, call := range j.gateway.Log.Calls {
		if payment := parseChargePayment(call.Body); payment != nil && call.Outcome == gatewaystub.OutcomeApplied {
			j.require(!isPaid[*payment], "P3: jobs have paid the charge %+v twice", *payment)
			isPaid[*payment] = true
		}
	}
}

// readVisits returns the visits by run ID, and requires that no run has visited a row twice.
func (j *jobWorkload) readVisits() map[string]runVisits {
	visitsByRunID := map[string]runVisits{}
	for account := range billingAccountCount {
		for _, row := range listBillingRows[billingCounter](j, "list_visits", formatBillingAccount(account)) {
			j.require(row.Count == 1, "jobs: the run, key and payee %q of account %d have %d visits, expected 1", row.Key, account, row.Count)
			parts := strings.Split(row.Key, " ")
			visits := visitsByRunID[parts[0]]
			if visits.visitCount, visits.payeeIDs = visits.visitCount+1, append(visits.payeeIDs, parts[2]); strings.HasPrefix(parts[1], "permanent") {
				visits.permanentCount++
			}
			visitsByRunID[parts[0]] = visits
		}
	}
	for _, payeeID := range []string{formatBillingPayee(0), formatBillingPayee(1), "unknown"} {
		for _, row := range listBillingRows[billingCounter](j, "list_tallies", payeeID) {
			visits := visitsByRunID[row.Key]
			visits.tallyCount += row.Count
			visitsByRunID[row.Key] = visits
		}
	}
	delete(visitsByRunID, "") // That tally counts the clients' commands.
	return visitsByRunID
}

// verifyJobs follows finishJobs. Each job must have visited each row once in each run, and reported that once.
func (j *jobWorkload) verifyJobs() {
	if len(j.codeHashes) == 0 {
		return
	}
	visitsByRunID := j.readVisits()
	for _, job := range j.listJobs() {
		key := placement.ParseJobKey(job.Key)
		reports := listBillingRows[billingReport](j, "list_reports", key.ID)
		j.require(uint64(len(reports)) == job.RunCount && (key.Name == "pay" || job.RunCount == 1),
			"jobs: %s has had %d runs, and %d have completed", job.Key, job.RunCount, len(reports))
		j.require(job.OverdueVisitCount == 0, "jobs: %s has ended with %d overdue visits", job.Key, job.OverdueVisitCount)
		for _, failure := range j.listFailures(job.Key) {
			if visits := visitsByRunID[failure.RunId]; failure.RunId != "" && job.IsCancelled {
				visits.cancelledCount++
				visitsByRunID[failure.RunId] = visits
			}
		}
		for _, report := range reports {
			j.verifyRun(key, report, visitsByRunID[report.RunID])
			delete(visitsByRunID, report.RunID)
		}
	}
	j.require(len(visitsByRunID) == 0, "jobs: runs without a completion have the visits %+v", visitsByRunID)
	for _, lost := range j.verifier.listLostPayments() {
		if parseChargePayment(lost.Body) != nil {
			j.counts[counterLostChargePaid]++
		}
	}
}

func (j *jobWorkload) verifyRun(key placement.JobKey, report billingReport, visits runVisits) {
	// Only the job pay has overdue visits. Its completion counts them as failed.
	lateCount := visits.visitCount - report.VisitedCount
	overdueCount := lateCount + visits.cancelledCount
	j.counts[counterOverdueVisit] += uint64(max(lateCount, 0))
	j.require(report.CompletionCount == 1 && report.Tenant == key.Tenant && lateCount >= 0 && overdueCount <= report.FailedCount &&
		(key.Name == "pay" || visits.tallyCount == visits.visitCount && overdueCount == 0), "jobs: %s has the completion %+v for the visits %+v", key, report, visits)
	j.require(key.Tenant == "" || !slices.ContainsFunc(visits.payeeIDs, func(payeeID string) bool { return payeeID != key.Tenant }),
		"jobs: %s has visited the rows of %v", key, visits.payeeIDs)
	if report.IsCancelled {
		j.counts[counterJobRunCancelled]++
		return
	}
	expectedCount, expectedFailedCount := int64(billingAccountCount*billingPayeeCount*permanentChargeCount), int64(1)
	if j.counts[counterJobRunFinished]++; key.Tenant != "" {
		expectedCount /= billingPayeeCount
		j.counts[counterTenantJobRun]++
	}
	if key.Tenant == formatBillingPayee(1) {
		expectedFailedCount = 0
	}
	expectedCount, expectedFailedCount = expectedCount-visits.cancelledCount, expectedFailedCount+overdueCount
	j.require(visits.permanentCount == expectedCount && report.FailedCount == expectedFailedCount,
		"jobs: run %s of %s has visited %d permanent rows and failed for %d, expected %d and %d",
		report.RunID, key, visits.permanentCount, report.FailedCount, expectedCount, expectedFailedCount)
}
