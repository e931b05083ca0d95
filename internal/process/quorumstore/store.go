// Package quorumstore keeps the objects of an archive in one location, or in a majority of three.
//
// One location may be unreachable, slow, empty or rolled back. A write therefore needs a majority. A listing, and the
// absence of an object, need the answer of every location that gives one in time: a majority alone could consist of one
// location that missed the write and one that has lost it. A location that gives no answer is the one tolerated fault.
//
// The locations themselves record which of them are members (membership.go), and no result counts until those records
// have been read after it (session.go). A config file only says where to look. See journal/archive-locations.md.
package quorumstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

var (
	// ErrNoQuorum means that too few members of the archive have answered.
	ErrNoQuorum = errors.New("fewer than a majority of the archive's locations are usable")
	// ErrForeign means that a location belongs to a cluster that is neither this one nor related to it by restores.
	ErrForeign = errors.New("the location is the archive of another cluster")
)

// Location is a configured location. URL only names it in errors and in its status.
type Location struct {
	URL   string
	Store *blobstore.Store
}

// Options configure a Store.
type Options struct {
	// ClusterID is that of the archive's cluster or of a restored successor.
	// If it is empty, the archive is the one whose records most locations have.
	ClusterID string
	// IsReadOnly is for a command: List completes no partial write (partial_names.go). Write still writes.
	IsReadOnly bool
	// GetTime and GenerateID replace the wall clock and random lowercase alphanumeric strings.
	GetTime    func() time.Time
	GenerateID func() string
}

// Store is safe for concurrent use. Its methods are those of blobstore.Store.
type Store struct {
	*locationTable
	// session is nil unless the Store is an argument of UsePinned's use.
	session *session
}

// New returns a Store that owns locations. Until the archive records its members, the first location is the only one.
func New(locations []Location, options Options) *Store {
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	if options.GenerateID == nil {
		options.GenerateID = func() string { return strings.ToLower(rand.Text()[:10]) }
	}
	return &Store{locationTable: newLocationTable(locations, options)}
}

// NewUnchecked returns a read-only Store of what one location holds, whether or not that is a whole archive.
func NewUnchecked(location *blobstore.Store) *Store {
	store := New([]Location{{Store: location}}, Options{IsReadOnly: true})
	store.isUnchecked = true
	return store
}

// Open is blobstore.Open for each location. All must have the same key file.
func Open(ctx context.Context, configurations []config.BlobStore, options Options) (*Store, error) {
	if err := config.ValidateLocations(configurations); err != nil {
		return nil, err
	}
	var locations []Location
	for _, configuration := range configurations {
		store, err := blobstore.Open(ctx, configuration)
		if err != nil {
			return nil, errors.Join(err, New(locations, options).Close())
		}
		locations = append(locations, Location{configuration.URL, store})
	}
	return New(locations, options), nil
}

// Close releases the clients.
func (s *Store) Close() (err error) {
	for _, location := range s.locations {
		err = errors.Join(err, location.Store.Close())
	}
	return err
}

// IsSynchronous reports whether the locations permit no goroutine and no timer, as in the simulator.
func (s *Store) IsSynchronous() bool { return s.isSynchronous }

// GetLocations returns the configured locations.
func (s *Store) GetLocations() []Location { return s.locations }

// Create makes the directories of a new archive. Only the first must succeed.
func (s *Store) Create(ctx context.Context) error {
	isCreated := func(succeeded locationMask) bool { return succeeded.has(0) }
	_, _, err := callLocations(ctx, s.beginSession(), fanOut[struct{}]{
		stages: []locationMask{s.getAllMask()}, isQuorum: isCreated, isUnpinned: true,
		call: func(ctx context.Context, _ int, store *blobstore.Store) (struct{}, error) {
			return struct{}{}, store.Create(ctx)
		},
	})
	// The archive may have members by now, and the first location be the lost one.
	if err != nil && len(s.locations) > 1 && s.refreshView(ctx) == nil {
		return nil
	}
	return err
}

// Write returns once a majority has the object, and every other location has it or has timed out.
func (s *Store) Write(ctx context.Context, name string, blocks ...[]byte) error {
	content, err := s.locations[0].Store.Encode(name, blocks...)
	if err != nil {
		return err
	}
	return s.useSession(ctx, func(current *session) error { return current.writeEncoded(ctx, name, content, 0) })
}

// List returns the union of the locations' names. Unless the Store is read-only, it first copies each object that only
// a minority has: the caller may act on it, and its writer may have failed.
func (s *Store) List(ctx context.Context, prefix string) ([]string, error) {
	return s.listNames(ctx, listingKey{prefix, true}, (*blobstore.Store).List)
}

// ListDirectories returns the union of the locations' names. It copies nothing, so a name that no completed write has
// created may be absent from a later result. In a read-only Store, that later call returns a VanishedError, as does one of List.
func (s *Store) ListDirectories(ctx context.Context, prefix string) ([]string, error) {
	return s.listNames(ctx, listingKey{prefix, false}, (*blobstore.Store).ListDirectories)
}

// ListWithoutQuorum is List of the members that answer, however few. The absence of a name proves nothing.
func (s *Store) ListWithoutQuorum(ctx context.Context, prefix string) []string {
	current := s.beginSession()
	defer current.endSession()
	listings, _, _ := callLocations(ctx, current, fanOut[[]string]{
		stages: []locationMask{current.view.getMembers()}, isQuorum: func(succeeded locationMask) bool { return succeeded != 0 },
		call: func(ctx context.Context, _ int, store *blobstore.Store) ([]string, error) {
			return store.List(ctx, prefix)
		},
	})
	return mergeListings(listings)
}

type listFunc func(*blobstore.Store, context.Context, string) ([]string, error)

func (s *Store) listNames(ctx context.Context, key listingKey, list listFunc) ([]string, error) {
	var names, minorityNames []string
	expectedNames := s.partialNames.getNames(key)
	err := s.useSession(ctx, func(current *session) error {
		listings, _, err := callMembers(ctx, current, func(ctx context.Context, _ int, store *blobstore.Store) ([]string, error) {
			return list(store, ctx, key.prefix)
		})
		names, minorityNames = mergeListings(listings), nil
		for index := 0; index < len(names) && err == nil && (s.options.IsReadOnly || key.isRecursive); index++ {
			switch holders := findHolders(listings, names[index]); {
			case current.view.isQuorum(holders):
			case s.options.IsReadOnly:
				minorityNames = append(minorityNames, names[index])
			default:
				err = current.completeWrite(ctx, names[index], holders)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.partialNames.addNames(key, minorityNames)
	return names, requireListed(names, expectedNames)
}

// writeEncoded writes to every member but holders, which have the object.
func (s *session) writeEncoded(ctx context.Context, name string, content []byte, holders locationMask) error {
	_, _, err := callMembers(ctx, s, func(ctx context.Context, index int, store *blobstore.Store) (_ struct{}, err error) {
		if holders.has(index) {
			return struct{}{}, nil
		}
		if err = s.checkBeforeWrite(ctx, index, store); err == nil {
			err = s.table.recordWrite(index, store.WriteEncoded(ctx, name, content))
		}
		return struct{}{}, err
	})
	return err
}

// completeWrite copies an object whose existence the caller may act on. It must succeed even if the key is gone, so
// the bytes on which two reads agree suffice.
func (s *session) completeWrite(ctx context.Context, name string, holders locationMask) error {
	copies, _, err := callLocations(ctx, s, fanOut[storedCopy]{
		stages: []locationMask{holders}, isQuorum: func(succeeded locationMask) bool { return succeeded != 0 },
		call: func(ctx context.Context, _ int, store *blobstore.Store) (storedCopy, error) {
			stored, _ := readStoredCopy(ctx, store, name, nil) // stored.err has the error too.
			if errors.Is(stored.err, blobstore.ErrNotFound) {
				return stored, fmt.Errorf("%s was listed, and has disappeared", name)
			} else if blobstore.IsUndecryptable(stored.err) {
				return stored, nil
			}
			return stored, stored.err
		},
	})
	if err != nil {
		return err
	}
	return s.writeEncoded(ctx, name, chooseSource(copies).content, holders)
}

func mergeListings(listings [][]string) []string {
	if len(listings) == 1 {
		return listings[0]
	}
	names := slices.Concat(listings...)
	slices.SortFunc(names, cmp.Compare)
	return slices.Compact(names)
}

func findHolders(listings [][]string, name string) (holders locationMask) {
	for index, names := range listings {
		if _, found := slices.BinarySearch(names, name); found {
			holders |= makeMask(index)
		}
	}
	return holders
}
