package quorumstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// maxParallelTaskCount bounds one RunTasks. Each task holds the copies of one object.
const maxParallelTaskCount = 8

// Mirror compares some locations, and adds to each what another has. It fails if any of them fails.
type Mirror struct {
	session      *session
	participants locationMask
	// verifiesCopies makes it authenticate every copy, and replace those that are unreadable.
	verifiesCopies bool
	// seeded are the participants whose objects another program may have written.
	seeded locationMask
	// outdated are the participants that may have objects under a retired key.
	outdated                   locationMask
	copiedCount, readByteCount atomic.Uint64

	mutex sync.Mutex
	// skipErr is that of the first object that could not be copied, although every location answered.
	skipErr error
}

// Entry is a name in a directory of the participants.
type Entry struct {
	Name string
	// IsEverywhere is true if each participant had it.
	IsEverywhere bool
}

// Directory says what CopyDirectory does with the objects directly under Prefix.
type Directory struct {
	Prefix string
	// IsOwned is false for the objects and directories of other programs. It gets the names in order, each after the copy of the last.
	IsOwned func(name string) bool
	// GetVersion is set for objects that are replaced. The copy whose first block has the greatest version is the source.
	GetVersion func(firstBlock []byte) uint64
	// HasUnreadContent is set if only the objects' names count. A rekey leaves such objects under their keys.
	HasUnreadContent bool
	// ListReplaced, if set, returns the names that need no copy. It is called after the listing, and only if one may.
	ListReplaced func() (map[string]bool, error)
}

// RunTasks is Store.RunTasks for tasks that copy objects.
func (m *Mirror) RunTasks(ctx context.Context, taskCount int, task func(ctx context.Context, index int) error) error {
	return m.session.table.RunTasks(ctx, taskCount, maxParallelTaskCount, task)
}

// RunTasks calls task with each index below taskCount until one fails, maxCount at once unless the Store is synchronous.
func (t *locationTable) RunTasks(ctx context.Context, taskCount, maxCount int, task func(ctx context.Context, index int) error) (err error) {
	if t.isSynchronous {
		for index := 0; index < taskCount && err == nil; index++ {
			err = task(ctx, index)
		}
		return err
	}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(maxCount)
	for index := 0; index < taskCount && taskContext.Err() == nil; index++ {
		tasks.Go(func() error { return task(taskContext, index) })
	}
	return cmp.Or(tasks.Wait(), ctx.Err())
}

// callEach requires an answer of each of locations.
func callEach[T any](ctx context.Context, s *session, locations locationMask, call callFunc[T]) ([]T, error) {
	if locations == 0 {
		return make([]T, len(s.table.locations)), nil
	}
	failures := make([]error, len(s.table.locations))
	values, _, err := callLocations(ctx, s, fanOut[T]{
		stages: []locationMask{locations}, isQuorum: func(succeeded locationMask) bool { return succeeded == locations },
		call: func(ctx context.Context, index int, store *blobstore.Store) (T, error) {
			value, err := call(ctx, index, store)
			failures[index] = err
			return value, err
		},
	})
	if err == nil || ctx.Err() != nil {
		return values, err
	}
	for index, location := range s.table.locations {
		if failure := cmp.Or(failures[index], s.table.getHealth(index).failure); failure != nil && locations.has(index) {
			return nil, fmt.Errorf("%s: %w", location.URL, failure)
		}
	}
	return nil, err
}

// CopyDirectory completes the objects directly under directory.Prefix, and returns them and the subdirectories.
func (m *Mirror) CopyDirectory(ctx context.Context, directory Directory) (entries []Entry, _ error) {
	listings, err := callEach(ctx, m.session, m.participants, func(ctx context.Context, _ int, store *blobstore.Store) ([]string, error) {
		return store.ListDirectories(ctx, directory.Prefix)
	})
	if err != nil {
		return nil, err
	}
	var isReplaced map[string]bool
	for _, name := range mergeListings(listings) {
		if !directory.IsOwned(name) {
			continue
		}
		holders := findHolders(listings, name)
		isDirectory := strings.HasSuffix(name, "/")
		if !isDirectory && !directory.HasUnreadContent {
			if holders, err = m.omitUnusableSeeds(ctx, name, holders); err != nil {
				return nil, err
			}
		}
		entries = append(entries, Entry{name, holders == m.participants})
		if isDirectory || holders == m.participants && !m.verifiesCopies {
			continue
		}
		if directory.ListReplaced != nil && isReplaced == nil {
			if isReplaced, err = directory.ListReplaced(); err != nil {
				return nil, err
			}
		}
		if !isReplaced[name] {
			if err := m.copyObject(ctx, name, holders, directory); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

// omitUnusableSeeds returns holders without the seeded ones whose copy is truncated or under an unknown key, if a member has one too.
// It reads no block, because a join that begins again would otherwise read all that it has copied.
func (m *Mirror) omitUnusableSeeds(ctx context.Context, name string, holders locationMask) (locationMask, error) {
	if holders&^m.seeded == 0 {
		return holders, nil
	}
	areUnusable, err := callEach(ctx, m.session, holders&m.seeded, func(ctx context.Context, _ int, store *blobstore.Store) (bool, error) {
		object, err := store.OpenObject(ctx, name)
		if err == nil {
			err = object.CheckLength(ctx)
		}
		if err != nil && !isAnswer(err) {
			return false, err
		}
		return blobstore.IsUndecryptable(err), nil
	})
	for index, isUnusable := range areUnusable {
		if isUnusable {
			holders &^= makeMask(index)
		}
	}
	return holders, err
}

// storedCopy is what one location has of an object. version is set only if err is nil.
type storedCopy struct {
	content []byte
	version uint64
	err     error
}

func (c storedCopy) isValid() bool { return c.err == nil && c.content != nil }

func readStoredCopy(ctx context.Context, store *blobstore.Store, name string, getVersion func([]byte) uint64) (stored storedCopy, _ error) {
	var object *blobstore.Object
	stored.content, object, stored.err = store.ReadVerified(ctx, name)
	if stored.err == nil && getVersion != nil {
		var block []byte
		block, stored.err = object.ReadBlock(ctx, 0)
		stored.version = getVersion(block)
	}
	if stored.err != nil && !isAnswer(stored.err) {
		return stored, stored.err
	}
	return stored, nil
}

// ReadMaxVersion returns the greatest version among the valid copies of an object, or 0.
func (m *Mirror) ReadMaxVersion(ctx context.Context, name string, getVersion func([]byte) uint64) (version uint64, _ error) {
	copies, err := m.readStoredCopies(ctx, name, m.participants, getVersion)
	for _, stored := range copies {
		version = max(version, stored.version)
	}
	return version, err
}

func (m *Mirror) readStoredCopies(ctx context.Context, name string, holders locationMask, getVersion func([]byte) uint64) ([]storedCopy, error) {
	return callEach(ctx, m.session, holders, func(ctx context.Context, _ int, store *blobstore.Store) (storedCopy, error) {
		stored, err := readStoredCopy(ctx, store, name, getVersion)
		m.readByteCount.Add(uint64(len(stored.content)))
		return stored, err
	})
}

// copyObject writes only an authenticated copy, and replaces none that another key file could read.
func (m *Mirror) copyObject(ctx context.Context, name string, holders locationMask, directory Directory) error {
	sources := holders
	if !m.verifiesCopies && directory.GetVersion == nil {
		sources = m.session.table.findFastest(holders)
	}
	copies, err := m.readStoredCopies(ctx, name, sources, directory.GetVersion)
	if err == nil && sources != holders && !slices.ContainsFunc(copies, storedCopy.isValid) {
		copies, err = m.readStoredCopies(ctx, name, holders, directory.GetVersion)
	}
	if err != nil {
		return err
	}
	source, targets := chooseSource(copies), m.participants&^holders
	switch {
	case directory.HasUnreadContent && blobstore.IsUndecryptable(source.err):
		source.content, err = m.session.table.locations[0].Store.Encode(name, nil)
	case source.err != nil:
		if targets != 0 || blobstore.IsUndecryptable(source.err) {
			m.recordSkip(fmt.Errorf("no location has a readable copy; supply its key or an intact copy, or else move it out of the archive: %w", source.err))
		}
		return nil
	case m.verifiesCopies && !directory.HasUnreadContent:
		targets |= m.findReplaceable(ctx, copies)
	}
	if err == nil {
		_, err = callEach(ctx, m.session, targets, func(ctx context.Context, _ int, store *blobstore.Store) (struct{}, error) {
			return struct{}{}, store.WriteEncoded(ctx, name, source.content)
		})
	}
	if err == nil {
		m.copiedCount.Add(uint64(targets.countLocations()))
	}
	return err
}

func (m *Mirror) recordSkip(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.skipErr = cmp.Or(m.skipErr, err)
}

// findReplaceable returns the locations whose copy is damaged, or under a retired key.
func (m *Mirror) findReplaceable(ctx context.Context, copies []storedCopy) (replaceable locationMask) {
	for index, stored := range copies {
		if !blobstore.IsUndecryptable(stored.err) {
			continue
		}
		if err := m.session.checkReplaceable(ctx, m.participants, stored); err != nil {
			m.recordSkip(fmt.Errorf("%s: %w", m.session.table.locations[index].URL, err))
		} else {
			replaceable |= makeMask(index)
		}
	}
	return replaceable
}

// chooseSource returns the valid copy with the greatest version, or else an undecryptable one, or else any with an error.
func chooseSource(copies []storedCopy) (source storedCopy) {
	for _, stored := range copies {
		if stored.isValid() && (!source.isValid() || stored.version > source.version) ||
			stored.err != nil && !source.isValid() && !blobstore.IsUndecryptable(source.err) {
			source = stored
		}
	}
	return source
}
