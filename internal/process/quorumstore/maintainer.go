package quorumstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// ProbePrefix is followed by a node's name. That node overwrites the object to learn whether a location takes writes.
const ProbePrefix = maintenancePrefix + "probes/"

// Content is what a Maintainer must know of the objects.
type Content interface {
	// CopyMissing completes the participants of mirror. progress is its result for an earlier
	// call with the same participants, or empty to compare everything.
	CopyMissing(ctx context.Context, mirror *Mirror, progress []byte) (nextProgress []byte, _ error)
	// CheckCurrent returns nil if the members are the archive of this cluster, and it has no successor.
	CheckCurrent(ctx context.Context) error
	// RefuseForeign returns an error if location, which is no member, has objects of another cluster or of another history.
	RefuseForeign(ctx context.Context, location *blobstore.Store) error
}

// Maintainer probes the locations on every node, and repairs them on one. Repair and RepairAll must not run concurrently.
type Maintainer struct {
	store   *Store
	content Content
	// voter is the node's name in its votes, or empty in a tool.
	voter       string
	copiedCount atomic.Uint64
	// partial is the progress of the last comparison that could not be stored, and partialKey what it is valid for.
	partial    []byte
	partialKey string

	mutex sync.Mutex
	// cursors and refusals are indexed by location, and are those of the last Probe.
	cursors  []cursor
	refusals []error
	// degradedTime is the last time at which a location was no reachable member.
	degradedTime time.Time
}

// NewMaintainer returns the Maintainer of store.
func NewMaintainer(store *Store, content Content, voter string) *Maintainer {
	count := len(store.locations)
	return &Maintainer{
		store: store, content: content, voter: voter, cursors: make([]cursor, count), refusals: make([]error, count),
		degradedTime: store.options.GetTime(),
	}
}

// GetCopiedCount returns how many copies the Maintainer has written.
func (m *Maintainer) GetCopiedCount() uint64 { return m.copiedCount.Load() }

// Probe updates the result of ListStatuses, readmits the locations that have returned, and votes for those that could join.
func (m *Maintainer) Probe(ctx context.Context) error {
	if err := m.store.refreshView(ctx); err != nil {
		return err
	}
	s := m.store.beginSession()
	defer s.endSession()
	reachable, members := m.store.getReachable(), s.view.getMembers()
	refusals := make([]error, len(m.store.locations))
	cursors, succeeded, err := callLocations(ctx, s, fanOut[cursor]{
		stages: []locationMask{reachable & members}, isQuorum: s.view.isQuorum,
		call: func(ctx context.Context, index int, store *blobstore.Store) (cursor, error) {
			m.store.recordShortRequest(index)
			if m.voter != "" && len(s.view.sets) > 0 && m.store.isWriteProbeDue(index) {
				if err := m.store.recordWrite(index, store.Write(ctx, ProbePrefix+m.voter, nil)); err != nil {
					return cursor{}, err
				}
			}
			return readCursor(ctx, store, false)
		},
	})
	for index := range m.store.locations {
		if (reachable &^ members &^ s.view.foreign).has(index) && m.voter != "" {
			refusals[index] = m.voteForLocation(ctx, s, index)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cursors, m.refusals = cursors, refusals; succeeded != m.store.getAllMask() {
		m.degradedTime = m.store.options.GetTime()
	}
	return err
}

// Repair lets the locations join that voters have chosen, or else adds to each reachable member what another has.
func (m *Maintainer) Repair(ctx context.Context, voters Voters) error {
	if err := m.Probe(ctx); err != nil {
		return err
	}
	hasChanged, changeErr := m.changeMembers(ctx, voters)
	if hasChanged {
		return m.Probe(ctx)
	}
	return errors.Join(changeErr, m.compareMembers(ctx, false, nil), m.Probe(ctx))
}

// RepairAll authenticates every copy in every member, and replaces each that is missing or unreadable.
func (m *Maintainer) RepairAll(ctx context.Context) error {
	if err := m.store.RequireAllMembers(ctx); err != nil {
		return err
	} else if len(m.store.locations) == 1 {
		return errors.New("the archive has 1 location, expected several to repair one from")
	}
	if err := m.store.requireCurrentKeys(ctx); err != nil {
		return err
	}
	return m.compareMembers(ctx, true, nil)
}

// RequireNoJoin returns an error if the nodes have begun to copy the archive to a location that is no member yet.
// It follows RequireAllMembers, which lists the records.
func (s *Store) RequireNoJoin(ctx context.Context) error {
	current := s.beginSession()
	defer current.endSession()
	if len(current.view.sets) == 0 {
		return nil
	} else if len(s.locations) == 1 {
		return fmt.Errorf("the archive is growing to %d locations, of which 1 is given; expected all of them once they have joined "+
			"or, if no node's config has others any more, delete its directory %s", config.ReplicatedLocationCount, recordPrefix)
	}
	name := current.view.getJoinRecordName()
	listings, err := callEach(ctx, current, s.getAllMask(), func(ctx context.Context, _ int, store *blobstore.Store) ([]string, error) {
		return store.List(ctx, name)
	})
	if len(mergeListings(listings)) > 0 {
		return fmt.Errorf("the nodes have begun to replace a location; expected the new config once that has joined "+
			"or, if no node's config has it any more, delete the object %s from each location", name)
	}
	return err
}

// RequireAllMembers returns an error unless the configured locations are exactly the members, and all answer.
func (s *Store) RequireAllMembers(ctx context.Context) error {
	if err := s.refreshView(ctx); err != nil {
		return err
	}
	if descriptions := s.DescribeUnusedLocations(); len(descriptions) > 0 {
		return fmt.Errorf("expected every location of the archive: %s", strings.Join(descriptions, "; "))
	}
	return nil
}

func (v *view) hasAllMembers(locations locationMask) bool {
	return !slices.ContainsFunc(v.sets, func(set memberSet) bool { return v.countMembers(locations, set) < len(set.listIDs()) })
}

func (t *locationTable) getReachable() (reachable locationMask) {
	for index := range t.locations {
		if t.getHealth(index).failure == nil {
			reachable |= makeMask(index)
		}
	}
	return reachable
}

// compareMembers runs one comparison of the reachable members. The cursor advances only if those are all.
// knownProgress, if not nil, replaces that of the cursor.
func (m *Maintainer) compareMembers(ctx context.Context, verifiesCopies bool, knownProgress []byte) error {
	s := m.store.beginSession()
	defer s.endSession()
	participants := m.store.getReachable() & s.view.getMembers()
	if verifiesCopies {
		participants = m.store.getAllMask()
	} else if participants.countLocations() < 2 {
		return nil
	}
	next := cursor{ID: m.store.options.GenerateID(), StartTime: m.store.options.GetTime()}
	cursors, key, err := readCursors(ctx, s, participants)
	if err != nil {
		return err
	}
	common := findCommonCursor(cursors, participants)
	progress := common.progress
	if verifiesCopies || knownProgress != nil {
		progress = knownProgress
	} else if key == m.partialKey {
		progress = m.partial
	}
	mirror := &Mirror{session: s, participants: participants, verifiesCopies: verifiesCopies}
	if next.progress, err = m.copyMissing(ctx, mirror, progress); err != nil {
		return err
	}
	m.partial, m.partialKey = next.progress, key
	// A rollback during the comparison changes the key. A concurrent comparison does too, and has written its own cursor.
	if _, laterKey, err := readCursors(ctx, s, participants); err != nil || laterKey != key || !s.view.hasAllMembers(participants) {
		return err
	}
	newest, outdated := findNewestCursor(cursors, participants), mirror.outdated
	for index, stored := range cursors {
		if stored.hasUnknownKey && !verifiesCopies && newest.ID != "" {
			outdated |= makeMask(index)
		}
	}
	if outdated != 0 {
		return m.reportOutdated(ctx, s, cursors, outdated, next)
	}
	next.PreviousID = common.ID
	return next.writeToEach(ctx, s, participants)
}

// reportOutdated gives only the other members a cursor, unless theirs differs already. Every node then sees a rollback.
func (m *Maintainer) reportOutdated(ctx context.Context, s *session, cursors []cursor, outdated locationMask, next cursor) (err error) {
	others := s.view.getMembers() &^ outdated
	newest, needsCursor := findNewestCursor(cursors, s.view.getMembers()), false
	for index, stored := range cursors {
		needsCursor = needsCursor || outdated.has(index) && stored.isCurrentBeside(newest) || others.has(index) && !stored.isCurrentBeside(newest)
		if outdated.has(index) {
			err = fmt.Errorf("%s has objects under a key that the key file lacks; if it was rolled back "+
				"to before a rotation, run 'quorate archive repair'", m.store.locations[index].URL)
		}
	}
	if !needsCursor {
		return err
	}
	return errors.Join(err, next.writeToEach(ctx, s, others))
}

// readCursors also returns a key that identifies the participants and their cursors.
func readCursors(ctx context.Context, s *session, participants locationMask) (_ []cursor, key string, _ error) {
	cursors, err := callEach(ctx, s, participants, func(ctx context.Context, _ int, store *blobstore.Store) (cursor, error) {
		return readCursor(ctx, store, true)
	})
	for index, stored := range cursors {
		if participants.has(index) {
			key += fmt.Sprintf("%d:%s:%s ", index, strings.Join(s.view.ids[index], "."), stored.ID)
		}
	}
	return cursors, key, err
}

// copyMissing fails unless the participants have kept their IDs, and the active sets are still those of the session.
func (m *Maintainer) copyMissing(ctx context.Context, mirror *Mirror, progress []byte) (nextProgress []byte, _ error) {
	s := mirror.session
	err := s.writeSets(ctx, mirror.participants, s.view.sets)
	if err == nil {
		nextProgress, err = m.content.CopyMissing(ctx, mirror, progress)
	}
	if err == nil && mirror.skipErr == nil {
		err = mirror.copyRetiredKeys(ctx)
	}
	m.copiedCount.Add(mirror.copiedCount.Load())
	if err == nil {
		err = s.requireUnchanged(ctx, mirror.participants, s.view.sets)
	}
	return nextProgress, cmp.Or(err, mirror.skipErr)
}
