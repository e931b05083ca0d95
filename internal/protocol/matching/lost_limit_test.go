//go:build long

package matching

import (
	"fmt"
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

const largeLossPageSize = 10_000

// largeLoss is a gateway that has paid the keys below paymentCount, and a partition that pages its scans.
type largeLoss struct {
	*heldPartition
	scriptedGateway
	// The history has a pending intent for each key below pendingCount. The last page repeats key 0 if isRepeating.
	pendingCount, paymentCount int
	isRepeating                bool
	// These are indexed by key. Without pending intents, the partition refuses every 3,000th step with marks.
	isRecorded, isMarked []bool
	kinds                []wire.LostPaymentKind
	markStepCount        int
	readingCount         int
	// maxUnrecordedCount is the greatest number of keys that were listed and not recorded.
	writeCount, maxUnrecordedCount int
	recordState                    wire.LostPaymentState
}

func newLargeLoss(pendingCount, paymentCount int, isRepeating bool) *largeLoss {
	l := &largeLoss{
		heldPartition: newHeldPartition(), pendingCount: pendingCount, paymentCount: paymentCount, isRepeating: isRepeating,
		isRecorded: make([]bool, paymentCount), isMarked: make([]bool, paymentCount), kinds: make([]wire.LostPaymentKind, paymentCount),
	}
	l.gateway.RequestsPerSecond, l.interceptRequest = 1000, l.answerRequest
	return l
}

func startLargeLoss(pendingCount, paymentCount int, isRepeating bool) *largeLoss {
	l := newLargeLoss(pendingCount, paymentCount, isRepeating)
	l.runComparison(l)
	return l
}

// runComparison gives up at the third reading, since repeating them for ten minutes would exceed the test's timeout.
func (l *largeLoss) runComparison(gateway executor.Client) {
	hasEnded := func() bool {
		return l.hold.GetStage() != wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING || l.readingCount > 2
	}
	l.startMatcherUntil(gateway, hasEnded)
	l.RunUntil(10*time.Minute, hasEnded)
}

func (l *largeLoss) StartCall(call executor.Call, done func(executor.Reply)) {
	query, _ := url.ParseQuery(call.ListQuery)
	offset, _ := strconv.Atoi(query.Get("cursor"))
	if offset == largeLossPageSize {
		l.readingCount++
	}
	listedCount, nextCursor := l.paymentCount, ""
	if l.isRepeating {
		listedCount++
	}
	end := min(offset+largeLossPageSize, listedCount)
	if end < listedCount {
		nextCursor = strconv.Itoa(end)
	}
	page := fmt.Appendf(nil, `{"since":%q,"until":%q,"payment_count":%d,"next_cursor":%q,"payments":[`,
		query.Get("since"), query.Get("until"), listedCount, nextCursor)
	for index := offset; index < end; index++ {
		page = fmt.Appendf(page, `{"idempotency_key":"%d","body":{}},`, index%l.paymentCount)
	}
	l.maxUnrecordedCount = max(l.maxUnrecordedCount, end-l.writeCount)
	done(executor.Reply{Status: http.StatusOK, Body: append(page[:len(page)-1], "]}"...)})
}

func (l *largeLoss) answerRequest(request *wire.Request) *wire.Response {
	step := request.GetEffectOperation().GetMatching()
	switch {
	case request.GetListEffects() != nil:
		return &wire.Response{Detail: &wire.Response_Effects{Effects: &wire.EffectList{Page: l.readPage(request.GetListEffects().Scan)}}}
	case step.GetMark() != nil:
		if l.markStepCount++; l.markStepCount%3000 == 0 && l.pendingCount == 0 {
			return &wire.Response{Code: wire.Code_CODE_INVALID_REQUEST}
		}
		for _, mark := range step.GetMark().Marks {
			index, _ := strconv.Atoi(mark.Key)
			l.isMarked[index] = true
		}
	case step.GetChangeManualHold().GetHold().GetStage() == wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE:
		l.hold.Stage = wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE
	case step.GetRecord() != nil:
		for _, record := range step.GetRecord().Payments {
			index, _ := strconv.Atoi(record.Key)
			l.isRecorded[index], l.kinds[index], l.writeCount = true, record.Kind, l.writeCount+1
		}
	default:
		return nil
	}
	return &wire.Response{}
}

func (l *largeLoss) readPage(scan *wire.MatchingScan) *wire.MatchingPage {
	page, end := &wire.MatchingPage{}, 0
	isIntentScan := scan.Kind == wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS && !scan.OmitsPending
	if isIntentScan {
		end = l.pendingCount
	} else if scan.Kind == wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS {
		end = l.paymentCount
	}
	index, _ := strconv.Atoi(string(scan.Cursor))
	if index+largeLossPageSize < end {
		end = index + largeLossPageSize
		page.NextCursor = []byte(strconv.Itoa(end))
	}
	for ; index < end; index++ {
		if isIntentScan {
			page.Intents = append(page.Intents, &wire.ScannedIntent{Key: strconv.Itoa(index), Body: []byte(`{}`), IsPending: true})
		} else if l.isRecorded[index] {
			page.LostPayments = append(page.LostPayments, &wire.LostPayment{Key: strconv.Itoa(index), Body: []byte(`{}`), Kind: l.kinds[index], State: l.recordState})
		}
	}
	return page
}

func TestHoldEndsAfterTheLossOfOverTwoMillionPayments(t *testing.T) {
	l := startLargeLoss(0, 2_000_001, true)
	require.Equal(t, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, l.hold.GetStage())
	require.Equal(t, []int{-1, -1}, []int{slices.Index(l.isRecorded, false), slices.Index(l.isMarked, false)})
	require.LessOrEqual(t, l.maxUnrecordedCount, comparisonBatchCount)
	require.Equal(t, []wire.LostPaymentKind{wire.LostPaymentKind_LOST_PAYMENT_KIND_REPEATED, wire.LostPaymentKind_LOST_PAYMENT_KIND_MISSING}, l.kinds[:2])

	// The deliveries reach every record, which stays open since no module has its effect.
	recordedCount := l.writeCount
	l.hold.Stage, l.hold.IsStageStable = wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING, true
	l.RunUntil(time.Minute, func() bool { return l.writeCount >= recordedCount+l.paymentCount })
	require.Equal(t, recordedCount+l.paymentCount, l.writeCount)
	require.NotNil(t, l.hold)
	l.recordState = wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN
	require.True(t, l.RunUntil(time.Minute, func() bool { return l.hold == nil }))
}

func TestLossInALaterPartMarksThePaidIntentsOfTheEarlierOnes(t *testing.T) {
	l := startLargeLoss(comparisonBatchCount+1, comparisonBatchCount+2, false)
	require.Equal(t, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, l.hold.GetStage())
	require.Equal(t, []int{l.pendingCount, -1}, []int{slices.Index(l.isRecorded, true), slices.Index(l.isMarked, false)})
}

// expiringCursorGateway refuses every cursor that precedes a reading of the records.
type expiringCursorGateway struct {
	*largeLoss
	hasExpired bool
}

func (g *expiringCursorGateway) StartCall(call executor.Call, done func(executor.Reply)) {
	if !strings.Contains(call.ListQuery, "cursor=") {
		g.hasExpired = false
	}
	if g.hasExpired {
		done(executor.Reply{Status: http.StatusBadRequest})
	} else {
		g.largeLoss.StartCall(call, done)
	}
}

func TestComparisonEndsAlthoughEachPartOutlastsTheCursor(t *testing.T) {
	l := newLargeLoss(0, comparisonBatchCount+1, true)
	gateway, keyScanCount := &expiringCursorGateway{largeLoss: l}, 0
	l.hold.CanSaveListing = true
	l.interceptRequest = func(request *wire.Request) *wire.Response {
		// A successor would apply these cursors to all stored payments, of which the scan has omitted the first part.
		require.Nil(t, request.GetEffectOperation().GetMatching().GetSaveListing().GetRowScan())
		if scan := request.GetListEffects().GetScan(); scan.GetKind() == wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS {
			gateway.hasExpired = true
		} else if scan != nil && scan.Kind == wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS && gateway.readingCount > 1 {
			if keyScanCount++; keyScanCount < maxPageRetryCount {
				return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}
			}
		}
		return l.answerRequest(request)
	}
	l.runComparison(gateway)
	require.Equal(t, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, l.hold.Stage)
	require.Equal(t, []int{2, -1, -1}, []int{gateway.readingCount, slices.Index(l.isRecorded, false), slices.Index(l.isMarked, false)})
	require.Equal(t, []wire.LostPaymentKind{wire.LostPaymentKind_LOST_PAYMENT_KIND_REPEATED, wire.LostPaymentKind_LOST_PAYMENT_KIND_MISSING}, l.kinds[:2])
}

func TestComparisonEndsAlthoughABatchWithOldKeysOutlastsTheCursor(t *testing.T) {
	for _, oldKeyCount := range []int{1, comparisonBatchCount} {
		l := newLargeLoss(0, comparisonBatchCount+1, false)
		gateway, oldKeys := &expiringCursorGateway{largeLoss: l}, &wire.MatchingPage{}
		for index := range oldKeyCount {
			oldKeys.Keys = append(oldKeys.Keys, strconv.Itoa(index))
		}
		l.hold.CanSaveListing = true
		l.interceptRequest = func(request *wire.Request) *wire.Response {
			if scan := request.GetListEffects().GetScan(); scan != nil && scan.Kind == wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS {
				gateway.hasExpired = true
				return &wire.Response{Detail: &wire.Response_Effects{Effects: &wire.EffectList{Page: oldKeys}}}
			}
			return l.answerRequest(request)
		}
		l.hold.Causes = []string{"earlier_cut"}
		l.runComparison(gateway)
		require.Equal(t, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, l.hold.Stage, "%d old keys", oldKeyCount)
		require.Equal(t, []int{2, oldKeyCount, l.paymentCount - oldKeyCount}, []int{l.readingCount, slices.Index(l.isRecorded, true), l.writeCount})
	}
}
