package rowindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/nivara-health/quorate/sdk/internal/indexkey"
	"github.com/nivara-health/quorate/sdk/limits"
)

// The codes of a ScanRejection.
const (
	CodeForbidden     = "forbidden"
	CodeInvalidCursor = "invalid_cursor"
	CodeHandlerError  = "handler_error"
)

const (
	checksumBytes    = 8
	maxPositionBytes = 2*limits.MaxKeyBytes + limits.MaxEntityIDBytes + 1
)

// ScanRejection ends the query that has made a scan.
type ScanRejection struct{ Code, Message string }

func (r *ScanRejection) Error() string { return r.Message }

// Scan is a handler's request for a page.
type Scan struct {
	// An empty End is unbounded.
	Start, End, Cursor []byte
	Limit              int
	// Tenant is the caller's, or empty.
	Tenant []byte
}

// FindStart checks scan, and returns the least position of its page. A cursor only narrows the range, so a forged one shows nothing else.
func (i *Index) FindStart(scan *Scan) ([]byte, *ScanRejection) {
	if scan.Limit < 1 || scan.Limit > limits.MaxScanRowCount || max(len(scan.Start), len(scan.End)) > limits.MaxKeyBytes+1 {
		return nil, i.newRejection(CodeHandlerError, "the scan has limit %d and bounds of %d and %d bytes, expected 1 to %d rows and at most %d bytes",
			scan.Limit, len(scan.Start), len(scan.End), limits.MaxScanRowCount, limits.MaxKeyBytes+1)
	}
	if rejection := i.authorizeTenant(scan); rejection != nil || len(scan.Cursor) == 0 {
		return scan.Start, rejection
	}
	decoded, err := base64.RawURLEncoding.AppendDecode(nil, scan.Cursor)
	if err != nil || len(decoded) < checksumBytes || len(decoded) > checksumBytes+maxPositionBytes ||
		!bytes.Equal(decoded[:checksumBytes], i.computeCursorChecksum(decoded[checksumBytes:])) {
		return nil, i.RejectCursor()
	}
	if next := append(decoded, 0)[checksumBytes:]; bytes.Compare(next, scan.Start) > 0 {
		return next, nil
	}
	return scan.Start, nil
}

func (i *Index) authorizeTenant(scan *Scan) *ScanRejection {
	if len(scan.Tenant) == 0 {
		return nil
	}
	if !i.isOpenToTenants {
		return i.newRejection(CodeForbidden, "it has no RequireTenant, so a caller with a tenant cannot scan it")
	}
	start := indexkey.AppendString(nil, scan.Tenant)
	end := append(bytes.Clone(start[:len(start)-1]), 1)
	if bytes.Compare(scan.Start, start) < 0 || len(scan.End) == 0 || bytes.Compare(scan.End, end) > 0 {
		return i.newRejection(CodeForbidden, "the range has keys that do not begin with the caller's tenant")
	}
	return nil
}

// RejectCursor returns the rejection for a cursor that no page of the index has had.
func (i *Index) RejectCursor() *ScanRejection {
	return i.newRejection(CodeInvalidCursor, "the cursor is truncated or changed, or belongs to another index or to an earlier definition; begin without one")
}

func (i *Index) newRejection(code, format string, arguments ...any) *ScanRejection {
	return &ScanRejection{code, "index " + i.Name + ": " + fmt.Sprintf(format, arguments...)}
}

// EncodeCursor returns the cursor of the page that follows lastPosition, without encryption: for sdktest, and below protocol 5.
func (i *Index) EncodeCursor(lastPosition []byte) string {
	return base64.RawURLEncoding.EncodeToString(append(i.computeCursorChecksum(lastPosition), lastPosition...))
}

// computeCursorChecksum binds a cursor to the index and to position. Any bytes are a
// position, so with only the index's ID a truncated or changed cursor would repeat or omit rows.
func (i *Index) computeCursorChecksum(position []byte) []byte {
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, i.ID), position...))
	return hash[:checksumBytes]
}
