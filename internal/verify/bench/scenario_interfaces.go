package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	// maxPageSize is the greatest limit of list_claims.
	maxPageSize = 1000
	// readConcurrency is the number of reads in flight while their rate is measured.
	readConcurrency = 256
)

// Interfaces times single requests of the Go client, on an idle cluster and beside the standard load,
// and measures the rate of reads of one entity.
type Interfaces struct{ Rate int }

type interfacesSummary struct {
	OfferedRate int             `json:"offered_per_second"`
	Requests    []*timedRequest `json:"requests"`
}

type timedRequest struct {
	Name   string  `json:"name"`
	Idle   Latency `json:"idle"`
	Loaded Latency `json:"loaded"`
	// Rate is measured in a closed loop, and only for reads.
	Rate float64 `json:"per_second,omitempty"`

	isRead bool
	// send checks the answer. For a read, it is safe for concurrent use.
	send func(context.Context) error
}

// requestSender has a member and a provider of its own, on the hot provider's partition.
type requestSender struct {
	client  *client.Client
	session client.Session
	// claim has no ID and no lines.
	claim       model.Claim
	claimCount  int64
	lastReceipt client.Receipt
}

// Configure selects the scenario in options.
func (s Interfaces) Configure(options *Options) error {
	options.Scenario = s.runTrials
	return nil
}

func (s Interfaces) runTrials(ctx context.Context, h *Harness) (*Trial, error) {
	sender := &requestSender{client: h.Client}
	if err := sender.setUpEntities(ctx, h.run.GetGenerator()); err != nil {
		return nil, err
	}
	requests := sender.listRequests()
	h.summary = &interfacesSummary{s.Rate, requests}
	if err := timeRequests(ctx, requests, h.options.Duration, func(r *timedRequest) *Latency { return &r.Idle }); err != nil {
		return nil, err
	}
	for _, request := range requests {
		if err := request.measureRate(ctx, h.options.Duration/4); err != nil {
			return nil, fmt.Errorf("%s: %w", request.Name, err)
		}
	}
	return h.RunTrial(ctx, TrialOptions{Rate: s.Rate, RunConcurrently: func(ctx context.Context, _ time.Time) error {
		return timeRequests(ctx, requests, h.options.Duration, func(r *timedRequest) *Latency { return &r.Loaded })
	}})
}

// timeRequests sends requests in turn, one at a time, for duration.
func timeRequests(ctx context.Context, requests []*timedRequest, duration time.Duration, selectField func(*timedRequest) *Latency) error {
	histograms := make([]latencyHistogram, len(requests))
	for index := range histograms {
		histograms[index] = newLatencyHistogram()
	}
	for end := time.Now().Add(duration); time.Now().Before(end); {
		for index, request := range requests {
			start := time.Now()
			if err := request.send(ctx); err != nil {
				return fmt.Errorf("%s: %w", request.Name, err)
			}
			histograms[index].recordLatency(time.Since(start))
		}
	}
	for index, request := range requests {
		*selectField(request) = histograms[index].summarizeLatency()
	}
	return nil
}

func (r *timedRequest) measureRate(ctx context.Context, duration time.Duration) error {
	if !r.isRead {
		return nil
	}
	var answerCount atomic.Int64
	senders, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for range readConcurrency {
		senders.Go(func() (err error) {
			for ; err == nil && time.Since(start) < duration; answerCount.Add(1) {
				err = r.send(ctx)
			}
			return err
		})
	}
	err := senders.Wait()
	r.Rate = float64(answerCount.Load()) / time.Since(start).Seconds()
	return err
}

func (s *requestSender) setUpEntities(ctx context.Context, generator *workload.Generator) error {
	const suffix = "-timed"
	enrollment := generator.GenerateEnrollment(hotPartition)
	enrollment.MemberID += suffix
	s.claim = model.Claim{MemberID: enrollment.MemberID, ProviderID: generator.FormatProviderID(hotPartition) + suffix, ServiceDate: enrollment.CoverageStart}
	err := s.submitCommand(ctx, "enroll_member", enrollment)
	if err == nil {
		err = s.submitCommand(ctx, "register_provider", map[string]string{"provider_id": s.claim.ProviderID, "bank_account": "ACCT"})
	}
	for err == nil && s.claimCount < maxPageSize {
		err = s.submitClaim(ctx, 1)
	}
	return err
}

func (s *requestSender) listRequests() (requests []*timedRequest) {
	addRequest := func(name string, isRead bool, send func(context.Context) error) {
		requests = append(requests, &timedRequest{Name: name, isRead: isRead, send: send})
	}
	addRequest("1-line claim", false, func(ctx context.Context) error { return s.submitClaim(ctx, 1) })
	addRequest("Proof", false, func(ctx context.Context) error { return s.client.VerifyReceipt(ctx, s.lastReceipt) })
	addRequest("Large claim", false, func(ctx context.Context) error { return s.submitClaim(ctx, model.MaxLineCount) })
	addRequest("Strong read", true, func(ctx context.Context) error { return s.readLedger(ctx, client.ConsistencyStrong) })
	addRequest("Session read", true, func(ctx context.Context) error { return s.readLedger(ctx, client.ConsistencySession) })
	for _, pageSize := range []int{10, maxPageSize} {
		addRequest(fmt.Sprint("Page of ", pageSize), true, func(ctx context.Context) error { return s.listClaims(ctx, pageSize) })
	}
	return requests
}

func (s *requestSender) submitCommand(ctx context.Context, name string, request any) error {
	result, err := s.client.Submit(ctx, client.Command{Module: workload.ModuleName, Name: name, Request: request, Session: &s.session})
	if err == nil {
		s.lastReceipt = result.Receipt
		_, err = result.GetJSON()
	}
	return err
}

func (s *requestSender) submitClaim(ctx context.Context, lineCount int) error {
	claim := s.claim
	claim.ClaimID = "C" + strconv.FormatInt(s.claimCount, 10)
	claim.Lines = slices.Repeat([]model.Line{{ProcedureCode: "TEST", BilledCents: 10_000}}, lineCount)
	s.claimCount++
	return s.submitCommand(ctx, "submit_claim", claim)
}

func (s *requestSender) runQuery(ctx context.Context, query client.Query, value any) error {
	query.Module, query.Session = workload.ModuleName, &s.session
	result, err := s.client.Query(ctx, query)
	if err != nil {
		return err
	}
	return result.Decode(value)
}

func (s *requestSender) readLedger(ctx context.Context, consistency client.Consistency) error {
	var ledger model.Ledger
	request := fmt.Sprintf(`{"provider_id":%q}`, s.claim.ProviderID)
	err := s.runQuery(ctx, client.Query{Name: "get_ledger", Request: request, Consistency: consistency}, &ledger)
	if err == nil && ledger.ClaimCount != s.claimCount {
		return fmt.Errorf("claim_count is %d, expected %d", ledger.ClaimCount, s.claimCount)
	}
	return err
}

func (s *requestSender) listClaims(ctx context.Context, pageSize int) error {
	var page struct {
		Claims []struct {
			ClaimID string `json:"claim_id"`
		} `json:"claims"`
	}
	request := fmt.Sprintf(`{"provider_id":%q,"limit":%d}`, s.claim.ProviderID, pageSize)
	err := s.runQuery(ctx, client.Query{Name: "list_claims", Request: request}, &page)
	if err == nil && len(page.Claims) != pageSize {
		return fmt.Errorf("the page has %d claims, expected %d", len(page.Claims), pageSize)
	}
	return err
}

func (s *interfacesSummary) writeRows(writeRow rowWriter) {
	writeRow("Interfaces", "p50 / p99 of single requests: idle, and beside %d/s", s.OfferedRate)
	for _, request := range s.Requests {
		rate := ""
		if request.isRead {
			rate = fmt.Sprintf("; %.0f/s with %d in flight", request.Rate, readConcurrency)
		}
		writeRow(request.Name, "%.2f / %.2f ms of %d; %.2f / %.2f ms of %d%s",
			request.Idle.P50, request.Idle.P99, request.Idle.Count, request.Loaded.P50, request.Loaded.P99, request.Loaded.Count, rate)
	}
}
