//go:build long

package matching

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// lostPaymentBank lists more than maxCandidateCount unknown payments, once.
type lostPaymentBank struct {
	scriptedGateway
	hasServedLastPage bool
}

func (b *lostPaymentBank) StartCall(call executor.Call, done func(executor.Reply)) {
	const pageSize, paymentCount = maxCandidateCount / 4, maxCandidateCount + 1
	if b.hasServedLastPage {
		done(executor.Reply{Status: http.StatusServiceUnavailable})
		return
	}
	query, _ := url.ParseQuery(call.ListQuery)
	offset, _ := strconv.Atoi(query.Get("cursor"))
	end, nextCursor := min(offset+pageSize, paymentCount), ""
	if b.hasServedLastPage = end == paymentCount; !b.hasServedLastPage {
		nextCursor = strconv.Itoa(end)
	}
	page := fmt.Appendf(nil, `{"since":%q,"until":%q,"payment_count":%d,"next_cursor":%q,"payments":[`,
		query.Get("since"), query.Get("until"), paymentCount, nextCursor)
	for index := offset; index < end; index++ {
		page = fmt.Appendf(page, `{"idempotency_key":"%d","body":{}},`, index)
	}
	done(executor.Reply{Status: http.StatusOK, Body: append(page[:len(page)-1], "]}"...)})
}

func TestKnownBugHoldRecordsNoLossBeyondItsLimit(t *testing.T) {
	p, bank := newHeldPartition(), &lostPaymentBank{}
	p.startMatcher(bank)
	if !p.RunUntil(time.Minute, func() bool { return bank.hasServedLastPage }) {
		t.Fatal("the listing was not read")
	}
	knownbug.ExpectFailure(t, "hold_limits_block_release", func() error {
		if p.hold.GetStage() == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING {
			return errors.New("the comparison has not ended")
		}
		return nil
	})
}
