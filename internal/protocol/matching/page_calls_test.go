package matching

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// largePageGateway has one large payment on each page, whose key is its index. Each call takes a millisecond.
type largePageGateway struct {
	scriptedGateway
	partition *heldPartition
	pageCount int
	// bodyField is an additional field of each body. The first call for failingIndex fails.
	bodyField    string
	failingIndex int
	callCount    int
	// extraDelay lengthens each call.
	extraDelay time.Duration
}

func (g *largePageGateway) StartCall(call executor.Call, done func(executor.Reply)) {
	query, _ := url.ParseQuery(call.ListQuery)
	index, _ := strconv.Atoi(query.Get("cursor"))
	nextCursor := ""
	if g.callCount++; index+1 < g.pageCount {
		nextCursor = strconv.Itoa(index + 1)
	}
	reply := executor.Reply{Status: http.StatusOK, Body: fmt.Appendf(nil,
		`{"since":%q,"until":%q,"payment_count":%d,"payments":[{"idempotency_key":"%d","body":{%s"text":%q}}],"next_cursor": %q}`,
		query.Get("since"), query.Get("until"), g.pageCount, index, g.bodyField, strings.Repeat("x", minPrefetchPageBytes), nextCursor)}
	if index == g.failingIndex {
		reply, g.failingIndex = executor.Reply{Status: http.StatusServiceUnavailable}, -1
	}
	g.partition.Schedule(time.Millisecond+g.extraDelay, func() { done(reply) })
}

func TestPagesAreFetchedWhileEarlierOnesAreStored(t *testing.T) {
	p := newHeldPartition()
	gateway := &largePageGateway{partition: p, pageCount: 20, failingIndex: -1}
	p.gateway.RequestsPerSecond, p.hold.CanSaveListing = 10_000, true
	p.interceptRequest = func(request *wire.Request) *wire.Response {
		if len(request.GetEffectOperation().GetMatching().GetSaveListing().GetPayments()) > 0 {
			return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}
		}
		return nil
	}
	p.startMatcher(gateway)
	require.Equal(t, gateway.pageCount+2, gateway.callCount, "the first page takes two calls, each with one ahead")
}

func TestPrefetchingNeitherSkipsNorRepeatsAPage(t *testing.T) {
	for _, bodyField := range []string{"", `"next_cursor":"3",`, `"next_cursor":7,`} {
		for _, failingIndex := range []int{-1, 5} {
			p := newHeldPartition()
			p.gateway.RequestsPerSecond = 10_000
			p.startMatcherUntil(&largePageGateway{partition: p, pageCount: 8, bodyField: bodyField, failingIndex: failingIndex}, func() bool {
				return p.hold.Stage != wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING
			})
			require.Len(t, slices.Collect(maps.Keys(p.records)), 8, bodyField)
			for _, record := range p.records {
				require.Equal(t, wire.LostPaymentKind_LOST_PAYMENT_KIND_MISSING, record.Kind, bodyField)
			}
		}
	}
}

func TestEndedComparisonFetchesNoFurtherPage(t *testing.T) {
	for name, endComparison := range map[string]func(*heldPartition){
		"another node has compared a statement": func(p *heldPartition) {
			p.hold.Stage, p.hold.Causes = wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, []string{"lost_payment"}
		},
		"another node has received a statement": func(p *heldPartition) { p.hold.StatementDigest = []byte("digest") },
	} {
		p := newHeldPartition()
		gateway := &largePageGateway{partition: p, pageCount: 100, failingIndex: -1, extraDelay: time.Second}
		p.gateway.RequestsPerSecond = 10_000
		p.startMatcherUntil(gateway, func() bool { return gateway.callCount > 0 })
		endComparison(p)
		p.RunFor(2 * maxReadingDuration)
		callCount := gateway.callCount
		p.runForAMinute()
		require.Equal(t, callCount, gateway.callCount, name)
	}
}
