package main

import (
	"context"
	"log/slog"
	"time"

	restate "github.com/restatedev/sdk-go"
	"github.com/restatedev/sdk-go/server"

	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// payoutDelay keeps a payout queued, as a delayed invocation, beyond the end of a run.
const payoutDelay = 24 * time.Hour

// serveCommand runs Restate's virtual objects. A member answers once it has sent
// the entry to its provider, so the two updates are durable but not atomic.
type serveCommand struct {
	Address string `arg:""`
	fees    model.FeeSchedule
}

type provider struct {
	BankAccount string
	Ledger      model.Ledger
}

type posting struct {
	Entry  model.Ledger
	Payout payout
}

func (c *serveCommand) Run(ctx context.Context) (err error) {
	if c.fees, err = workload.LoadFeeSchedule(); err != nil {
		return err
	}
	rejectPayout := func(restate.Context, payout) (restate.Void, error) {
		return restate.Void{}, restate.TerminalErrorf("payout delivery is not implemented")
	}
	return server.NewRestate().WithLogger(slog.DiscardHandler, true).
		Bind(restate.NewObject("member").Handler("execute", restate.NewObjectHandler(c.executeOnMember))).
		Bind(restate.NewObject("provider").
			Handler("execute", restate.NewObjectHandler(executeOnProvider)).
			Handler("post", restate.NewObjectHandler(postToLedger))).
		Bind(restate.NewService("payouts").Handler("deliver", restate.NewServiceHandler(rejectPayout))).
		Start(ctx, c.Address)
}

func (c *serveCommand) executeOnMember(ctx restate.ObjectContext, r request) (response, error) {
	if r.Handler == "enroll_member" {
		restate.Set(ctx, "member", newMember(r.Enrollment))
		return response{}, nil
	}
	stored, err := restate.Get[*member](ctx, "member")
	switch {
	case err != nil:
		return response{}, err
	case stored == nil:
		return response{Rejection: model.UnknownMember}, nil
	case r.Handler == "check_eligibility":
		return stored.checkEligibility(r.ServiceDate), nil
	}
	claim, err := restate.Get[*storedClaim](ctx, r.ClaimID)
	if err != nil {
		return response{}, err
	}
	result, claim, entry := stored.executeCommand(c.fees, &r, claim)
	restate.Set(ctx, "member", stored)
	if claim != nil {
		restate.Set(ctx, r.ClaimID, claim)
		queued := payout{ClaimID: r.ClaimID, MemberID: r.MemberID, ProviderID: r.ProviderID, AmountCents: entry.PayoutIssuedCents}
		restate.ObjectSend(ctx, "provider", r.ProviderID, "post").Send(posting{entry, queued})
	}
	return result, nil
}

func executeOnProvider(ctx restate.ObjectContext, r request) (response, error) {
	if r.Handler == "register_provider" {
		restate.Set(ctx, "provider", provider{BankAccount: r.BankAccount})
		return response{}, nil
	}
	stored, err := restate.Get[provider](ctx, "provider")
	if err != nil {
		return response{}, err
	}
	return response{Ledger: stored.Ledger}, nil
}

func postToLedger(ctx restate.ObjectContext, posted posting) (restate.Void, error) {
	stored, err := restate.Get[provider](ctx, "provider")
	if err != nil {
		return restate.Void{}, err
	}
	addLedgerEntry(&stored.Ledger, posted.Entry)
	restate.Set(ctx, "provider", stored)
	if posted.Payout.BankAccount = stored.BankAccount; posted.Payout.AmountCents > 0 {
		restate.ServiceSend(ctx, "payouts", "deliver").Send(posted.Payout, restate.WithDelay(payoutDelay))
	}
	return restate.Void{}, nil
}
