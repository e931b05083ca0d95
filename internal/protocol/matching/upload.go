package matching

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// maxUploadBytes bounds the pages of one statement together: about 5 million payouts of the claims example.
const maxUploadBytes = 1 << 30

// Upload joins the pages of a statement that is too large for one request. It holds
// one unfinished statement, which a first page replaces. It is safe for concurrent use.
type Upload struct {
	mutex sync.Mutex
	// statement has the payments so far, and the NextCursor of the last page.
	statement *Statement
	byteCount int
	// lastCursor is that of the last page, so that its retry changes nothing.
	lastCursor string
}

// AddPage takes the first page if cursor is empty, and otherwise the one that follows
// the page with that next_cursor. It returns the statement once encoded completes it.
func (u *Upload) AddPage(cursor string, encoded []byte) (statement *Statement, isComplete bool, err error) {
	page, err := parsePage(encoded)
	if err != nil {
		return nil, false, err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch previous := u.statement; {
	case cursor == "":
		u.statement, u.byteCount = &Statement{}, 0
	case previous != nil && cursor == u.lastCursor && page.NextCursor == previous.NextCursor:
		return nil, false, nil
	case previous == nil || cursor != previous.NextCursor:
		return nil, false, errors.New("cursor is not the next_cursor of the last page that this node received; " +
			"send all pages to one node again")
	case !page.Since.Equal(previous.Since) || !page.Until.Equal(previous.Until) ||
		*page.PaymentCount != *previous.PaymentCount:
		return nil, false, errors.New("since, until or payment_count has changed between pages")
	}
	earlier := u.statement.Payments
	if u.statement, u.byteCount = nil, u.byteCount+len(encoded); u.byteCount > maxUploadBytes {
		return nil, false, fmt.Errorf("the pages have %d bytes, limit is %d", u.byteCount, maxUploadBytes)
	}
	if err := page.checkCount(len(earlier) + len(page.Payments)); err != nil {
		return nil, false, err
	}
	if page.Payments = slices.Concat(earlier, page.Payments); page.NextCursor == "" {
		return page, true, nil
	}
	u.statement, u.lastCursor = page, cursor
	return nil, false, nil
}
