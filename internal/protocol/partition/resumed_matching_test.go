package partition

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
	"github.com/nivara-health/quorate/internal/protocol/matching"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

const (
	listedPaymentCount, listingPageSize = 120, 4
	listingPageCount                    = listedPaymentCount / listingPageSize
	listingPageLatency                  = time.Second
)

// pagedListing is a held cluster whose gateway lists payments slowly. Its cursor is an offset.
type pagedListing struct {
	matchedCluster
	*simgateway.Gateway
	payments []matching.Payment
	// interceptPage, if set, may answer in place of the listing.
	interceptPage func(offset int) *executor.Reply
	// alterPage, if set, may change a page that is about to be sent.
	alterPage func(offset int, page map[string]any)
	// createPage, if set, replaces the pages of payments.
	createPage func(query url.Values) map[string]any
	callTimes  []time.Duration
	// Until hasCounted, the next call only gives the node payment_count. It takes no time, and bypasses callTimes and the functions above.
	hasCounted bool
	// rowKeys, unless nil, replaces the keys of the partition's rows. Each takes a slow page.
	rowKeys []string
	// leaderIndex selects the matcher whose node leads the partition.
	leaderIndex     int
	pageCountByKind map[wire.MatchingScanKind]int
}

func newPagedListing(t *testing.T) *pagedListing {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].ListURL, c.config.Gateways[0].LookupURL = "simulated", "simulated"
	for index := range listedPaymentCount {
		c.call(c.newCommand(fmt.Sprintf("emit:a/1:%d", index), "a/1"))
	}
	c.waitUntilStable()
	c.RunFor(10 * time.Second)
	l := &pagedListing{matchedCluster: c, Gateway: c.gateway, pageCountByKind: map[wire.MatchingScanKind]int{}}
	for _, call := range c.gateway.Log.Calls {
		if call.Outcome == gatewaystub.OutcomeApplied {
			l.payments = append(l.payments, matching.Payment{Key: call.Key, Body: call.Body})
		}
	}
	require.Len(t, l.payments, listedPaymentCount)
	c.group.beginEpoch(2)
	c.RunFor(3 * time.Second)
	return l
}

func (l *pagedListing) Handle(request *wire.Request, respond func(*wire.Response)) {
	if scan := request.GetListEffects().GetScan(); scan != nil {
		l.pageCountByKind[scan.Kind]++
	}
	if scan := request.GetListEffects().GetScan(); scan != nil && scan.Kind == wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS && l.rowKeys != nil {
		index, _ := strconv.Atoi(string(scan.Cursor))
		page := &wire.MatchingPage{Keys: l.rowKeys[index : index+1]}
		if index+1 < len(l.rowKeys) {
			page.NextCursor = []byte(strconv.Itoa(index + 1))
		}
		l.Schedule(listingPageLatency, func() { respond(&wire.Response{Detail: &wire.Response_Effects{Effects: &wire.EffectList{Page: page}}}) })
		return
	}
	l.matchedCluster.Handle(request, respond)
}

func (l *pagedListing) selectPage(query url.Values, offset int) map[string]any {
	end := min(offset+listingPageSize, len(l.payments))
	page := map[string]any{"since": query.Get("since"), "until": query.Get("until"), "payment_count": len(l.payments), "payments": l.payments[min(offset, end):end]}
	if end < len(l.payments) {
		page["next_cursor"] = strconv.Itoa(end)
	}
	return page
}

func (l *pagedListing) StartCall(call executor.Call, done func(executor.Reply)) {
	query, _ := url.ParseQuery(call.ListQuery)
	offset, _ := strconv.Atoi(query.Get("cursor"))
	if !l.hasCounted {
		l.hasCounted = true
		body, err := json.Marshal(l.selectPage(query, offset))
		done(executor.Reply{Status: http.StatusOK, Body: body, Err: err})
		return
	}
	if l.callTimes = append(l.callTimes, l.GetElapsed()); l.interceptPage != nil {
		if reply := l.interceptPage(offset); reply != nil {
			done(*reply)
			return
		}
	}
	page := l.selectPage(query, offset)
	if l.createPage != nil {
		page = l.createPage(query)
	}
	if l.alterPage != nil {
		l.alterPage(offset, page)
	}
	body, err := json.Marshal(page)
	l.Schedule(listingPageLatency, func() { done(executor.Reply{Status: http.StatusOK, Body: body, Err: err}) })
}

func (l *pagedListing) startNode(index int) {
	matching.New(matching.Config{
		Cluster: l, ClusterConfig: l.config, Loop: l.NewProcess().NewLoop("matching"), Client: l, Logger: slog.New(slog.DiscardHandler),
		ListHoldingPartitions: func() []group.ID {
			if index == l.leaderIndex && l.isHeld() {
				return []group.ID{0}
			}
			return nil
		},
	}).Start()
}

func (l *pagedListing) isHeld() bool { return l.group.getLeader().IsHoldingPayments() }

// changeLeaders gives the partition to a new node at intervals that are shorter than the listing and than the request timeout.
func (l *pagedListing) changeLeaders(changeCount int) {
	for l.leaderIndex = 0; l.leaderIndex < changeCount; l.leaderIndex++ {
		l.startNode(l.leaderIndex)
		l.RunFor(5 * listingPageLatency)
	}
}

func (l *pagedListing) listLostKeys() (keys []string) {
	for _, record := range l.listLostPayments(coretest.Gateway) {
		keys = append(keys, record.Key)
	}
	return keys
}

func TestEachLeaderContinuesTheListingOfItsPredecessor(t *testing.T) {
	l := newPagedListing(t)
	const changeCount = 20
	l.changeLeaders(changeCount)
	require.False(t, l.isHeld())
	require.LessOrEqual(t, len(l.callTimes), listingPageCount+changeCount/2, "a deposed node loses at most the page in flight")
	require.Zero(t, l.pageCountByKind[wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS])
	require.Empty(t, l.scanForMatching(coretest.Gateway, wire.MatchingScanKind_MATCHING_SCAN_KIND_LISTING_SEGMENTS).ListingSegments)
}

func TestSuccessorFindsTheLostAndRepeatedPaymentsOfEarlierPages(t *testing.T) {
	l := newPagedListing(t)
	repeated := l.payments[2]
	l.payments = append(slices.Insert(l.payments, 1, matching.Payment{Key: "lost", Body: []byte(`{}`)}), repeated)
	l.changeLeaders(40)
	require.True(t, l.isHeld())
	require.ElementsMatch(t, []string{"lost", repeated.Key}, l.listLostKeys())
}

func TestEachLeaderContinuesTheScanOfAllRows(t *testing.T) {
	const rowPageCount, leaderCount = 200, 20
	l := newPagedListing(t)
	l.call(l.newCommand("emit:a/1:resubmitted", "a/1"))
	resubmittedKey := l.scanForMatching(coretest.Gateway, wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS).Intents[0].Key
	l.rowKeys = slices.Concat([]string{"old first", resubmittedKey}, make([]string, rowPageCount-3), []string{"old last"})
	for _, key := range []string{"old first", "old last", "lost", resubmittedKey} {
		l.payments = append(l.payments, matching.Payment{Key: key, Body: []byte(`{"other":1}`)})
	}
	for l.leaderIndex = 0; l.leaderIndex < leaderCount; l.leaderIndex++ {
		l.startNode(l.leaderIndex)
		l.RunFor(25 * listingPageLatency)
	}
	require.ElementsMatch(t, []string{"lost", resubmittedKey}, l.listLostKeys())
	require.Less(t, l.pageCountByKind[wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS], 3*rowPageCount/2)
}

func TestKnownBugLostPaymentMakesTheHoldReadAllOldKeys(t *testing.T) {
	l := newPagedListing(t)
	l.rowKeys, l.payments[0] = make([]string, 40), lostListedPayment
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.Equal(t, []string{lostListedPayment.Key}, l.listLostKeys())
	knownbug.ExpectFailure(t, "hold_scans_all_rows", func() error {
		if pageCount := l.pageCountByKind[wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS]; pageCount >= len(l.rowKeys) {
			return fmt.Errorf("one lost payment has cost %d pages of old keys", pageCount)
		}
		return nil
	})
}

func TestStoredListingDoesNotOutlastAColdStart(t *testing.T) {
	l := newPagedListing(t)
	l.startNode(0)
	require.True(t, l.RunUntil(time.Minute, func() bool { return len(l.callTimes) == listingPageCount/2 }))
	l.leaderIndex, l.payments[0] = 1, matching.Payment{Key: "lost", Body: []byte(`{}`)}
	l.group.beginEpoch(3)
	l.startNode(1)
	l.RunFor(3 * time.Minute)
	require.Equal(t, []string{"lost"}, l.listLostKeys())
}

func TestDeposedNodeRequestsNoFurtherPage(t *testing.T) {
	l := newPagedListing(t)
	l.startNode(0)
	require.True(t, l.RunUntil(time.Minute, func() bool { return len(l.callTimes) == 3 }))
	l.leaderIndex = 1
	l.RunFor(time.Minute)
	require.Len(t, l.callTimes, 3)
}

func TestOnlyAFailedPageIsRequestedAgain(t *testing.T) {
	for _, status := range []int{0, http.StatusOK, http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		l := newPagedListing(t)
		l.interceptPage = func(int) *executor.Reply {
			if len(l.callTimes)%2 == 1 {
				return &executor.Reply{Status: status}
			}
			return nil
		}
		l.startNode(0)
		l.RunFor(10 * time.Minute)
		require.False(t, l.isHeld(), "status %d", status)
		require.Len(t, l.callTimes, 2*listingPageCount, "status %d", status)
	}
}

func TestListingBeginsAgainAfterItsCursorHasExpired(t *testing.T) {
	l, firstPageCount := newPagedListing(t), 0
	l.interceptPage = func(offset int) *executor.Reply {
		if offset == 0 {
			firstPageCount++
		} else if firstPageCount == 1 && offset == 5*listingPageSize {
			return &executor.Reply{Status: http.StatusGone}
		}
		return nil
	}
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.False(t, l.isHeld())
	require.Empty(t, l.listLostKeys())
}

func TestListingKeepsTheRateLimitAndRetryAfter(t *testing.T) {
	const retryAfter = 20 * time.Second
	l := newPagedListing(t)
	l.config.Gateways[0].RequestsPerSecond = 1
	l.interceptPage = func(int) *executor.Reply {
		if len(l.callTimes) == 3 {
			return &executor.Reply{Status: http.StatusTooManyRequests, RetryAfter: retryAfter}
		} else if len(l.callTimes) == 6 {
			return &executor.Reply{Status: http.StatusServiceUnavailable}
		}
		return nil
	}
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.False(t, l.isHeld())
	require.GreaterOrEqual(t, l.callTimes[3]-l.callTimes[2], retryAfter)
	for index, callTime := range l.callTimes[1:] {
		require.GreaterOrEqual(t, callTime-l.callTimes[index], time.Second)
	}
}

func TestReturnsDuringTheListingHideNoLostPayment(t *testing.T) {
	for _, returnCount := range []int{1, listingPageSize - 1, 2 * listingPageSize} {
		for lostIndex := 3*listingPageSize - 1; lostIndex <= 5*listingPageSize; lostIndex++ {
			l := newPagedListing(t)
			l.payments[lostIndex] = matching.Payment{Key: "lost", Body: []byte(`{}`)}
			l.interceptPage = func(int) *executor.Reply {
				if len(l.callTimes) == 4 {
					l.payments = l.payments[returnCount:]
				} else if len(l.callTimes)%6 == 0 {
					l.payments = slices.Delete(l.payments, len(l.payments)/2, len(l.payments)/2+1)
				}
				return nil
			}
			l.startNode(0)
			l.RunFor(3 * time.Minute)
			require.Equal(t, []string{"lost"}, l.listLostKeys(), "%d returns, index %d", returnCount, lostIndex)
		}
	}
}

func TestOrdinaryHoldReadsNoBacklog(t *testing.T) {
	l := newPagedListing(t)
	for batch := range 400 {
		var steps []string
		for index := range 50 {
			steps = append(steps, fmt.Sprintf("emit:a/1:%d-%d", batch, index))
		}
		require.NotNil(t, l.call(l.newCommand(strings.Join(steps, " "), "a/1")).Receipt)
	}
	l.startNode(0)
	require.True(t, l.RunUntil(3*time.Minute, func() bool { return !l.isHeld() }))
	require.Equal(t, map[wire.MatchingScanKind]int{
		wire.MatchingScanKind_MATCHING_SCAN_KIND_LISTING_SEGMENTS: 1, wire.MatchingScanKind_MATCHING_SCAN_KIND_FINISHED_KEYS: 1,
		wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS: 1, wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS: 1,
		wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS: 1,
	}, l.pageCountByKind)
}
