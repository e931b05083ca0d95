package readlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/readlog/readlogpb"
)

type testArchive struct {
	t        testing.TB
	location *blobstore.Store
	store    *quorumstore.Store
	// mutex serializes the calls of store, whose location is synchronous.
	mutex sync.Mutex
	// A write fails while isDown, and waits while stall is locked.
	isDown atomic.Bool
	stall  sync.RWMutex
}

func newTestArchive(t testing.TB) *testArchive {
	location := blobstore.NewWithBackend(faultstore.New(), faultstore.GetKeys)
	return &testArchive{t: t, location: location, store: quorumstore.New([]quorumstore.Location{{Store: location}}, quorumstore.Options{})}
}

func (a *testArchive) openLog(config Config) *Log {
	if config.Directory == "" {
		config.Directory = a.t.TempDir()
	}
	config.Logger = slog.New(slog.DiscardHandler)
	config.WriteObject = func(ctx context.Context, name string, blocks ...[]byte) error {
		a.stall.RLock()
		defer a.stall.RUnlock()
		if a.isDown.Load() {
			return errors.New("the archive is down")
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.store.Write(ctx, name, blocks...)
	}
	log, err := Open(config)
	require.NoError(a.t, err)
	a.t.Cleanup(log.Close)
	return log
}

func (a *testArchive) search(filter Filter) (entries []*Entry, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err = Search(a.t.Context(), a.store, filter, func(entry *Entry) error {
		entries = append(entries, entry)
		return nil
	})
	return entries, err
}

// listDetails returns those of the selected reads, and the kind and the count of a gap.
func (a *testArchive) listDetails(filter Filter) (details []string) {
	entries, err := a.search(filter)
	require.NoError(a.t, err)
	for _, entry := range entries {
		if entry.Kind == KindGap {
			entry.Detail = fmt.Sprint("gap of ", entry.RowCount)
		}
		details = append(details, entry.Detail)
	}
	return details
}

func newRead(subject, detail string, entities ...string) *Read {
	return &Read{
		Source:   readlogpb.Source{Kind: KindQuery, TokenId: []byte{0xab}, Caller: wire.NewCaller(subject, "clinic", []string{"read"}), Address: "::1", Module: "claims", Handler: "get_claim"},
		RowCount: 1, Entities: entities, Detail: detail,
	}
}

// recordAt gives a read its time.
func recordAt(log *Log, recordTime time.Time, read *Read) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.appendRecord(read, recordTime.UnixMicro())
}

func TestSearchMergesNodesInOrderAndFilters(t *testing.T) {
	archive, midnight := newTestArchive(t), time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	logs := []*Log{archive.openLog(Config{NodeID: 1}), archive.openLog(Config{NodeID: group.NodeID(300)})}
	var expected []string
	for number := range 400 {
		detail := fmt.Sprint(number)
		read := newRead(fmt.Sprint("caller", number%3), detail, "member:M"+detail, "provider:P", "member:M"+detail)
		recordAt(logs[number%2], midnight.Add(time.Duration(number-200)*3*time.Second), read)
		expected = append(expected, detail)
	}
	for _, log := range logs {
		require.NoError(t, log.Flush(t.Context()))
		require.Zero(t, log.GetStatistics().BacklogBytes)
	}
	require.Equal(t, expected, archive.listDetails(Filter{}))
	require.Equal(t, expected, archive.listDetails(Filter{Entity: "provider:P", Caller: "ab"}))
	require.Equal(t, expected[199:215], archive.listDetails(Filter{Since: midnight.Add(-3 * time.Second), Until: midnight.Add(45 * time.Second)}))
	require.Equal(t, []string{"1", "4"}, archive.listDetails(Filter{Caller: "caller1", Until: midnight.Add(-580 * time.Second)}))
	require.Empty(t, archive.listDetails(Filter{Entity: "member:P"}))
	entries, err := archive.search(Filter{Entity: "M201"})
	require.NoError(t, err)
	require.Equal(t, []*Entry{{
		Time: midnight.Add(3 * time.Second), Node: "n300", Kind: KindQuery, Module: "claims", Handler: "get_claim", RowCount: 1, Detail: "201",
		Caller:   Caller{Subject: "caller0", Tenant: "clinic", Roles: []string{"read"}, TokenID: "ab", Address: "::1"},
		Entities: []string{"member:M201", "provider:P"},
	}}, entries)

	names, err := archive.location.List(t.Context(), ledger.ReadsPrefix)
	require.NoError(t, err)
	require.NoError(t, archive.location.WriteEncoded(t.Context(), names[0], []byte("damaged")))
	entries, err = archive.search(Filter{})
	require.ErrorContains(t, err, "lacks the records of 1 unreadable objects")
	require.Equal(t, "399", entries[len(entries)-1].Detail)
}

func copyDirectory(t *testing.T, source string) string {
	target := t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

func TestOldOrCutSpoolAddsNoRecordAndHidesNone(t *testing.T) {
	archive, directory := newTestArchive(t), t.TempDir()
	log := archive.openLog(Config{Directory: directory})
	log.stop()
	log.uploading <- struct{}{} // As after a crash, this log archives nothing.
	t.Cleanup(func() { <-log.uploading })
	var copies []string
	for _, detail := range []string{"first", "second"} {
		log.Record(newRead("a", detail), nil)
		require.NoError(t, log.storeBatches(t.Context()))
		copies = append(copies, copyDirectory(t, directory))
	}
	cutDirectory := copyDirectory(t, directory)
	paths, _ := filepath.Glob(filepath.Join(cutDirectory, "*"))
	require.NoError(t, os.Truncate(paths[0], log.spool.byteCount.Load()-1))

	archive.openLog(Config{Directory: cutDirectory}).Close()
	require.Equal(t, []string{"first", "gap of 0"}, archive.listDetails(Filter{}))
	for _, copied := range []string{copies[1], copies[0], directory} {
		archive.openLog(Config{Directory: copied}).Close()
		require.Equal(t, []string{"first", "second"}, archive.listDetails(Filter{}))
	}
}

func TestOutageBoundsMemoryAndSpoolAndLeavesAGap(t *testing.T) {
	const limit, readCount = 4 << 10, 2000
	archive := newTestArchive(t)
	archive.isDown.Store(true)
	log := archive.openLog(Config{MaxMemoryBytes: limit, MaxSpoolBytes: limit})
	for number := range readCount {
		if log.Record(newRead("a", fmt.Sprint(number), "member:M"), nil); number%100 == 0 {
			require.Error(t, log.Flush(t.Context()))
		}
		require.Less(t, log.GetStatistics().BacklogBytes, int64(4*limit))
	}
	archive.isDown.Store(false)
	require.Eventually(t, func() bool { return log.Flush(t.Context()) == nil && log.GetStatistics().BacklogBytes == 0 }, time.Minute, time.Millisecond)
	statistics, details := log.GetStatistics(), archive.listDetails(Filter{Entity: "M"})
	require.EqualValues(t, readCount, statistics.AcceptedCount+statistics.DroppedCount)
	require.Len(t, details, int(statistics.AcceptedCount)+1)
	require.Equal(t, fmt.Sprint("gap of ", statistics.DroppedCount), details[statistics.AcceptedCount])
}

func TestRecordsReachTheArchiveIfTheSpoolFails(t *testing.T) {
	archive := newTestArchive(t)
	log := archive.openLog(Config{Directory: filepath.Join(t.TempDir(), "missing", "reads")})
	log.Record(newRead("a", "read"), nil)
	require.NoError(t, log.Flush(t.Context()))
	require.Equal(t, []string{"read"}, archive.listDetails(Filter{}))
}

func recordStrictly(log *Log, read *Read) chan error {
	results := make(chan error, 2)
	log.Record(read, func(err error) { results <- err })
	return results
}

func TestStrictLogAnswersOnlyWhatTheArchiveHas(t *testing.T) {
	archive := newTestArchive(t)
	log := archive.openLog(Config{IsStrict: true})
	var readers sync.WaitGroup
	for number := range 50 {
		readers.Go(func() {
			detail := fmt.Sprint(number)
			if err := <-recordStrictly(log, newRead("a", detail)); err != nil || !slices.Contains(archive.listDetails(Filter{}), detail) {
				t.Errorf("read %d was answered with %v before the archive had it", number, err)
			}
		})
	}
	readers.Wait()
	archive.isDown.Store(true)
	require.ErrorContains(t, <-recordStrictly(log, newRead("a", "refused")), "the archive is down")
	archive.isDown.Store(false)

	archive.stall.Lock()
	large := newRead("a", "late")
	large.AnswerBytes = defaultMaxMemoryBytes
	results := recordStrictly(log, large)
	require.ErrorIs(t, <-recordStrictly(log, newRead("a", "refused")), errFull)
	require.ErrorIs(t, <-results, errTimeout)
	archive.stall.Unlock()
	require.NoError(t, log.Flush(t.Context()))
	require.Empty(t, results, "a read is answered once")
	require.NoError(t, <-recordStrictly(log, newRead("a", "last")))
	require.Equal(t, Statistics{AcceptedCount: 53, RefusedCount: 3}, log.GetStatistics())
	log.Close()
	require.ErrorIs(t, <-recordStrictly(log, newRead("a", "refused")), errClosed)
	require.NotContains(t, archive.listDetails(Filter{}), "refused")
}

// BenchmarkRecord includes the spool, the compression and the encryption.
func BenchmarkRecord(b *testing.B) {
	archive, reads := newTestArchive(b), make([]*Read, 1<<16)
	for index := range reads {
		reads[index] = newRead("claims-service", "", fmt.Sprintf("member:r%02d/M%d", index*7919%50, index*104729%1_000_000))
	}
	log, readCount := archive.openLog(Config{}), 0
	b.ReportAllocs()
	for ; b.Loop(); readCount++ {
		if log.Record(reads[readCount%len(reads)], nil); readCount%100_000 == 0 {
			require.NoError(b, log.Flush(b.Context()))
		}
	}
	require.NoError(b, log.Flush(b.Context()))
	names, _ := archive.location.List(b.Context(), ledger.ReadsPrefix)
	byteCount := 0
	for _, name := range names {
		content, _ := archive.location.ReadEncoded(b.Context(), name)
		byteCount += len(content)
	}
	b.ReportMetric(float64(byteCount)/float64(readCount), "archived-B/op")
}
