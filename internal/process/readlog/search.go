package readlog

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/readlog/readlogpb"
)

const (
	// No record is further than maxObjectSpan from the time in its object's name.
	maxObjectSpan = maxFileSpan + maxBatchSpan
	// parallelObjectCount objects are read at once.
	parallelObjectCount = 16
)

// Entry is a record, as "quorate audit reads --json" prints it.
type Entry struct {
	Time    time.Time `json:"time"`
	Node    string    `json:"node"`
	Kind    string    `json:"kind"`
	Caller  Caller    `json:"caller,omitzero"`
	Module  string    `json:"module,omitempty"`
	Handler string    `json:"handler,omitempty"`
	// Entities has no repetition.
	Entities []string `json:"entities"`
	RowCount uint64   `json:"row_count"`
	Detail   string   `json:"detail,omitempty"`
}

// Caller is who has made a read.
type Caller struct {
	Subject string   `json:"subject"`
	Tenant  string   `json:"tenant,omitempty"`
	Roles   []string `json:"roles"`
	TokenID string   `json:"token_id,omitempty"`
	Address string   `json:"address,omitempty"`
}

// Filter selects the records that have each field that is set. A gap matches any Entity and Caller, since it may hide such a record.
type Filter struct {
	// Entity is "type:id", or the ID of an entity of any type.
	Entity string
	// Caller is a subject, a tenant or the ID of a token.
	Caller string
	// Until is exclusive.
	Since, Until time.Time
}

// MatchesEntity reports whether f selects entity.
func (f *Filter) MatchesEntity(entity string) bool {
	_, entityID, _ := strings.Cut(entity, ":")
	return f.Entity == "" || entity == f.Entity || entityID == f.Entity
}

func (f *Filter) matchesRecord(shared *Entry, record *readlogpb.Record, recordTime time.Time) bool {
	if recordTime.Before(f.Since) || !f.Until.IsZero() && !recordTime.Before(f.Until) {
		return false
	}
	return shared.Kind == KindGap || (f.Entity == "" || slices.ContainsFunc(record.Entities, f.MatchesEntity)) &&
		(f.Caller == "" || f.Caller == shared.Caller.Subject || f.Caller == shared.Caller.Tenant || f.Caller == shared.Caller.TokenID)
}

// mayCover reports whether the directory of a day or a minute can have a selected record.
func (f *Filter) mayCover(directory string) bool {
	first := ledger.GetReadsDirectory(f.Since.Add(-maxObjectSpan))[:len(directory)]
	last := ledger.GetReadsDirectory(f.Until.Add(maxObjectSpan))[:len(directory)]
	return (f.Since.IsZero() || directory >= first) && (f.Until.IsZero() || directory <= last)
}

// search merges the objects of all nodes. Their names are in order of their first records.
type search struct {
	Filter
	store *quorumstore.Store
	visit func(*Entry) error
	// unread has the objects that wait for their turn, and pending the sorted entries that those may precede.
	unread  []objectName
	pending []*Entry
	// unreadableCount objects were skipped, the first because of unreadableErr.
	unreadableCount int
	unreadableErr   error
}

// Search calls visit with the selected records of an archive, in order of time unless a node's clock was set back.
// It passes over an object that no location can decrypt, and fails at the end.
func Search(ctx context.Context, store *quorumstore.Store, filter Filter, visit func(*Entry) error) error {
	s := &search{Filter: filter, store: store, visit: visit}
	err := s.visitDirectory(ctx, ledger.ReadsPrefix)
	if err == nil {
		err = s.readObjects(ctx)
	}
	if err = cmp.Or(err, s.visitPending(len(s.pending))); err == nil && s.unreadableCount > 0 {
		return fmt.Errorf("the result lacks the records of %d unreadable objects; the first: %w", s.unreadableCount, s.unreadableErr)
	}
	return err
}

func (s *search) visitDirectory(ctx context.Context, prefix string) error {
	names, err := s.store.ListDirectories(ctx, prefix)
	names = slices.DeleteFunc(names, func(name string) bool { return !ledger.IsArchiveName(name) })
	for index := 0; index < len(names) && err == nil; index++ {
		name, isObject := parseObjectName(path.Base(names[index]))
		switch {
		case !isObject && s.mayCover(names[index]):
			err = s.visitDirectory(ctx, names[index])
		case !isObject:
		case index+1 < len(names) && strings.HasPrefix(path.Base(names[index+1]), name.formatFileName()): // That one has more of the same file.
		default:
			if s.unread = append(s.unread, name); len(s.unread) == parallelObjectCount {
				err = s.readObjects(ctx)
			}
		}
	}
	return err
}

// readObjects decodes one object at a time, since its entries are many times its size.
func (s *search) readObjects(ctx context.Context) error {
	names := s.unread
	s.unread = nil
	objects, failures := make([]*quorumstore.Object, len(names)), make([]error, len(names))
	err := s.store.RunTasks(ctx, len(names), len(names), func(_ context.Context, index int) error {
		objects[index], failures[index] = s.store.LoadObject(ctx, names[index].formatPath())
		return nil
	})
	for index := 0; index < len(names) && err == nil; index++ {
		firstTime := time.UnixMicro(names[index].firstMicros)
		earlierCount, _ := slices.BinarySearchFunc(s.pending, firstTime, func(entry *Entry, limit time.Time) int { return entry.Time.Compare(limit) })
		if err := s.visitPending(earlierCount); err != nil {
			return err
		}
		if err = failures[index]; err == nil {
			err = s.addObject(ctx, names[index], objects[index])
		}
		if blobstore.IsUndecryptable(err) || errors.Is(err, blobstore.ErrColdStorage) {
			s.unreadableCount, s.unreadableErr, err = s.unreadableCount+1, cmp.Or(s.unreadableErr, err), nil
		}
	}
	return err
}

func (s *search) visitPending(entryCount int) error {
	for ; entryCount > 0; entryCount-- {
		entry := s.pending[0]
		s.pending[0], s.pending = nil, s.pending[1:]
		if err := s.visit(entry); err != nil {
			s.pending = nil
			return err
		}
	}
	return nil
}

func (s *search) addObject(ctx context.Context, name objectName, object *quorumstore.Object) error {
	defer func() { slices.SortStableFunc(s.pending, func(a, b *Entry) int { return a.Time.Compare(b.Time) }) }()
	for index := range object.CountBlocks() {
		block, err := object.ReadBlock(ctx, index)
		if err != nil {
			return err
		}
		if err := s.addBatch(name, block); err != nil {
			return fmt.Errorf("decode %s: %w", name.formatPath(), err)
		}
	}
	return nil
}

func (s *search) addBatch(name objectName, block []byte) error {
	decoded := &readlogpb.Batch{}
	if err := decoded.UnmarshalVTUnsafe(block); err != nil {
		return err
	}
	var shared Entry
	var unixMicros int64
	for _, record := range decoded.Records {
		if unixMicros += record.DeltaMicros; len(record.Source) > 0 {
			source := &readlogpb.Source{}
			if err := source.UnmarshalVT(record.Source); err != nil {
				return err
			}
			shared = Entry{Node: name.nodeID.String(), Kind: source.Kind, Caller: convertCaller(source), Module: source.Module, Handler: source.Handler}
		}
		if recordTime := time.UnixMicro(unixMicros).UTC(); s.matchesRecord(&shared, record, recordTime) {
			entry := shared
			entry.Time, entry.RowCount, entry.Detail = recordTime, record.RowCount, record.Detail
			entry.Entities = slices.Compact(append([]string{}, slices.Sorted(slices.Values(record.Entities))...))
			s.pending = append(s.pending, &entry)
		}
	}
	return nil
}

func convertCaller(source *readlogpb.Source) Caller {
	encoded := wire.Caller(source.Caller)
	caller := Caller{Subject: string(encoded.GetSubject()), Tenant: string(encoded.GetTenant()), TokenID: hex.EncodeToString(source.TokenId), Address: source.Address}
	for role := range encoded.ListRoles() {
		caller.Roles = append(caller.Roles, string(role))
	}
	return caller
}
