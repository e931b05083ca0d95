package partition

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/matching"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// returningGateway lists by period, and returns one payment before every returnInterval-th page.
type returningGateway struct {
	returnInterval int
	// lastReturnCall is 0 if the returns never cease.
	lastReturnCall int
	// selectReturn takes the indexes of the payments that are still listed, and that of the next one in the reading.
	selectReturn   func(listed []int, nextIndex int) int
	isCursorOffset bool
	// resolution is the multiple to which a period is widened. Its ends are excluded.
	resolution time.Duration
	// margin is then added to both ends.
	margin time.Duration
	// omittedKey is counted, but is on no page of a period that is at least minOmittingPeriod long.
	omittedKey        string
	minOmittingPeriod time.Duration
	// If listsKeysOnce, a second payment of a key in a period is counted, but is on no page.
	listsKeysOnce bool
}

// install spreads the payments of l over the first 12 s of the first requested period.
func (g returningGateway) install(l *pagedListing) {
	var firstTime time.Time
	isReturned := make([]bool, len(l.payments))
	selectIndexes := func(isSelected func(index int) bool) (indexes []int) {
		for index := range l.payments {
			if !isReturned[index] && isSelected(index) {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	l.createPage = func(query url.Values) map[string]any {
		since, _ := time.Parse(time.RFC3339Nano, query.Get("since"))
		until, _ := time.Parse(time.RFC3339Nano, query.Get("until"))
		if firstTime.IsZero() {
			firstTime = since
		}
		since, until = since.Truncate(g.resolution).Add(-g.margin), until.Truncate(g.resolution).Add(g.resolution+g.margin)
		cursor, _ := strconv.Atoi(query.Get("cursor"))
		if len(l.callTimes)%g.returnInterval == 0 && (g.lastReturnCall == 0 || len(l.callTimes) <= g.lastReturnCall) {
			if returnable := selectIndexes(func(index int) bool { return l.payments[index].Key != lostListedPayment.Key }); len(returnable) > 0 {
				isReturned[g.selectReturn(returnable, cursor)] = true
			}
		}
		listed := selectIndexes(func(index int) bool {
			paidTime := firstTime.Add(time.Duration(index+1) * 100 * time.Millisecond)
			return paidTime.After(since) && paidTime.Before(until)
		})
		start := min(cursor, len(listed))
		if !g.isCursorOffset {
			start, _ = slices.BinarySearch(listed, cursor)
		}
		end, payments := min(start+listingPageSize, len(listed)), []matching.Payment{}
		for _, index := range listed[start:end] {
			key := l.payments[index].Key
			isRepeat := g.listsKeysOnce && slices.ContainsFunc(listed, func(other int) bool { return other < index && l.payments[other].Key == key })
			if !isRepeat && (key != g.omittedKey || until.Sub(since) < g.minOmittingPeriod) {
				payments = append(payments, l.payments[index])
			}
		}
		page := map[string]any{"since": since, "until": until, "payment_count": len(listed), "payments": payments}
		if end < len(listed) && g.isCursorOffset {
			page["next_cursor"] = strconv.Itoa(end)
		} else if end < len(listed) {
			page["next_cursor"] = strconv.Itoa(listed[end-1] + 1)
		}
		return page
	}
}

func selectLastPayment(listed []int, _ int) int { return listed[len(listed)-1] }

func selectRandomPayment(seed uint64) func([]int, int) int {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(listed []int, _ int) int { return listed[random.IntN(len(listed))] }
}

func TestContinuingReturnsLetAnOrdinaryHoldEnd(t *testing.T) {
	for name, gateway := range map[string]returningGateway{
		"unread payments": {returnInterval: 10, selectReturn: selectLastPayment},
		"random payments": {returnInterval: 6, selectReturn: selectRandomPayment(1)},
		"whole seconds":   {returnInterval: 10, selectReturn: selectLastPayment, resolution: time.Second},
		"offsets":         {returnInterval: 10, selectReturn: selectLastPayment, isCursorOffset: true},
	} {
		for _, changeCount := range []int{1, 60} {
			if changeCount > 1 && gateway.resolution == time.Second {
				continue // Its shortest slice has more pages than one leader can read.
			}
			l := newPagedListing(t)
			gateway.install(l)
			l.changeLeaders(changeCount)
			if changeCount == 1 {
				l.leaderIndex--
				l.RunFor(3 * time.Minute)
			}
			require.False(t, l.isHeld(), "%s, %d leaders", name, changeCount)
		}
	}
}

func TestContinuingReturnsExcuseNoOmittedPayment(t *testing.T) {
	for name, gateway := range map[string]returningGateway{
		"read payments":   {returnInterval: 10, selectReturn: func(listed []int, _ int) int { return listed[0] }},
		"random payments": {returnInterval: 6, selectReturn: selectRandomPayment(1)},
		"offsets":         {returnInterval: 5, selectReturn: selectRandomPayment(5), isCursorOffset: true},
		"days":            {returnInterval: 6, selectReturn: selectRandomPayment(1), resolution: 24 * time.Hour},
		"short periods":   {returnInterval: 6, selectReturn: selectRandomPayment(1), minOmittingPeriod: time.Minute},
		// A repeated page then begins with another payment, as if its cursor were an offset.
		"first of a recent page": {returnInterval: 10, selectReturn: func(listed []int, nextIndex int) int {
			if position := slices.Index(listed, nextIndex-2*listingPageSize); position > 0 && len(listed) == listedPaymentCount-1 {
				return listed[position]
			}
			return listed[0]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newPagedListing(t)
			l.payments[51], gateway.omittedKey = lostListedPayment, lostListedPayment.Key
			gateway.install(l)
			l.startNode(0)
			l.RunFor(5 * time.Minute)
			require.True(t, l.isHeld())
		})
	}
}

func TestContinuingReturnsExcuseNoOmittedRepeat(t *testing.T) {
	for _, listsKeysOnce := range []bool{true, false} {
		for _, changeCount := range []int{1, 60} {
			l := newPagedListing(t)
			l.payments[90] = l.payments[40]
			gateway := returningGateway{returnInterval: 10, selectReturn: selectLastPayment, listsKeysOnce: listsKeysOnce}
			if listsKeysOnce {
				gateway.selectReturn = func(listed []int, _ int) int { return listed[0] }
			}
			gateway.install(l)
			l.changeLeaders(changeCount)
			if changeCount == 1 {
				l.leaderIndex--
				l.RunFor(3 * time.Minute)
			}
			require.True(t, l.isHeld(), "%d leaders", changeCount)
			hasCompared := l.group.getLeader().paymentHolds.List[0].Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE
			require.Equal(t, !listsKeysOnce, hasCompared, "%d leaders", changeCount)
		}
	}
}

// This gateway adds a second to an overlap that ends at a whole one.
func TestWidenedOverlapExcusesNoOmittedRepeat(t *testing.T) {
	for repeatIndex := 55; repeatIndex < 100; repeatIndex += 10 {
		l := newPagedListing(t)
		l.payments[repeatIndex] = l.payments[40]
		returningGateway{
			returnInterval: 20, selectReturn: func(listed []int, _ int) int { return listed[0] }, resolution: time.Second, listsKeysOnce: true,
		}.install(l)
		l.startNode(0)
		l.RunFor(3 * time.Minute)
		require.True(t, l.isHeld(), "index %d", repeatIndex)
	}
}

func TestMarginOfAPeriodKeepsOnlyTheHoldOfAnOmittedRepeat(t *testing.T) {
	for _, repeatIndex := range []int{40, 48, 55, 75, 95} {
		l := newPagedListing(t)
		l.payments[repeatIndex] = l.payments[40]
		returningGateway{returnInterval: 10, selectReturn: selectLastPayment, margin: 150 * time.Millisecond, listsKeysOnce: true}.install(l)
		l.startNode(0)
		l.RunFor(4 * time.Minute)
		require.Equal(t, repeatIndex != 40, l.isHeld(), "index %d", repeatIndex)
	}
}

// Every tenth cursor of the slices expires, as in a long pause between two passes.
func TestExpiredCursorOfASliceDiscardsNoOtherPage(t *testing.T) {
	l := newPagedListing(t)
	returningGateway{returnInterval: 10, selectReturn: selectLastPayment}.install(l)
	createPage, wholePeriod, readingCount, sliceCallCount := l.createPage, "", 0, 0
	hasExpired := false
	l.createPage = func(query url.Values) map[string]any {
		period := query.Get("since") + query.Get("until")
		if wholePeriod = cmp.Or(wholePeriod, period); period != wholePeriod {
			sliceCallCount++
			hasExpired = sliceCallCount%10 == 0
		} else if !query.Has("cursor") {
			readingCount++
		}
		return createPage(query)
	}
	l.interceptPage = func(offset int) *executor.Reply {
		if hasExpired = hasExpired && offset > 0; hasExpired {
			return &executor.Reply{Status: http.StatusGone}
		}
		return nil
	}
	l.startNode(0)
	l.RunFor(5 * time.Minute)
	require.False(t, l.isHeld())
	require.Equal(t, 1, readingCount)
}

func TestContinuingReturnsLetAManualHoldEndItsComparison(t *testing.T) {
	l := newPagedListing(t)
	l.payments[0] = lostListedPayment
	returningGateway{returnInterval: 10, selectReturn: selectLastPayment}.install(l)
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.Equal(t, []string{lostListedPayment.Key}, l.listLostKeys())
	require.Equal(t, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, l.group.getLeader().paymentHolds.List[0].Stage)
}

func TestHoldOfAWidenedListingEndsOnceItsReturnsCease(t *testing.T) {
	for _, hasLoss := range []bool{false, true} {
		l := newPagedListing(t)
		if hasLoss {
			l.payments[0] = lostListedPayment
		}
		returningGateway{returnInterval: 10, lastReturnCall: 400, selectReturn: selectLastPayment, resolution: 24 * time.Hour}.install(l)
		l.startNode(0)
		l.RunFor(10 * time.Minute)
		if require.Equal(t, hasLoss, l.isHeld()); hasLoss {
			require.Equal(t, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, l.group.getLeader().paymentHolds.List[0].Stage)
		}
	}
}

func TestKnownBugReturnsKeepTheHoldOfAWidenedListing(t *testing.T) {
	l := newPagedListing(t)
	returningGateway{returnInterval: 10, selectReturn: selectLastPayment, resolution: 24 * time.Hour}.install(l)
	l.startNode(0)
	l.RunFor(5 * time.Minute)
	knownbug.ExpectFailure(t, "returns_keep_hold_of_widened_listing", func() error {
		if l.isHeld() {
			return errors.New("the hold of a correct gateway has not ended")
		}
		return nil
	})
}
