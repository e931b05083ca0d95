package main

import "github.com/nivara-health/quorate/sdk"

// Fee is the most that the plan allows for a procedure.
type Fee struct {
	sdk.UnknownFields
	ProcedureCode string `quorate:"1,procedure_code"`
	FeeCents      int64  `quorate:"2,fee_cents"`
}

// SetFee changes the price of later claims.
func SetFee(ctx *sdk.Context, fee Fee) (sdk.Empty, error) {
	if fee.FeeCents < 0 {
		return sdk.Empty{}, sdk.Reject("invalid_amount", "fee_cents is negative")
	}
	fees.Put(ctx, fee.ProcedureCode, fee)
	return sdk.Empty{}, nil
}

// RepricingRequest names a new job.
type RepricingRequest struct {
	JobID         string `quorate:"1,job_id"`
	ProcedureCode string `quorate:"2,procedure_code"`
}

// UsedJobID marks the ID of a started job.
type UsedJobID struct{ sdk.UnknownFields }

// reserveJobID rejects a used ID, with which Start would start nothing.
func reserveJobID(ctx *sdk.Context, jobName, jobID string) error {
	key := jobName + keySeparator + jobID
	if _, isUsed := usedJobIDs.Get(ctx, planID, key); isUsed {
		return sdk.Reject("duplicate_job", "a job has been started with job_id")
	}
	usedJobIDs.Put(ctx, planID, key, UsedJobID{})
	return nil
}

// StartRepricing applies the current fee to the procedure's priced claims.
func StartRepricing(ctx *sdk.Context, request RepricingRequest) (sdk.Empty, error) {
	if err := reserveJobID(ctx, "repricing", request.JobID); err != nil {
		return sdk.Empty{}, err
	}
	repricing.Start(ctx, request.JobID, sdk.Empty{}, sdk.JobOptions{Keys: sdk.Range{Prefix: pricedClaims.MakeKey(request.ProcedureCode)}})
	return sdk.Empty{}, nil
}

// RepriceClaim is one transaction of the job. A lower fee can make the balance negative, which later claims offset.
func RepriceClaim(ctx *sdk.Context, visit sdk.JobVisit[Claim, sdk.Empty]) error {
	fee, _ := fees.Get(ctx, visit.Row.ProcedureCode) // A priced claim has a fee, since none is ever deleted.
	saveClaim(ctx, visit.Row, min(fee.FeeCents, visit.Row.BilledCents))
	return nil
}
