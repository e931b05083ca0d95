package storage

// This file writes, bounds and removes the files of the retained logs. All of that runs on the
// file loop, which also removes the segments of the write-ahead log, so none vanishes during a read.

import (
	"errors"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	// minFreeSegmentCount segments of the write-ahead log must fit on the disk, or no entry is copied.
	minFreeSegmentCount = 8
	// maxRemovedFileCount files are removed in each maintenance, so that the next segment is not late.
	maxRemovedFileCount = 4
	// maxUnlinkedFileCount bounds the file descriptors that the retained logs hold.
	maxUnlinkedFileCount = 4096
)

var (
	stepRetainEntries = probe.NewStep("storage.retain_entries")

	errNoRoom = errors.New("the disk is nearly full")
)

// requestCopy starts to copy the needed entries below walPosition. It continues trimLog after each step.
func (l *Log) requestCopy(walPosition uint64) {
	if l.retained.copyPosition = min(walPosition, l.store.wal.GetSyncedEnd()); !l.retained.isCopying {
		l.retained.isCopying = true
		l.store.fileLoop.Post(l.copyEntries)
	}
}

// retainedCopy is one step of a copy.
type retainedCopy struct {
	file          retainedFile
	isNewFile     bool
	generation    uint64
	previousIndex uint64
	slots         []entrySlot
}

// planCopy returns nil if no entry is due.
func (l *Log) planCopy() *retainedCopy {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r, limits := &l.retained, &l.store.limits
	previousIndex := max(r.getReleasedIndex(), l.base.Index)
	lastIndex := min(l.base.Index+uint64(l.countSlotsBelow(r.copyPosition)), l.compactionLimit, l.state.GetDurableIndex())
	if r.isCopying = previousIndex < lastIndex && l.store.Err() == nil; !r.isCopying {
		return nil
	}
	previousTerm, _ := l.getTerm(previousIndex) // The index is in the log.
	c := &retainedCopy{generation: r.generation, previousIndex: previousIndex, isNewFile: true}
	c.file = retainedFile{group: l.id, base: Position{Index: previousIndex, Term: previousTerm}}
	if len(r.files) == 0 {
		c.file.number = l.store.fileLoop.GetRandom().Uint64() >> 1
	} else if last := r.files[len(r.files)-1]; r.canAppend && last.byteCount < uint64(limits.RetainedFileBytes) &&
		previousIndex-last.base.Index < uint64(limits.getRetainedEntryCount()) {
		c.file, c.isNewFile = last, false
	} else {
		c.file.number = last.number + 1
	}
	lastIndex = min(lastIndex, c.file.base.Index+uint64(limits.getRetainedEntryCount()))
	byteCount := 0
	for _, slot := range l.slots[previousIndex-l.base.Index : lastIndex-l.base.Index] {
		if c.slots, byteCount = append(c.slots, slot), byteCount+slot.size; byteCount >= limits.RelocationStepBytes {
			break
		}
	}
	return c
}

func (l *Log) copyEntries() {
	s, c := l.store, l.planCopy()
	if c == nil {
		return
	}
	file, err := s.openRetainedFile(&c.file, c.isNewFile)
	if err != nil {
		l.finishCopy(c, err)
		return
	}
	err = s.writeRetainedEntries(file, &c.file, c.previousIndex, c.slots)
	s.options.Disk.RunSync(s.fileLoop, func() {
		if err = errors.Join(err, file.Sync(), file.Close()); err == nil && c.isNewFile {
			err = s.options.Disk.SyncDirectory()
		}
		l.finishCopy(c, err)
	})
}

// openRetainedFile unlinks a new file while an earlier release can still open the data directory.
func (s *Store) openRetainedFile(f *retainedFile, isNewFile bool) (disk.File, error) {
	device := s.options.Disk
	freeBytes, err := device.GetFreeBytes()
	if err != nil {
		return nil, err
	}
	if freeBytes < minFreeSegmentCount*uint64(s.limits.MaxSegmentBytes) {
		return nil, errNoRoom
	}
	if !isNewFile || s.format.Load() >= formatWithStagedEntries {
		return f.openFile(device)
	}
	if len(s.unlinkedFiles) >= maxUnlinkedFileCount {
		return nil, errNoRoom
	}
	file, err := f.openFile(device)
	if err != nil {
		return nil, err
	}
	if err := device.RemoveFile(f.formatName()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f.unlinked, s.unlinkedFiles = file, append(s.unlinkedFiles, file)
	return f.openFile(device)
}

// closeUnlinkedFiles frees their space, which a process that waits for a full disk needs. The file loop must have stopped.
func (s *Store) closeUnlinkedFiles() {
	for _, file := range s.unlinkedFiles {
		_ = file.Close() // Its content is not needed.
	}
	s.unlinkedFiles = nil
}

func (l *Log) finishCopy(c *retainedCopy, err error) {
	if l.adoptCopy(c, err) {
		l.limitToStateSize()
		l.store.limitToFreeSpace()
	}
	l.store.fileLoop.Post(l.copyEntries)
	l.store.trimLog()
}

// adoptCopy gives up the entries of c if err is not nil.
func (l *Log) adoptCopy(c *retainedCopy, err error) (isAdopted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &l.retained
	// While the step ran, the entries may have been released.
	isCurrent := c.generation == r.generation && l.base.Index <= c.previousIndex
	if c.isNewFile && (!isCurrent || err != nil) && !errors.Is(err, errNoRoom) {
		l.store.obsoleteFiles.addFiles(c.file)
	}
	switch {
	case !isCurrent:
		return false
	case err != nil:
		if len(r.files) > 0 || !errors.Is(err, errNoRoom) {
			l.store.options.Logger.Warn("the log cannot be retained; a replica that needs it gets a snapshot", "group", l.id, "error", err)
		}
		l.discardOldestFiles(len(r.files))
	case c.isNewFile:
		r.files, r.canAppend = append(r.files, c.file), true
	default:
		r.files[len(r.files)-1] = c.file
	}
	stepRetainEntries.Record()
	r.lastIndex = c.previousIndex + uint64(len(c.slots))
	l.discardUnneededFiles()
	return err == nil
}

// limitToStateSize discards what would cost more to replay than a snapshot. Executing a byte of the log costs about as much
// as sending a stored byte of the state. Limits.LogBytes stands for a snapshot's fixed cost: its turn and its comparison.
func (l *Log) limitToStateSize() {
	maxBytes := uint64(l.store.limits.LogBytes)
	if l.GetRetainedBytes(0) <= maxBytes {
		return
	}
	maxBytes = max(maxBytes, l.state.EstimateStoredBytes())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for r := &l.retained; r.sumBytesAfter(0) > maxBytes && (r.snapshotIndex == 0 || r.getFileEnd(0) <= r.snapshotIndex); {
		l.discardOldestFiles(1)
	}
}

// limitToFreeSpace keeps the retained logs to half of the space that would be free without them. The largest gives way first.
func (s *Store) limitToFreeSpace() {
	for {
		var largest *Log
		var totalBytes, largestBytes uint64
		for _, g := range s.listGroups() {
			byteCount := g.log.GetRetainedBytes(0)
			if totalBytes += byteCount; byteCount > largestBytes {
				largest, largestBytes = g.log, byteCount
			}
		}
		if largest == nil {
			return
		}
		if freeBytes, err := s.options.Disk.GetFreeBytes(); err == nil && totalBytes <= freeBytes+s.obsoleteFiles.sumBytes() {
			return
		}
		largest.mutex.Lock()
		largest.discardOldestFiles(min(len(largest.retained.files), 1))
		largest.mutex.Unlock()
	}
}

// maintainRetainedLogs runs periodically, since the states and other programs take space too.
func (s *Store) maintainRetainedLogs() {
	s.limitToFreeSpace()
	for _, f := range s.obsoleteFiles.takeFiles(maxRemovedFileCount) {
		if f.unlinked != nil {
			_ = f.unlinked.Close() // Its content is not needed.
			s.unlinkedFiles = slices.DeleteFunc(s.unlinkedFiles, func(file disk.File) bool { return file == f.unlinked })
		} else {
			_ = s.options.Disk.RemoveFile(f.formatName()) // The next Open tries again.
		}
	}
}

// obsoleteFiles holds the retained files that await their removal. It is safe for concurrent use.
type obsoleteFiles struct {
	mutex sync.Mutex
	files []retainedFile
}

func (o *obsoleteFiles) addFiles(files ...retainedFile) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.files = append(o.files, files...)
}

func (o *obsoleteFiles) takeFiles(maxCount int) []retainedFile {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	taken := slices.Clone(o.files[:min(maxCount, len(o.files))])
	o.files = o.files[len(taken):]
	return taken
}

func (o *obsoleteFiles) sumBytes() (byteCount uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, f := range o.files {
		byteCount += f.byteCount
	}
	return byteCount
}

// EstimateStoredBytes returns the size on disk of the state's rows and segment files. It is safe for concurrent use.
func (s *State) EstimateStoredBytes() uint64 {
	prefix := newStatePrefix(s.id, s.getCommittedMarker().generation)
	byteCount, err := s.store.engine.EstimateByteCount(prefix[:], prefix.getEnd())
	_ = s.store.recordFault(err)
	return byteCount + s.segments.SumFileBytes()
}
