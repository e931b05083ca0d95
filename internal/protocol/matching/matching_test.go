package matching

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

const testRequestTimeout = 10 * time.Second

// heldPartition is a cluster of one partition, without modules, that has just had a cold start.
type heldPartition struct {
	*simloop.Scheduler
	gateway  config.Gateway
	hold     *wire.PaymentHold
	keys     []string
	intents  []*wire.ScannedIntent
	records  map[string]*wire.LostPayment
	keyScope uint64
	// manualHold is nil unless the hold is manual. Its operator asks for the release at once.
	manualHold *wire.ManualHold

	// modules may be nil. interceptRequest, if set, may answer in place of the partition.
	modules          *wire.Catalog
	interceptRequest func(*wire.Request) *wire.Response
}

func newHeldPartition() *heldPartition {
	p := &heldPartition{
		Scheduler: simloop.NewScheduler(1),
		records:   map[string]*wire.LostPayment{},
		gateway: config.Gateway{
			Name:           "bank",
			ListURL:        "simulated",
			RequestTimeout: config.Duration(testRequestTimeout),
		},
	}
	p.hold = &wire.PaymentHold{StatementSinceUnixNanos: p.GetUnixNanos(), StatementUntilUnixNanos: p.GetUnixNanos()}
	return p
}

func (p *heldPartition) GetCatalog() *catalog.Catalog {
	compiled, _ := catalog.Compile(cmp.Or(p.modules, &wire.Catalog{}))
	return compiled
}

func (p *heldPartition) Handle(request *wire.Request, respond func(*wire.Response)) {
	if p.interceptRequest != nil {
		if response := p.interceptRequest(request); response != nil {
			respond(response)
			return
		}
	}
	response, step := &wire.Response{}, request.GetEffectOperation().GetMatching()
	switch {
	case request.GetPartitionStatus() != nil:
		status := &wire.PartitionStatus{
			Serving:  true,
			Outboxes: []*wire.OutboxState{{Gateway: p.gateway.Name, Hold: p.hold, KeyScope: p.keyScope, Matching: &wire.MatchingState{ManualHold: p.manualHold}}},
		}
		response.Detail = &wire.Response_PartitionStatus{PartitionStatus: status}
	case request.GetListEffects().GetScan().GetKind() == wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS:
		response.Detail = &wire.Response_Effects{Effects: &wire.EffectList{Page: &wire.MatchingPage{}}}
	case request.GetListEffects() != nil:
		page := &wire.MatchingPage{Keys: p.keys, Intents: p.intents}
		for _, record := range p.records {
			page.LostPayments = append(page.LostPayments, record)
		}
		response.Detail = &wire.Response_Effects{Effects: &wire.EffectList{Page: page}}
	case step.GetRelease() != nil:
		p.hold = nil
	case step.GetChangeManualHold().GetHold().GetStage() == wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE:
		p.hold.Stage, p.hold.IsStageStable = wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING, true
	case step.GetChangeManualHold() != nil:
		p.manualHold = step.GetChangeManualHold().Hold
		p.hold.Causes = p.manualHold.Causes
	}
	for _, record := range step.GetReopen().GetPayments() {
		p.records[record.Key].State = wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN
	}
	for _, record := range step.GetRecord().GetPayments() {
		p.records[record.Key] = record
	}
	respond(response)
}

func (p *heldPartition) startMatcher(client executor.Client) {
	p.startMatcherUntil(client, func() bool { return false })
}

// startMatcherUntil runs for a minute at most.
func (p *heldPartition) startMatcherUntil(client executor.Client, isDone func() bool) {
	New(Config{
		Cluster: p,
		Client:  client,
		Loop:    p.NewProcess().NewLoop("matching"),
		Logger:  slog.New(slog.DiscardHandler),
		ClusterConfig: &config.Cluster{
			Placement: placement.Table{RootPartitionCount: 1},
			Gateways:  []config.Gateway{p.gateway},
		},
		ListHoldingPartitions: func() []group.ID { return []group.ID{0} },
	}).Start()
	p.RunUntil(time.Minute, isDone)
}

func (p *heldPartition) runForAMinute() { p.RunUntil(time.Minute, func() bool { return false }) }

// pay sends a call that takes delay to arrive.
func (p *heldPartition) pay(bank *simgateway.Gateway, key, body string, delay time.Duration) {
	bank.GetTransitDelay = func(executor.Call) time.Duration { return delay }
	bank.StartCall(executor.Call{
		Gateway: &p.gateway, Key: key, Body: []byte(body),
		Timeout: testRequestTimeout, NotAfterUnixNanos: p.GetUnixNanos() + int64(testRequestTimeout),
	}, func(executor.Reply) {})
}

func TestKnownPaymentsReleaseTheHold(t *testing.T) {
	p := newHeldPartition()
	bank := simgateway.New(p.Scheduler)
	for index := range 2500 {
		p.keys = append(p.keys, fmt.Sprint(index))
		p.pay(bank, p.keys[index], `{"cents":1,"to":"P"}`, 0)
	}
	p.intents = []*wire.ScannedIntent{{Key: "0", Body: []byte(`{"to": "P", "cents": 1}`)}}
	p.startMatcher(bank)
	require.Nil(t, p.hold)
	require.Empty(t, p.records)
}

func TestLostPaymentsKeepTheHoldUntilTheyAreResubmitted(t *testing.T) {
	p := newHeldPartition()
	bank := simgateway.New(p.Scheduler)
	p.pay(bank, "in flight", `{"cents":1}`, testRequestTimeout-time.Millisecond)
	p.pay(bank, "other amount", `{"cents":2}`, 0)
	p.keys, p.intents = []string{
		"other amount",
	}, []*wire.ScannedIntent{
		{Key: "other amount", Body: []byte(`{"cents":3}`)},
	}
	p.startMatcher(bank)
	require.NotNil(t, p.hold)
	require.Len(t, p.records, 2)
	require.False(t, p.records["in flight"].HasOtherBody)
	require.True(t, p.records["other amount"].HasOtherBody)

	p.intents = append(p.intents, &wire.ScannedIntent{Key: "in flight", Body: []byte(`{"cents":1}`)})
	p.runForAMinute()
	require.Equal(t, wire.LostPaymentState_LOST_PAYMENT_STATE_RESUBMITTED, p.records["in flight"].State)
	require.NotNil(t, p.hold)
	p.records["other amount"].State = wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN
	p.runForAMinute()
	require.Nil(t, p.hold)
}

// scriptedGateway answers with the page of each cursor, or else with 404. PERIOD stands for the requested period.
type scriptedGateway map[string]string

func (g scriptedGateway) StartCall(call executor.Call, done func(executor.Reply)) {
	query, _ := url.ParseQuery(call.ListQuery)
	page, found := g[query.Get("cursor")]
	if !found {
		done(executor.Reply{Status: 404})
		return
	}
	period := fmt.Sprintf(`"since":%q,"until":%q`, query.Get("since"), query.Get("until"))
	done(executor.Reply{Status: 200, Body: []byte(strings.ReplaceAll(page, "PERIOD", period))})
}

func TestOnlyACompleteListingReleasesTheHold(t *testing.T) {
	const (
		payments  = `"payments":[{"idempotency_key":"K","body":{}}]`
		firstPage = `{PERIOD,"payment_count":2,"next_cursor":"1",` + payments + `}`
		lastPage  = `{PERIOD,"payment_count":2,"payments":[{"idempotency_key":"L","body":{}}]}`
	)
	for name, gateway := range map[string]scriptedGateway{
		"complete":          {"": firstPage, "1": lastPage},
		"wrong URL":         {},
		"maintenance page":  {"": "<html></html>"},
		"empty object":      {"": "{}"},
		"no count":          {"": `{PERIOD,"payments":[]}`},
		"truncated":         {"": firstPage[:len(firstPage)-2]},
		"missing payment":   {"": `{PERIOD,"payment_count":2,` + payments + `}`},
		"missing page":      {"": firstPage},
		"changed count":     {"": firstPage, "1": `{PERIOD,"payment_count":1,"payments":[]}`},
		"repeated page":     {"": firstPage, "1": firstPage},
		"repeated payment":  {"": firstPage, "1": `{PERIOD,"payment_count":2,` + payments + `}`},
		"payment lacks key": {"": `{PERIOD,"payment_count":1,"payments":[{"body":{}}]}`},
		"begins late":       {"": `{"since":"2200-01-01T00:00:00Z","until":"2201-01-01T00:00:00Z","payment_count":0}`},
		"ends early":        {"": `{"since":"2000-01-01T00:00:00Z","until":"2001-01-01T00:00:00Z","payment_count":0}`},
	} {
		p := newHeldPartition()
		p.keys = []string{"K", "L"}
		p.startMatcher(gateway)
		require.Equal(t, name == "complete", p.hold == nil, name)
	}
}

func TestHoldForAPeerThatHasBeenMatchedNeedsNoListing(t *testing.T) {
	p := newHeldPartition()
	p.hold.IsForPeer = true
	p.startMatcher(scriptedGateway{})
	require.Nil(t, p.hold)
}

func TestScanContinuesAfterAFailedPage(t *testing.T) {
	p := newHeldPartition()
	bank, requestCount := simgateway.New(p.Scheduler), 0
	p.keys = []string{"K"}
	p.pay(bank, "K", `{}`, 0)
	p.interceptRequest = func(request *wire.Request) *wire.Response {
		if request.GetListEffects() != nil {
			if requestCount++; requestCount%2 == 0 {
				return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}
			}
		}
		return nil
	}
	p.startMatcher(bank)
	require.Nil(t, p.hold)
}
