package partition

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

var lostListedPayment = matching.Payment{Key: "lost", Body: []byte(`{}`)}

// returnPayment removes the payment at index from the listing.
func (l *pagedListing) returnPayment(index int) {
	l.payments = slices.Delete(slices.Clone(l.payments), index, index+1)
}

// omitLostPaymentOnce makes the first page that has lostListedPayment lack it.
func (l *pagedListing) omitLostPaymentOnce() {
	l.alterPage = func(_ int, page map[string]any) {
		payments := page["payments"].([]matching.Payment)
		if index := slices.IndexFunc(payments, func(payment matching.Payment) bool { return payment.Key == lostListedPayment.Key }); index >= 0 {
			page["payments"], l.alterPage = slices.Delete(slices.Clone(payments), index, index+1), nil
		}
	}
}

func TestReturnBetweenTheCountAndTheRowsOfAPageHidesNoLostPayment(t *testing.T) {
	for _, pageIndex := range []int{1, 5, listingPageCount - 1} {
		for _, changeCount := range []int{1, 40} {
			l, hasReturned := newPagedListing(t), false
			l.payments[pageIndex*listingPageSize] = lostListedPayment
			l.interceptPage = func(offset int) *executor.Reply {
				if l.alterPage = nil; offset == pageIndex*listingPageSize && !hasReturned {
					hasReturned = true
					l.returnPayment(0)
					l.alterPage = func(_ int, page map[string]any) { page["payment_count"] = listedPaymentCount }
				}
				return nil
			}
			l.changeLeaders(changeCount)
			l.leaderIndex--
			l.RunFor(3 * time.Minute)
			require.Equal(t, []string{lostListedPayment.Key}, l.listLostKeys(), "page %d, %d leaders", pageIndex, changeCount)
		}
	}
}

func TestReturnBetweenTheRowsAndTheCountOfTheFirstPageHidesNoLostPayment(t *testing.T) {
	for _, racingCallCount := range []int{1, 2} {
		for _, changeCount := range []int{1, 40} {
			l := newPagedListing(t)
			l.hasCounted, l.payments[listingPageSize] = true, lostListedPayment
			l.alterPage = func(_ int, page map[string]any) {
				if len(l.callTimes) == racingCallCount {
					l.returnPayment(0)
					page["payment_count"] = len(l.payments)
				}
			}
			l.changeLeaders(changeCount)
			l.leaderIndex--
			l.RunFor(3 * time.Minute)
			require.Equal(t, []string{lostListedPayment.Key}, l.listLostKeys(), "call %d, %d leaders", racingCallCount, changeCount)
		}
	}
}

func TestReturnBeforeEachSnapshotCostsNoFurtherCall(t *testing.T) {
	l := newPagedListing(t)
	snapshotByID := map[string][]matching.Payment{}
	l.hasCounted, l.createPage = true, func(query url.Values) map[string]any {
		id, offsetText, hasCursor := strings.Cut(query.Get("cursor"), "/")
		if l.returnPayment(len(l.payments) - 1); !hasCursor {
			id = strconv.Itoa(len(l.callTimes))
			snapshotByID[id] = l.payments
		}
		offset, _ := strconv.Atoi(offsetText)
		snapshot := snapshotByID[id]
		end := min(offset+listingPageSize, len(snapshot))
		page := map[string]any{"since": query.Get("since"), "until": query.Get("until"), "payment_count": len(snapshot), "payments": snapshot[offset:end]}
		if end < len(snapshot) {
			page["next_cursor"] = fmt.Sprint(id, "/", end)
		}
		return page
	}
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.False(t, l.isHeld())
	require.Len(t, l.callTimes, listingPageCount+1)
}

func TestReturnInsideARepeatedPageReportsNoRepeat(t *testing.T) {
	for racingCallCount := 6; racingCallCount <= 9; racingCallCount++ {
		l := newPagedListing(t)
		l.interceptPage = func(int) *executor.Reply {
			paymentCount := len(l.payments)
			if l.alterPage = nil; len(l.callTimes) == racingCallCount {
				l.alterPage = func(_ int, page map[string]any) { page["payment_count"] = paymentCount }
			}
			if len(l.callTimes) == 5 || len(l.callTimes) == racingCallCount {
				l.returnPayment(0)
			}
			// These leave slack in the count.
			for index := 0; len(l.callTimes) == 20 && index < 2*listingPageSize; index++ {
				l.returnPayment(len(l.payments) - 1)
			}
			return nil
		}
		l.startNode(0)
		l.RunFor(3 * time.Minute)
		require.False(t, l.isHeld(), "return during call %d", racingCallCount)
	}
}

func TestReturnDoesNotExcuseAPageThatLacksAPayment(t *testing.T) {
	l := newPagedListing(t)
	l.payments[10*listingPageSize+2] = lostListedPayment
	l.omitLostPaymentOnce()
	l.interceptPage = func(int) *executor.Reply {
		if len(l.callTimes) == 5 {
			l.returnPayment(0)
		}
		return nil
	}
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.Equal(t, []string{lostListedPayment.Key}, l.listLostKeys())
}

func TestSuccessiveReturnsNeitherRepeatAPaymentNorRestartTheListing(t *testing.T) {
	for _, firstCallCount := range []int{2, 6} {
		for _, callInterval := range []int{1, 2, 3} {
			l, returnCount := newPagedListing(t), 0
			l.interceptPage = func(int) *executor.Reply {
				if callCount := len(l.callTimes) - firstCallCount; callCount >= 0 && callCount%callInterval == 0 && returnCount < 2*listingPageSize {
					// The first return shifts the pages, and the others leave slack in the count.
					l.returnPayment(min(returnCount, 1) * len(l.payments) / 2)
					returnCount++
				}
				return nil
			}
			firstPageCount, wholePeriod := 0, ""
			l.alterPage = func(offset int, page map[string]any) {
				period := fmt.Sprint(page["since"], page["until"])
				if wholePeriod = cmp.Or(wholePeriod, period); offset == 0 && period == wholePeriod {
					firstPageCount++
				}
			}
			l.startNode(0)
			l.RunFor(3 * time.Minute)
			require.False(t, l.isHeld(), "returns from call %d, at every %d calls", firstCallCount, callInterval)
			require.True(t, firstCallCount == 2 || firstPageCount == 1, "the first page was read %d times", firstPageCount)
		}
	}
}

func TestRepeatOfAPaymentThatHasShiftedOffARepeatedPageIsFound(t *testing.T) {
	l := newPagedListing(t)
	repeated := l.payments[2*listingPageSize]
	l.payments = append(l.payments, repeated)
	l.interceptPage = func(int) *executor.Reply {
		if len(l.callTimes) == 5 {
			l.returnPayment(0)
		}
		return nil
	}
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.Equal(t, []string{repeated.Key}, l.listLostKeys())
}

// useKeyCursors keeps each cursor valid as if it named a payment. From the fifth page of each of the first returnCount
// readings, one more payment of the first page is returned, and omittedKey is counted but never listed.
func (l *pagedListing) useKeyCursors(returnCount int, omittedKey string) {
	const returnOffset = 4 * listingPageSize
	returnedCount, readingCount := 0, 0
	l.alterPage = func(offset int, page map[string]any) {
		switch offset {
		case 0:
			readingCount++
		case returnOffset:
			returnedCount = min(readingCount, returnCount)
		}
		page["payment_count"] = listedPaymentCount - returnedCount
		page["payments"] = slices.DeleteFunc(slices.Clone(page["payments"].([]matching.Payment)), func(payment matching.Payment) bool {
			return payment.Key == omittedKey ||
				slices.ContainsFunc(l.payments[:returnedCount], func(returned matching.Payment) bool { return returned.Key == payment.Key })
		})
	}
}

func TestReturnDoesNotExcuseAnOmittedPaymentIfCursorsAreKeys(t *testing.T) {
	for _, changeCount := range []int{1, 40} {
		l := newPagedListing(t)
		l.payments[10*listingPageSize+2] = lostListedPayment
		l.useKeyCursors(1, lostListedPayment.Key)
		l.changeLeaders(changeCount)
		l.leaderIndex--
		l.RunFor(3 * time.Minute)
		require.True(t, l.isHeld(), "%d leaders", changeCount)
	}
}

func TestReturnsExcuseNoOmittedPaymentOnceALossIsKnown(t *testing.T) {
	for _, omittedKey := range []string{"omitted", ""} {
		l := newPagedListing(t)
		l.payments[10*listingPageSize+2], l.payments[11*listingPageSize] = matching.Payment{Key: "omitted", Body: []byte(`{}`)}, lostListedPayment
		l.useKeyCursors(listingPageSize-1, omittedKey)
		l.startNode(0)
		l.RunFor(10 * time.Minute)
		require.Contains(t, l.listLostKeys(), lostListedPayment.Key)
		stage := l.group.getLeader().paymentHolds.List[0].Stage
		require.Equal(t, omittedKey != "", stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING, "omitted key %q", omittedKey)
	}
}

func TestReturnsInBothReadingsExcuseNoOmittedPayment(t *testing.T) {
	l := newPagedListing(t)
	l.payments[10*listingPageSize+2] = lostListedPayment
	l.useKeyCursors(2, lostListedPayment.Key)
	l.startNode(0)
	l.RunFor(3 * time.Minute)
	require.True(t, l.isHeld())
}
