package quorumstore

// A session makes calls under one view, and lists the records of membership afterwards. Its results count only if the
// active sets are still those of the view, and each of its quorums is still one without the locations that have lost
// their ID. A change of members writes its proposal and then lists the objects, so either the change copies a write, or
// the writer sees the proposal and writes again. Listing after every call would double the requests.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// maxSessionAttempts bounds the repetitions of a session whose view was outdated.
const maxSessionAttempts = 3

var errSessionEnded = errors.New("the session has ended")

type session struct {
	table *locationTable
	view  *view
	// spentLag is the part of its budget that the session has waited, in nanoseconds.
	spentLag atomic.Int64
	isUrgent atomic.Bool

	mutex sync.Mutex
	// pinned is indexed by location, and nil once the session has ended.
	pinned []*blobstore.Store
	// quorums are the distinct answers on which the session's results depend.
	quorums []locationMask
	// hasFailed is true if a call has had no quorum. checked have shown their ID before a write.
	hasFailed bool
	checked   locationMask
}

func (t *locationTable) beginSession() *session {
	current, _ := t.getView()
	return &session{table: t, view: current, pinned: make([]*blobstore.Store, len(t.locations))}
}

func (s *session) endSession() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, store := range s.pinned {
		if store != nil {
			_ = store.Close() // It buffers nothing.
		}
	}
	s.pinned = nil
}

// getMaxLag returns how long the next call waits after its quorum.
func (s *session) getMaxLag() time.Duration {
	spentLag := time.Duration(s.spentLag.Load())
	if s.isUrgent.Load() {
		return max(urgentLagBudget-spentLag, 0)
	}
	return freeLag + max(lagBudget-spentLag, 0)
}

func (s *session) chargeLag(lag time.Duration) {
	if !s.isUrgent.Load() {
		lag = max(lag-freeLag, 0)
	}
	s.spentLag.Add(int64(lag))
}

// pinLocation returns the same directory for the whole session. It holds no lock while the location may hang.
func (s *session) pinLocation(ctx context.Context, index int) (*blobstore.Store, error) {
	if store, err := s.adoptPin(index, nil); store != nil || err != nil {
		return store, err
	}
	pinned, err := s.table.locations[index].Store.Pin(ctx)
	if err != nil {
		return nil, err
	}
	store, err := s.adoptPin(index, pinned)
	if store != pinned {
		_ = pinned.Close() // It buffers nothing.
	}
	return store, err
}

func (s *session) adoptPin(index int, pinned *blobstore.Store) (*blobstore.Store, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pinned == nil {
		return nil, errSessionEnded
	} else if s.pinned[index] == nil {
		s.pinned[index] = pinned
	}
	return s.pinned[index], nil
}

func (s *session) recordQuorum(succeeded locationMask, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.hasFailed = true
	} else if !slices.Contains(s.quorums, succeeded) {
		s.quorums = append(s.quorums, succeeded)
	}
}

// checkBeforeWrite keeps objects out of what has replaced one of several members. The caller checks a sole location.
func (s *session) checkBeforeWrite(ctx context.Context, index int, store *blobstore.Store) error {
	s.mutex.Lock()
	isChecked := s.checked.has(index) || len(s.view.sets) == 0
	s.mutex.Unlock()
	if isChecked {
		return nil
	}
	names, err := store.List(ctx, recordPrefix)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(s.view.ids[index], func(id string) bool { return slices.Contains(names, formatMemberName(s.view.archiveID, id)) }) {
		return errors.New("it has lost the record that makes it a member")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checked |= makeMask(index)
	return nil
}

// listRecords updates the table's view from stages, and returns it with the locations that have answered.
func (s *session) listRecords(ctx context.Context, stages []locationMask) (*view, locationMask, error) {
	table := s.table
	// A location that fails to show the records of an outdated view must not keep the others' from being read.
	var mutex sync.Mutex
	partial := make([]map[string]records, len(table.locations))
	listings, succeeded, err := callLocations(ctx, s, fanOut[map[string]records]{
		stages: stages,
		isQuorum: func(succeeded locationMask) bool {
			mutex.Lock()
			defer mutex.Unlock()
			latest := s.view.applyListings(partial)
			// A location that is rolled back to before the growth names no members. A node must still use a sole one.
			isUnconfirmed := table.options.IsReadOnly && len(latest.sets) == 0 && succeeded.countLocations() < min(len(table.locations), 2)
			return latest.isQuorum(succeeded) && !isUnconfirmed
		},
		call: func(ctx context.Context, index int, store *blobstore.Store) (map[string]records, error) {
			start := table.options.GetTime()
			table.recordShortRequest(index)
			names, err := store.List(ctx, recordPrefix)
			if err != nil {
				return nil, err
			}
			table.recordLatency(index, table.options.GetTime().Sub(start))
			mutex.Lock()
			defer mutex.Unlock()
			partial[index] = parseRecords(names)
			return partial[index], nil
		},
	})
	if succeeded == 0 {
		return s.view, 0, err
	}
	latest := table.applyListings(listings)
	if ctx.Err() == nil && !latest.isQuorum(succeeded) && (err == nil || len(latest.sets) > 0 || latest.foreign.has(0)) {
		err = table.describeMissingQuorum(nil)
	}
	return latest, succeeded, err
}

// verifyResults returns nil if the session's results count, even useErr. isOutdated is true if a new session could succeed.
func (s *session) verifyResults(ctx context.Context, useErr error) (isOutdated bool, _ error) {
	table := s.table
	isSole := len(table.locations) == 1 && len(s.view.sets) == 0
	// An object that was found is authenticated, and a sole location has given the reason of its failure.
	if table.isUnchecked || len(s.quorums) == 0 && (useErr == nil || isSole) || s.hasFailed && isSole && useErr != nil {
		return false, nil //nolint:nilerr // The caller returns useErr.
	}
	latest, succeeded, err := s.listRecords(ctx, table.planStages(table.getAllMask()))
	if err != nil {
		return false, err
	}
	unchanged := s.view.findUnchanged(latest)
	for _, quorum := range s.quorums {
		if !s.view.isQuorum(quorum & succeeded & unchanged) {
			return true, fmt.Errorf("%w: they have changed during the call", ErrNoQuorum)
		}
	}
	return useErr != nil && unchanged != table.getAllMask(), nil
}

// refreshView lists the records in every location, even in a suspect.
func (t *locationTable) refreshView(ctx context.Context) error {
	s := t.beginSession()
	defer s.endSession()
	_, _, err := s.listRecords(ctx, []locationMask{t.getAllMask()})
	return err
}

// UsePinned gives use a Store whose calls all reach the same directories, even if a mount changes meanwhile.
// Their results count only if UsePinned returns the result of use. It may call use again.
func (s *Store) UsePinned(ctx context.Context, use func(*Store) error) error {
	return s.useSession(ctx, func(current *session) error { return use(&Store{s.locationTable, current}) })
}

// MarkUrgent makes the calls of a pinned Store wait at most urgentLagBudget in all for a location that trails a quorum.
// The usual timeout is paid again by each session if a location is slow in all calls, or only in its writes.
func (s *Store) MarkUrgent() { s.session.isUrgent.Store(true) }

// IsSoleEndpoint reports whether nothing shows if the storage behind a pinned Store is replaced.
// A directory stays open, and each of several members is identified after the calls.
func (s *Store) IsSoleEndpoint() bool {
	return s.session == nil || len(s.session.view.sets) == 0 && !s.locations[0].Store.IsDirectory()
}

func (s *Store) useSession(ctx context.Context, use func(*session) error) (err error) {
	if s.session != nil {
		return use(s.session)
	}
	if _, hasView := s.getView(); !hasView && len(s.locations) > 1 {
		if err := s.refreshView(ctx); err != nil {
			return err
		}
	}
	for attemptCount, isOutdated := 0, true; isOutdated && attemptCount < maxSessionAttempts; attemptCount++ {
		current := s.beginSession()
		err = use(current)
		var verifyErr error
		if isOutdated, verifyErr = current.verifyResults(ctx, err); verifyErr != nil {
			err = verifyErr
		}
		current.endSession()
	}
	return err
}
