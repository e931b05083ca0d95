package ledger

// A program that copies the archive lists it first. It misses a segment if the pack appears after that listing, and the
// segment is deleted before its read. So a pack's segments stay until it is older than such a copy takes.

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// PackTimePrefix is under ledger/, where the packer may delete. Its objects are neither repaired nor rekeyed.
const PackTimePrefix = "ledger/pack-times/"

// getPackTimeName returns the object with a time at which every location had the pack. It is deleted with the segments.
func getPackTimeName(packName string) string { return PackTimePrefix + path.Base(packName) }

// readPackAge returns isRecorded false if that object is missing or unreadable.
func (p *packer) readPackAge(ctx context.Context, packName string) (age time.Duration, isRecorded bool, _ error) {
	content, err := p.archive.store.Read(ctx, getPackTimeName(packName))
	if err != nil && !errors.Is(err, blobstore.ErrNotFound) && !isUnreadable(err) {
		return 0, false, err
	}
	var packTime time.Time
	isRecorded = packTime.UnmarshalText(content) == nil
	return p.GetTime().Sub(packTime), isRecorded, nil
}

// deferDeletion stores a pack everywhere, and then its time, unless that is recorded. It is false once the pack is old enough.
func (p *packer) deferDeletion(ctx context.Context, packName string, readContent func() ([]byte, error)) (isDeferred bool, _ error) {
	if p.MinPackAge == 0 {
		return false, nil
	}
	if age, isRecorded, err := p.readPackAge(ctx, packName); err != nil || isRecorded {
		return age < p.MinPackAge, err
	}
	content, err := readContent()
	if err == nil {
		err = p.archive.store.ReplaceObjects(ctx, nil, packName, content)
	}
	if err != nil {
		return true, err
	}
	p.addToReport(PackReport{DeferredPackCount: 1})
	return true, p.archive.store.Write(ctx, getPackTimeName(packName), p.GetTime().UTC().AppendFormat(nil, time.RFC3339Nano))
}
