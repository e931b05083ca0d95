package segment

import (
	"bytes"
	"cmp"
	"errors"
)

type (
	// VisitFunc receives keys in ascending order until it returns false. Its arguments are valid only during the call.
	VisitFunc = func(key, value []byte) bool
	// ScanFunc visits the keys in [start, end).
	ScanFunc = func(start, end []byte, visit VisitFunc) error
)

// errScanStopped means that a VisitFunc has returned false. It ends the later parts of a scan, and never leaves the package.
var errScanStopped = errors.New("the scan was stopped")

func ignoreStop(err error) error {
	if errors.Is(err, errScanStopped) {
		return nil
	}
	return err
}

// cursor yields records in ascending order.
type cursor interface {
	// advance returns false at the end, and after an error.
	advance() bool
	// getRecord returns a nil value for a deleted key. The results are valid until the next advance.
	getRecord() (key, value []byte)
	close() error
}

// scanWithStop is scan, but returns errScanStopped if visit has returned false.
func scanWithStop(scan ScanFunc, keys keyRange, visit VisitFunc) error {
	if keys.isEmpty() {
		return nil
	}
	var stop error
	err := scan(keys.start, keys.end, func(key, value []byte) bool {
		if !visit(key, value) {
			stop = errScanStopped
		}
		return stop == nil
	})
	return cmp.Or(err, stop)
}

// mergeScan visits the records of c and of scanOther. Of two with one key, the newer decides. It closes c.
func mergeScan(c cursor, isCursorNewer bool, scanOther func(VisitFunc) error, visit VisitFunc) error {
	hasRecord := c.advance()
	// A cursor that has failed lacks records, so the other source's later ones must not be visited either.
	var cursorErr error
	if !hasRecord {
		if err := c.close(); err != nil {
			return err
		}
		return scanOther(visit)
	}
	advance := func() bool {
		if hasRecord = c.advance(); !hasRecord {
			cursorErr = c.close()
		}
		return cursorErr == nil
	}
	err := scanOther(func(otherKey, otherValue []byte) bool {
		for hasRecord {
			key, value := c.getRecord()
			order := bytes.Compare(key, otherKey)
			if order > 0 {
				break
			}
			if order == 0 && !isCursorNewer {
				value = otherValue
			}
			if value != nil && !visit(key, value) || !advance() {
				return false
			}
			if order == 0 {
				return true
			}
		}
		return visit(otherKey, otherValue)
	})
	for err == nil && hasRecord {
		if key, value := c.getRecord(); value != nil && !visit(key, value) {
			err = errScanStopped
		} else {
			advance()
		}
	}
	if hasRecord {
		cursorErr = c.close()
	}
	return cmp.Or(cursorErr, err)
}
