package segment

// A file is removed once no version that may still be read lists it: the newest, those of open snapshots, and those
// of the checkpoints from the last durable one on. The apply loop may still have an older version than the newest,
// but it has the newest floors, and so reads none of the files that the newest has dropped.

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

var stepRemoveFile = probe.NewStep("segment.remove_file")

// flushInput is one stream at the beginning of a flush. frozen may be nil.
type flushInput struct {
	files  []*storagepb.SegmentFile
	floor  []byte
	frozen *memtable
	entry  uint64
}

// version is the files of a group after one flush. It is safe for concurrent use.
type version struct {
	set *versionSet
	// inputs is nil once the version is written.
	inputs    *[fixedStreamCount]flushInput
	writeOnce sync.Once
	isWritten atomic.Bool
	// err and streams are immutable once isWritten is set. A stream without files is nil.
	err     error
	streams [fixedStreamCount]*storagepb.SegmentStream
}

// writeFiles returns once the version's files are durable. The previous version must be written.
func (v *version) writeFiles() error {
	v.writeOnce.Do(func() {
		for index := 0; v.inputs != nil && index < fixedStreamCount && v.err == nil; index++ {
			v.streams[index], v.err = v.set.directory.flushStream(index, v.inputs[index])
		}
		v.inputs = nil
		v.set.directory.recordFault(v.err)
		v.set.addVersion(v)
	})
	return v.err
}

func (d *Directory) flushStream(fixedIndex int, input flushInput) (_ *storagepb.SegmentStream, err error) {
	space, files := &fixedSpaces[fixedIndex], input.files
	for len(files) > 0 && bytes.Compare(space.makeBound(files[0].LastPosition+1), input.floor) <= 0 {
		files = files[1:]
	}
	if input.frozen != nil {
		files, err = d.appendRecords(files, input.frozen, input.entry, getStreamKind(fixedIndex))
	}
	if err != nil || len(files) == 0 {
		return nil, err
	}
	return &storagepb.SegmentStream{Prefix: space.prefix, Floor: input.floor, Files: files}, nil
}

// addFileNumbers requires a written version.
func (v *version) addFileNumbers(numbers map[uint64]bool) {
	for _, described := range v.streams {
		for _, file := range described.GetFiles() {
			numbers[file.Number] = true
		}
	}
}

// versionSet removes the files of one group. It is safe for concurrent use.
type versionSet struct {
	directory *Directory

	mutex sync.Mutex
	// newest is written. pinned may repeat a version, and checkpoints begins with the last durable one.
	newest      *version
	pinned      []*version
	checkpoints []*Checkpoint
	// fileNumbers are those of the files that some version has listed and that are not removed yet.
	fileNumbers []uint64
}

// addVersion makes v the newest, unless it has failed.
func (s *versionSet) addVersion(v *version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.isWritten.Store(true); v.err != nil {
		return
	}
	s.newest = v
	for _, described := range v.streams {
		for _, file := range described.GetFiles() {
			if index, isKnown := slices.BinarySearch(s.fileNumbers, file.Number); !isKnown {
				s.fileNumbers = slices.Insert(s.fileNumbers, index, file.Number)
			}
		}
	}
}

// pinVersion keeps the files of v, or if that is nil of the last durable checkpoint, until unpinVersion. It returns that version.
func (s *versionSet) pinVersion(v *version) *version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v == nil {
		v = s.checkpoints[0].version
	}
	s.pinned = append(s.pinned, v)
	return v
}

func (s *versionSet) unpinVersion(v *version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.pinned, v)
	if s.pinned = slices.Delete(s.pinned, index, index+1); v != s.checkpoints[0].version {
		s.removeUnusedFiles()
	}
}

func (s *versionSet) addCheckpoint(v *version, tail []byte) *Checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkpoints = append(s.checkpoints, &Checkpoint{v, tail})
	return s.checkpoints[len(s.checkpoints)-1]
}

func (s *versionSet) dropCheckpointsBefore(durable *Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.checkpoints, durable); index > 0 {
		s.checkpoints = slices.Delete(s.checkpoints, 0, index)
		s.removeUnusedFiles()
	}
}

// removeUnusedFiles requires the mutex. A version that is not written yet will list only files of the newest, and new ones.
func (s *versionSet) removeUnusedFiles() {
	if len(s.fileNumbers) == 0 {
		return
	}
	versions := append([]*version{s.newest}, s.pinned...)
	for _, checkpoint := range s.checkpoints {
		versions = append(versions, checkpoint.version)
	}
	isUsed := map[uint64]bool{}
	for _, v := range versions {
		if v.isWritten.Load() {
			v.addFileNumbers(isUsed)
		}
	}
	s.fileNumbers = slices.DeleteFunc(s.fileNumbers, func(number uint64) bool {
		if !isUsed[number] {
			s.directory.removeFile(number)
		}
		return !isUsed[number]
	})
}

// removeFile needs no sync: Reconcile removes a file that a crash has brought back.
func (d *Directory) removeFile(number uint64) {
	stepRemoveFile.Record()
	d.postTask(func() { d.recordFault(d.disk.RemoveFile(formatFileName(number))) })
}

// SumFileBytes returns the size of the group's files after its last flush. It is safe for concurrent use.
func (s *Store) SumFileBytes() (byteCount uint64) {
	s.versions.mutex.Lock()
	defer s.versions.mutex.Unlock()
	for _, described := range s.versions.newest.streams {
		for _, file := range described.GetFiles() {
			byteCount += file.Size
		}
	}
	return byteCount
}
