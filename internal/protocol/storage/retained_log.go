package storage

// Entries that another replica still needs move from the shared write-ahead log to files of their group. Leaving them
// in place would keep every group's entries, and cost memory for each entry and time at each start.
// The files are only a cache: whatever goes wrong with them costs a snapshot. See journal/retained-log.md.

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

var stepReadRetainedEntries = probe.NewStep("storage.read_retained_entries")

// retainedLog is guarded by Log.mutex.
type retainedLog struct {
	// files have the entries up to lastIndex, which is then at least the Log's base.
	files []retainedFile
	// lastIndex is the last entry that has been copied or given up.
	lastIndex uint64
	// canAppend is false if the last file may hold more than lastIndex.
	canAppend bool
	// generation changes when the last file is discarded, which voids a running copy.
	generation uint64
	// snapshotIndex and neededIndex are the last arguments of RetainEntriesAfter and SetNeededIndex.
	snapshotIndex, neededIndex uint64
	// copyPosition is the position in the write-ahead log below which a requested copy takes the entries.
	copyPosition uint64
	isCopying    bool
	// cachedPosition is the last one that was read for its term. Raft asks for a follower's with each new entry.
	cachedPosition Position
}

// RetainEntriesAfter keeps the entries after index, or none if that is 0, for the receiver of a snapshot.
// Only the room on the disk limits that.
func (l *Log) RetainEntriesAfter(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retained.snapshotIndex = index
	l.discardUnneededFiles()
}

// SetNeededIndex keeps the entries after index, or none if that is 0, for a replica
// that is behind, as long as the disk has room and a snapshot would cost more.
func (l *Log) SetNeededIndex(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retained.neededIndex = index
	l.discardUnneededFiles()
}

// GetRetainedBytes returns the size of the retained files with entries after index. It is safe for concurrent use.
func (l *Log) GetRetainedBytes(index uint64) (byteCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.retained.sumBytesAfter(index)
}

// SumRetainedLogBytes returns Statistics.RetainedLogBytes.
func (s *Store) SumRetainedLogBytes() (byteCount uint64) {
	for _, g := range s.listGroups() {
		byteCount += g.log.GetRetainedBytes(0)
	}
	return byteCount
}

func (r *retainedLog) sumBytesAfter(index uint64) (byteCount uint64) {
	for fileIndex := len(r.files) - 1; fileIndex >= 0 && r.getFileEnd(fileIndex) > index; fileIndex-- {
		byteCount += r.files[fileIndex].byteCount
	}
	return byteCount
}

func (r *retainedLog) getFileEnd(fileIndex int) uint64 {
	if fileIndex+1 < len(r.files) {
		return r.files[fileIndex+1].base.Index
	}
	return r.lastIndex
}

// getKeptIndex returns the index after which another replica needs the log.
func (r *retainedLog) getKeptIndex() uint64 {
	return min(cmp.Or(r.snapshotIndex, math.MaxUint64), cmp.Or(r.neededIndex, math.MaxUint64))
}

// getReleasedIndex returns the index up to which no entry awaits its copy.
func (r *retainedLog) getReleasedIndex() uint64 { return max(r.lastIndex, r.getKeptIndex()) }

func (l *Log) discardUnneededFiles() {
	for r := &l.retained; len(r.files) > 0 && r.getFileEnd(0) <= r.getKeptIndex(); {
		l.discardOldestFiles(1)
	}
}

func (l *Log) discardOldestFiles(count int) {
	r := &l.retained
	l.store.obsoleteFiles.addFiles(r.files[:count]...)
	if r.files = slices.Delete(r.files, 0, count); len(r.files) == 0 {
		r.generation++
	}
}

// resetRetainedLog follows a change after which the log may not continue the files.
func (l *Log) resetRetainedLog() {
	l.discardOldestFiles(len(l.retained.files))
	l.retained.lastIndex, l.retained.cachedPosition = 0, Position{}
}

// getFirstPosition returns the position before the first readable entry.
func (l *Log) getFirstPosition() Position {
	if files := l.retained.files; len(files) > 0 && files[0].base.Index < l.base.Index {
		return files[0].base
	}
	return l.base
}

// getRetainedTerm requires an index below the base.
func (l *Log) getRetainedTerm(index uint64) (uint64, error) {
	if first := l.getFirstPosition(); index == first.Index {
		return first.Term, nil
	} else if index > first.Index && index == l.retained.cachedPosition.Index {
		return l.retained.cachedPosition.Term, nil
	}
	entries, _, err := l.readRetainedEntries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	l.retained.cachedPosition = Position{Index: index, Term: entries[0].GetTerm()}
	return entries[0].GetTerm(), nil
}

// readRetainedEntries is Entries for a range that ends at the base or before it. It also returns their encoded size.
func (l *Log) readRetainedEntries(low, high, maxBytes uint64) (entries []*raftpb.Entry, byteCount uint64, err error) {
	if low <= l.getFirstPosition().Index {
		return nil, 0, raft.ErrCompacted
	}
	stepReadRetainedEntries.Record()
	for r := &l.retained; low < high && byteCount <= maxBytes; {
		fileIndex := sort.Search(len(r.files), func(i int) bool { return r.files[i].base.Index >= low }) - 1
		file, end := &r.files[fileIndex], min(high, r.getFileEnd(fileIndex)+1)
		read, err := file.readEntries(l.store.options.Disk, low, end, maxBytes-byteCount, max(1-len(entries), 0))
		if err != nil {
			l.store.options.Logger.Warn("a file of the retained log is unreadable; a replica that needs it gets a snapshot",
				"group", l.id, "file", file.formatName(), "error", err)
			l.discardOldestFiles(fileIndex + 1)
			return nil, 0, raft.ErrCompacted
		}
		for _, entry := range read {
			byteCount += uint64(getEncodedSize(entry))
		}
		if entries = append(entries, read...); uint64(len(read)) < min(end-low, maxReadSlotCount) {
			break
		}
		low += uint64(len(read))
	}
	return entries, byteCount, nil
}

// RemoveRetainedFiles frees the space of the retained logs on device, which no Store may have open.
func RemoveRetainedFiles(device disk.Disk) error {
	names, err := device.ListFiles()
	for _, name := range names {
		if IsRetainedFileName(name) {
			err = errors.Join(err, device.RemoveFile(name))
		}
	}
	return err
}

// loadRetainedFiles follows the reconciliation of the logs. It reads one entry for each group.
func (s *Store) loadRetainedFiles() error {
	names, err := s.options.Disk.ListFiles()
	if err != nil {
		return err
	}
	var files []retainedFile
	for _, name := range names {
		if f, isRetained := parseRetainedName(name); isRetained {
			files = append(files, f)
		}
	}
	for index := range files {
		if files[index].byteCount, err = s.readFileSize(files[index].formatName()); err != nil {
			return err
		}
	}
	for _, g := range s.listGroups() {
		first, end := g.log.findRetainedFiles(files)
		if first < end {
			g.log.retained = retainedLog{
				files: slices.Clone(files[first:end]), lastIndex: g.log.base.Index, neededIndex: max(files[first].base.Index, 1),
			}
			files = slices.Delete(files, first, end)
		}
		g.log.retained.snapshotIndex = g.state.GetOldestTransferIndex()
	}
	// A later file could get the name of one of these.
	for _, f := range files {
		if err := s.options.Disk.RemoveFile(f.formatName()); err != nil {
			return err
		}
	}
	if len(files) > 0 {
		return s.options.Disk.SyncDirectory()
	}
	return nil
}

func (s *Store) readFileSize(name string) (uint64, error) {
	file, err := s.options.Disk.OpenFile(name)
	if err != nil {
		return 0, err
	}
	size, err := file.GetSize()
	return uint64(size), cmp.Or(err, file.Close())
}

// findRetainedFiles returns the sequence in files, which are sorted by name, that leads to the log's base.
// No position ever has two contents, so the entry at the base proves that all before it belong to this log.
func (l *Log) findRetainedFiles(files []retainedFile) (first, end int) {
	isContinued := func(index int) bool {
		return index+1 < len(files) && files[index].group == files[index+1].group && files[index].number+1 == files[index+1].number &&
			files[index].base.Index < files[index+1].base.Index
	}
	for index, f := range files {
		if f.group != l.id || f.base.Index >= l.base.Index || isContinued(index) && files[index+1].base.Index < l.base.Index {
			continue
		}
		entries, err := f.readEntries(l.store.options.Disk, l.base.Index, l.base.Index+1, 0, 1)
		if err == nil && entries[0].GetTerm() == l.base.Term {
			for first = index; first > 0 && isContinued(first-1); {
				first--
			}
			return first, index + 1
		}
	}
	return 0, 0
}
