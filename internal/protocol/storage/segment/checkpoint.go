package segment

import (
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// Checkpoint is the part of a group's committed state that its Rows lack. It is safe for concurrent use.
type Checkpoint struct {
	version *version
	tail    []byte
}

// Manifest is what a state marker stores of a Checkpoint.
type Manifest struct {
	Streams []*storagepb.SegmentStream
	Tail    []byte
}

// BeginCheckpoint moves every committed record to the Rows or to the result, between two committed
// entries. The caller then captures the Rows, and stores them atomically with the result's Manifest.
func (s *Store) BeginCheckpoint() *Checkpoint {
	// After a failed flush, the checkpoint has that version and fails too.
	var tail []byte
	if s.finishFlush() {
		for _, owner := range s.streams {
			owner.drainLateWrites(s.committedEntry)
			owner.checkpointRecent(s.committedEntry)
		}
		s.beginFlush()
		s.uncheckedBytes = 0
		s.reportSize()
		tail = s.encodeTail()
	}
	return s.setLastCheckpoint(s.lastVersion, tail)
}

// WriteFiles returns the Manifest, once its files are durable.
func (c *Checkpoint) WriteFiles() (Manifest, error) {
	if err := c.version.writeFiles(); err != nil {
		return Manifest{}, err
	}
	return Manifest{listStreams(c.version.streams), c.tail}, nil
}

// MarkDurable follows once the Checkpoint's marker, or a later one, survives a crash.
func (c *Checkpoint) MarkDurable() { c.version.set.dropCheckpointsBefore(c) }

// RestoreCheckpoint discards every write after the last BeginCheckpoint, whose marker must be stored. The caller does so in the Rows.
func (s *Store) RestoreCheckpoint() {
	s.finishFlush()
	s.versions.addVersion(s.lastCheckpoint.version)
	s.resetStreams(s.lastCheckpoint.version)
	s.loadTail(s.lastCheckpoint.tail)
}

// Replace adopts a finished Import, whose marker has been stored with new Rows. It returns that marker's Checkpoint.
func (s *Store) Replace(imported *Import) *Checkpoint {
	s.finishFlush()
	return s.loadVersion(&version{set: &s.versions, streams: imported.streams}, nil)
}

// loadVersion requires a version without inputs.
func (s *Store) loadVersion(loaded *version, tail []byte) *Checkpoint {
	_ = loaded.writeFiles() // It has nothing to write.
	s.resetStreams(loaded)
	s.loadTail(tail)
	return s.setLastCheckpoint(loaded, tail)
}

// Snapshot keeps the files of a Checkpoint. It is used from any one loop.
type Snapshot struct {
	version *version
	tail    []byte
}

// NewSnapshot captures the last Checkpoint. The caller must close the Snapshot.
func (s *Store) NewSnapshot() *Snapshot {
	return &Snapshot{s.versions.pinVersion(s.lastCheckpoint.version), s.lastCheckpoint.tail}
}

// Scan visits the keys in [start, end). scanRows reads the Rows as of the same Checkpoint.
func (s *Snapshot) Scan(start, end []byte, scanRows ScanFunc, visit VisitFunc) error {
	if err := s.version.writeFiles(); err != nil {
		return err
	}
	keys := keyRange{start, end}
	return ignoreStop(mergeScan(newTailCursor(s.tail, &keys), true, func(visit VisitFunc) error { return s.scanStored(keys, scanRows, visit) }, visit))
}

func (s *Snapshot) scanStored(keys keyRange, scanRows ScanFunc, visit VisitFunc) error {
	for index, described := range s.version.streams {
		space := &fixedSpaces[index]
		sealed := keys.selectFrom(described.GetFloor()).selectBelow(space.end)
		if described == nil || sealed.isEmpty() {
			continue
		}
		files := s.version.set.directory.newFileCursor(space, described.Files, sealed)
		err := mergeScan(files, false, func(visit VisitFunc) error { return scanWithStop(scanRows, keys.selectBelow(space.end), visit) }, visit)
		if err != nil {
			return err
		}
		keys.start = space.end
	}
	return scanWithStop(scanRows, keys, visit)
}

// Close is idempotent.
func (s *Snapshot) Close() {
	if s.version != nil {
		s.version.set.unpinVersion(s.version)
		s.version = nil
	}
}
