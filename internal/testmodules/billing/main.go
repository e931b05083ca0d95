// Command billing is a test module whose jobs record each of their visits, and pay each charge once.
package main

import (
	"errors"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/sdk"
)

var (
	accountEntity = sdk.NewEntityType("billing_account")
	charges       = sdk.NewTable[charge](accountEntity, "charges")
	chargesByRank = sdk.NewIndex(charges, "charges_by_rank", "rank").FilterRows("is_ranked", true)
	// visits has a row for each run and charge, and tallies one for each run.
	visits   = sdk.NewTable[counter](accountEntity, "visits")
	payments = sdk.NewEffect[payment](accountEntity, "charge_payment", "bank")

	payeeEntity = sdk.NewEntityType("billing_payee")
	tallies     = sdk.NewTable[counter](payeeEntity, "tallies")

	reportEntity = sdk.NewEntityType("billing_report")
	reports      = sdk.NewTable[report](reportEntity, "reports")

	account = accountEntity.Declare("{account_id}")
	payee   = payeeEntity.Declare("{row.payee_id}")

	jobs = map[string]*sdk.Job[jobRequest]{"reprice": repriceJob, "transfer": transferJob, "rank": rankJob, "audit": auditJob, "pay": payJob}

	repriceJob  = sdk.NewJob("reprice", charges, repriceCharge)
	transferJob = sdk.NewJob("transfer", charges, transferCharge, payee)
	rankJob     = sdk.NewJob("rank", chargesByRank, tallyCharge, payee).RequireTenant("row.payee_id")
	// The home of a visit of audit decides it, after it has fetched the payee's row.
	auditJob = sdk.NewJob("audit", charges, tallyCharge).RequireTenant("row.payee_id")
	payJob   = sdk.NewJob("pay", charges, payCharge)
)

var module = &sdk.Module{
	Name:        "billing",
	EntityTypes: []*sdk.EntityType{accountEntity, payeeEntity, reportEntity},
	Jobs:        []sdk.AnyJob{repriceJob, transferJob, rankJob, auditJob, payJob},
	Handlers: []sdk.Handler{
		sdk.Command("put_charges", putCharges, account, payeeEntity.Declare("{payee_id}")),
		sdk.Command("delete_charge", deleteCharge, account),
		sdk.Command("start_job", startJob, reportEntity.Declare("{job_id}")).RequireTenant("tenant"),
		sdk.Query("list_visits", listVisits, account),
		sdk.Query("sum_charges", sumCharges, account),
		sdk.Query("list_tallies", listTallies, payeeEntity.Declare("{account_id}")),
		sdk.Query("list_reports", listReports, reportEntity.Declare("{account_id}")),
		repriceJob.OnCompletion("finish_reprice", recordResult, reportEntity.Declare("{job_id}")),
		rankJob.OnCompletion("finish_rank", recordResult, reportEntity.Declare("{job_id}")),
		auditJob.OnCompletion("finish_audit", recordResult, reportEntity.Declare("{job_id}")),
		payJob.OnCompletion("finish_pay", recordResult, reportEntity.Declare("{job_id}")),
		auditJob.OnIDConflict("refuse_audit", recordConflict, reportEntity.Declare("{job_id}")),
		payments.Callback("record_payment", recordPayment),
		payments.LostPaymentHandler("book_lost_payment", bookLostPayment, accountEntity.Declare("{payload.account_id}")),
	},
}

func init() { sdk.Register(module) }

func main() {}

type charge struct {
	sdk.UnknownFields
	PayeeID string `quorate:"1,payee_id"`
	// A visit rejects a charge of 0 cents.
	AmountCents int64 `quorate:"2,amount_cents"`
	Rank        int64 `quorate:"3,rank"`
	IsRanked    bool  `quorate:"4,is_ranked"`
	// A visit fails until this time.
	ValidUnixMillis int64 `quorate:"5,valid_unix_millis"`
	IsPending       bool  `quorate:"6,is_pending"`
	IsPaid          bool  `quorate:"7,is_paid"`
	// A visit of the job pay fails for this long after its run was due.
	PayDelaySeconds int64 `quorate:"8,pay_delay_seconds"`
}

type counter struct {
	sdk.UnknownFields
	Key   string `quorate:"1,key"`
	Count int64  `quorate:"2,count"`
}

type report struct {
	sdk.UnknownFields
	RunID           string `quorate:"1,run_id"`
	CompletionCount int64  `quorate:"2,completion_count"`
	VisitedCount    int64  `quorate:"3,visited_count"`
	FailedCount     int64  `quorate:"4,failed_count"`
	IsCancelled     bool   `quorate:"5,is_cancelled"`
	Tenant          string `quorate:"6,tenant"`
}

type payment struct {
	AccountID   string `quorate:"1,account_id"`
	ChargeKey   string `quorate:"2,charge_key"`
	ChargeCents int64  `quorate:"3,charge_cents"`
}

type chargesRequest struct {
	AccountID string `quorate:"1,account_id"`
	PayeeID   string `quorate:"2,payee_id"`
	// The keys are KeyPrefix and each number below Count.
	KeyPrefix   string `quorate:"3,key_prefix"`
	Count       int    `quorate:"4,count"`
	AmountCents int64  `quorate:"5,amount_cents"`
	// A Rank of 0 leaves the charges out of the index.
	Rank            int64 `quorate:"6,rank,optional"`
	InvalidMillis   int64 `quorate:"7,invalid_millis,optional"`
	PayDelaySeconds int64 `quorate:"8,pay_delay_seconds,optional"`
}

// putCharges keeps the state of an existing charge's payment.
func putCharges(ctx *sdk.Context, request chargesRequest) (sdk.Empty, error) {
	for number := range request.Count {
		key := request.KeyPrefix + strconv.Itoa(number)
		row, _ := charges.Get(ctx, request.AccountID, key)
		row.PayeeID, row.AmountCents, row.Rank, row.IsRanked = request.PayeeID, request.AmountCents, request.Rank, request.Rank != 0
		row.ValidUnixMillis, row.PayDelaySeconds = ctx.Now().UnixMilli()+request.InvalidMillis, request.PayDelaySeconds
		charges.Put(ctx, request.AccountID, key, row)
	}
	increment(ctx, tallies, request.PayeeID, "")
	return sdk.Empty{}, nil
}

type rowRequest struct {
	// AccountID is the ID of the entity, of any type.
	AccountID string `quorate:"1,account_id"`
	Key       string `quorate:"2,key,optional"`
}

func deleteCharge(ctx *sdk.Context, request rowRequest) (sdk.Empty, error) {
	charges.Delete(ctx, request.AccountID, request.Key)
	return sdk.Empty{}, nil
}

type jobRequest struct {
	// Step is added to each charge's rank, or by reprice to its amount.
	Step int64 `quorate:"1,step"`
}

type startRequest struct {
	Name             string `quorate:"1,name"`
	JobID            string `quorate:"2,job_id"`
	Tenant           string `quorate:"3,tenant"`
	Step             int64  `quorate:"4,step,optional"`
	AccountID        string `quorate:"5,account_id,optional"`
	KeyPrefix        string `quorate:"6,key_prefix,optional"`
	RowsPerSecond    int    `quorate:"7,rows_per_second,optional"`
	StartUnixSeconds int64  `quorate:"8,start_unix_seconds,optional"`
	IntervalSeconds  int64  `quorate:"9,interval_seconds,optional"`
	IsCancellation   bool   `quorate:"10,is_cancellation,optional"`
}

func startJob(ctx *sdk.Context, request startRequest) (sdk.Empty, error) {
	job, options := jobs[request.Name], sdk.JobOptions{
		EntityID: request.AccountID, Keys: sdk.Range{Prefix: request.KeyPrefix}, RowsPerSecond: request.RowsPerSecond,
		Interval: time.Duration(request.IntervalSeconds) * time.Second,
	}
	if request.StartUnixSeconds != 0 {
		options.StartTime = time.Unix(request.StartUnixSeconds, 0)
	}
	if request.IsCancellation {
		job.Cancel(ctx, request.JobID)
	} else {
		job.Start(ctx, request.JobID, jobRequest{request.Step}, options)
	}
	return sdk.Empty{}, nil
}

type chargeVisit = sdk.JobVisit[charge, jobRequest]

func increment(ctx *sdk.Context, table *sdk.Table[counter], entityID, key string) {
	row, _ := table.Get(ctx, entityID, key)
	row.Key, row.Count = key, row.Count+1
	table.Put(ctx, entityID, key, row)
}

func repriceCharge(ctx *sdk.Context, visit chargeVisit) error {
	visit.Row.AmountCents += visit.Request.Step
	charges.Put(ctx, visit.EntityID, visit.Key, visit.Row)
	return nil
}

func transferCharge(ctx *sdk.Context, visit chargeVisit) error {
	increment(ctx, tallies, visit.Row.PayeeID, visit.RunID)
	return repriceCharge(ctx, visit)
}

func recordVisit(ctx *sdk.Context, visit chargeVisit) error {
	switch {
	case ctx.Now().UnixMilli() < visit.Row.ValidUnixMillis:
		return errors.New("the charge is not valid yet")
	case visit.Row.AmountCents == 0:
		return sdk.Reject("no_amount", "amount_cents is 0")
	}
	increment(ctx, visits, visit.EntityID, visit.RunID+" "+visit.Key+" "+visit.Row.PayeeID)
	return nil
}

func tallyCharge(ctx *sdk.Context, visit chargeVisit) error {
	visit.Row.Rank += visit.Request.Step
	charges.Put(ctx, visit.EntityID, visit.Key, visit.Row)
	increment(ctx, tallies, visit.Row.PayeeID, visit.RunID)
	return recordVisit(ctx, visit)
}

// payCharge uses another key in each run, so only its row keeps a charge from being paid twice.
func payCharge(ctx *sdk.Context, visit chargeVisit) error {
	if delaySeconds := visit.Row.PayDelaySeconds; delaySeconds > 0 && ctx.Now().Unix() < visit.DueUnixSeconds+delaySeconds {
		return errors.New("the charge is not payable yet")
	}
	if row := visit.Row; !row.IsPending && !row.IsPaid {
		row.IsPending = true
		charges.Put(ctx, visit.EntityID, visit.Key, row)
		payments.Emit(ctx, visit.EntityID, sdk.EffectKey(visit.RunID, visit.Key), payment{visit.EntityID, visit.Key, row.AmountCents})
	}
	return recordVisit(ctx, visit)
}

func recordPayment(ctx *sdk.Context, result sdk.EffectResult[payment]) error {
	if row, found := charges.Get(ctx, result.EntityID, result.Payload.ChargeKey); found {
		row.IsPending, row.IsPaid = false, row.IsPaid || result.Applied
		charges.Put(ctx, result.EntityID, result.Payload.ChargeKey, row)
	}
	return nil
}

// bookLostPayment creates a charge that was lost with its payment, since that may be put again.
func bookLostPayment(ctx *sdk.Context, lost sdk.LostPayment[payment]) (sdk.LostPaymentResult, error) {
	row, found := charges.Get(ctx, lost.Payload.AccountID, lost.Payload.ChargeKey)
	if row.IsPaid = true; !found {
		row.PayeeID, row.AmountCents = "unknown", lost.Payload.ChargeCents
	}
	charges.Put(ctx, lost.Payload.AccountID, lost.Payload.ChargeKey, row)
	return sdk.LostPaymentResult{}, nil
}

func recordResult(ctx *sdk.Context, result sdk.JobResult[jobRequest]) error {
	row, _ := reports.Get(ctx, result.JobID, result.RunID)
	row.RunID, row.CompletionCount, row.Tenant = result.RunID, row.CompletionCount+1, ctx.GetCaller().Tenant
	row.VisitedCount, row.FailedCount, row.IsCancelled = result.VisitedCount, result.FailedCount, result.IsCancelled
	reports.Put(ctx, result.JobID, result.RunID, row)
	return nil
}

func recordConflict(ctx *sdk.Context, start sdk.JobStart[jobRequest]) error {
	runID := "conflict with step " + strconv.FormatInt(start.Request.Step, 10)
	return recordResult(ctx, sdk.JobResult[jobRequest]{JobID: start.JobID, RunID: runID})
}

type page[Row any] struct {
	Rows    []Row  `quorate:"1,rows"`
	NextKey string `quorate:"2,next_key"`
}

func listRows[Row any](ctx *sdk.Context, table *sdk.Table[Row], request rowRequest) (result page[Row]) {
	scanned := table.Scan(ctx, request.AccountID, sdk.Range{Start: request.Key, Limit: 500})
	for _, entry := range scanned.Entries {
		result.Rows = append(result.Rows, entry.Row)
	}
	result.NextKey = scanned.NextStart
	return result
}

func listVisits(ctx *sdk.Context, request rowRequest) (page[counter], error) {
	return listRows(ctx, visits, request), nil
}

func listTallies(ctx *sdk.Context, request rowRequest) (page[counter], error) {
	return listRows(ctx, tallies, request), nil
}

func listReports(ctx *sdk.Context, request rowRequest) (page[report], error) {
	return listRows(ctx, reports, request), nil
}

// sumCharges returns the cents of the first 1,000 charges whose keys begin with request.Key.
func sumCharges(ctx *sdk.Context, request rowRequest) (sum counter, err error) {
	for _, entry := range charges.Scan(ctx, request.AccountID, sdk.Range{Prefix: request.Key, Limit: sdk.MaxScanLimit}).Entries {
		sum.Count += entry.Row.AmountCents
	}
	return sum, nil
}
