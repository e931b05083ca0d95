package quorumstore

// The cursor says up to where all members are equal, so that a repair reads only what is newer. Each member stores it,
// and so loses it together with the objects that it describes. Cursors that differ therefore show a rollback. The older
// one is not trusted then: a copy that was taken file by file can have a cursor that is newer than its objects.

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// CursorName is the object that each comparison replaces.
const CursorName = maintenancePrefix + "cursor"

// cursor is the first block of CursorName, in JSON. The second is the progress of Content.CopyMissing.
type cursor struct {
	// ID is empty for a cursor that is absent or unreadable. PreviousID is that of the cursor that it has replaced.
	ID         string `json:"id"`
	PreviousID string `json:"previous_id"`
	// StartTime is that of the comparison, by the clock of the node that made it.
	StartTime time.Time `json:"start_time"`

	progress      []byte
	hasUnknownKey bool
}

func readCursor(ctx context.Context, store *blobstore.Store, readsProgress bool) (stored cursor, _ error) {
	var block []byte
	object, err := store.OpenObject(ctx, CursorName)
	if err == nil {
		block, err = object.ReadBlock(ctx, 0)
	}
	if err == nil && readsProgress {
		stored.progress, err = object.ReadBlock(ctx, 1)
	}
	if isAnswer(err) {
		return cursor{hasUnknownKey: errors.Is(err, blobstore.ErrUnknownKey)}, nil
	} else if err == nil {
		err = json.Unmarshal(block, &stored)
	}
	return stored, err
}

func (c cursor) writeToEach(ctx context.Context, s *session, locations locationMask) error {
	block, err := json.Marshal(c)
	if err != nil {
		return err
	}
	_, err = callEach(ctx, s, locations, func(ctx context.Context, _ int, store *blobstore.Store) (struct{}, error) {
		return struct{}{}, store.Write(ctx, CursorName, block, c.progress)
	})
	return err
}

// isCurrentBeside tolerates a write of newest that has not reached the location of c.
func (c cursor) isCurrentBeside(newest cursor) bool {
	return c.ID != "" && (c.ID == newest.ID || c.ID == newest.PreviousID)
}

func findNewestCursor(cursors []cursor, locations locationMask) (newest cursor) {
	for index, stored := range cursors {
		if locations.has(index) && stored.StartTime.After(newest.StartTime) {
			newest = stored
		}
	}
	return newest
}

// findCommonCursor returns the cursor that holds for all of locations, or the zero one.
func findCommonCursor(cursors []cursor, locations locationMask) cursor {
	newest := findNewestCursor(cursors, locations)
	common := newest
	for index, stored := range cursors {
		if locations.has(index) && !stored.isCurrentBeside(newest) {
			return cursor{}
		} else if locations.has(index) && stored.ID != newest.ID {
			common = stored
		}
	}
	return common
}
