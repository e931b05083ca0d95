// Package export is a node's side of a backup. An export is a snapshot of one
// replica's state and the entries from there to a position that the caller chooses.
//
// Nothing is logged or replicated. An export ends with its process or its lease.
package export

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// Version is the version of ExportRequest and ExportResponse.
	Version = 1
	// LeaseDuration is how long a node keeps a backup's exports after the last request with their ID.
	LeaseDuration = time.Minute
	// stepTimeout bounds a step that waits for a replica.
	stepTimeout = 5 * time.Second
	// maxLeaseCount bounds the backups that read from one node at a time.
	maxLeaseCount     = 4
	maxQueuedSteps    = 4096
	defaultBlockBytes = 512 << 10
)

// Config holds the dependencies of a Service. Its functions must be safe for concurrent use.
type Config struct {
	// Loop is used by the Service alone, since it blocks on reads from the disk.
	Loop loop.Loop
	// FindRecorder returns nil if the node has no replica of the group.
	FindRecorder func(group.ID) *Recorder
	Describe     func() (*backuppb.ExportResponse, error)
	// BlockBytes is the approximate size of a block; 0 selects the default.
	BlockBytes         int
	GetProtocolVersion func() uint32
	Store              *storage.Store
	// Location is nil if the node writes no backups.
	Location *Location
}

// Service answers the export requests of one node.
type Service struct {
	config Config
	leases map[uint64]*lease
}

// lease holds the exports of one backup.
type lease struct {
	exports    []*export
	expiryTime time.Duration
	// recordsChanges is set once the node has opened an export that it will store itself.
	recordsChanges bool
}

type export struct {
	group     group.ID
	recorder  *Recorder
	recording *recording
	// snapshot is nil until the apply loop has opened it, and after its last chunk.
	snapshot *storage.Snapshot
	// changes is set if the export has only the changes of snapshot.
	changes                               *storage.Changes
	isOpen, isSealing, isSealed, isClosed bool
	entries                               []*backuppb.Entry
	// stateDigest is set once the replicas have compared the snapshot's state. failure ends the export.
	stateDigest *uint64
	failure     error
	// lastBlock has the sequence nextSequence-1.
	lastBlock    *backuppb.Block
	nextSequence uint64
	parts        PartBuilder
	upload       *upload
}

// responder answers a request once. It runs on the Service's loop.
type responder func(*backuppb.ExportResponse, error)

// NewService returns a Service without exports.
func NewService(config Config) *Service {
	if config.BlockBytes == 0 {
		config.BlockBytes = defaultBlockBytes
	}
	return &Service{config: config, leases: map[uint64]*lease{}}
}

// Handle is safe for concurrent use. It calls respond once, from any goroutine, unless the process stops.
func (s *Service) Handle(request *backuppb.ExportRequest, respond func(*backuppb.ExportResponse)) {
	if s.config.Loop.GetQueueLength() > maxQueuedSteps {
		respond(&backuppb.ExportResponse{Error: fmt.Sprintf("more than %d export requests are waiting", maxQueuedSteps)})
		return
	}
	respondOnce := func(response *backuppb.ExportResponse, err error) {
		if err != nil {
			response = &backuppb.ExportResponse{Error: err.Error()}
		}
		if respond != nil {
			respond(response)
			respond = nil
		}
	}
	s.config.Loop.Post(func() {
		if err := s.runStep(request, respondOnce); err != nil {
			respondOnce(nil, err)
		} else if respond != nil {
			s.config.Loop.PostAfter(stepTimeout, func() { respondOnce(nil, fmt.Errorf("the replica did not answer within %s", stepTimeout)) })
		}
	})
}

func (s *Service) runStep(request *backuppb.ExportRequest, respond responder) error {
	if request.Version != Version {
		return fmt.Errorf("version is %d, expected %d", request.Version, Version)
	}
	if request.Group > uint32(group.ControlID) {
		return fmt.Errorf("group is %d, expected at most %d", request.Group, group.ControlID)
	}
	id, held := group.ID(request.Group), s.leases[request.ExportId]
	if held != nil {
		held.expiryTime = s.config.Loop.GetElapsed() + LeaseDuration
	}
	switch request.Step {
	case backuppb.ExportRequest_STEP_DESCRIBE:
		respond(s.describeCluster())
	case backuppb.ExportRequest_STEP_BEGIN:
		respond(&backuppb.ExportResponse{}, s.beginLease(request.ExportId))
	case backuppb.ExportRequest_STEP_RENEW:
		respond(&backuppb.ExportResponse{}, nil)
	case backuppb.ExportRequest_STEP_CLOSE:
		s.closeLease(request.ExportId)
		respond(&backuppb.ExportResponse{}, nil)
	case backuppb.ExportRequest_STEP_OPEN, backuppb.ExportRequest_STEP_GET_COMMIT_POSITION:
		recorder := s.config.FindRecorder(id)
		if recorder == nil {
			return fmt.Errorf("the node has no replica of group %d", id)
		}
		if request.Step == backuppb.ExportRequest_STEP_OPEN {
			return s.openExport(request, &export{group: id, recorder: recorder, recording: &recording{}}, respond)
		}
		recorder.config.Loop.Post(func() {
			recorder.getCommitPosition(func(position *backuppb.Position, err error) {
				s.config.Loop.Post(func() { respond(&backuppb.ExportResponse{Position: position}, err) })
			})
		})
	case backuppb.ExportRequest_STEP_GET_CHAIN, backuppb.ExportRequest_STEP_SET_CHAIN,
		backuppb.ExportRequest_STEP_WRITE_OBJECT, backuppb.ExportRequest_STEP_LIST_OBJECTS:
		return s.runLocationStep(request, held, respond)
	case backuppb.ExportRequest_STEP_SEAL, backuppb.ExportRequest_STEP_READ, backuppb.ExportRequest_STEP_STORE_PART,
		backuppb.ExportRequest_STEP_GET_STATE_DIGEST:
		found := held.findExport(id)
		if found == nil || !found.isOpen {
			return fmt.Errorf("export_id %x of group %d is not open; it has expired, or the node has restarted", request.ExportId, id)
		}
		return s.continueExport(found, request, respond)
	default:
		return fmt.Errorf("step %d is unknown", request.Step)
	}
	return nil
}

func (s *Service) continueExport(open *export, request *backuppb.ExportRequest, respond responder) error {
	switch {
	case open.failure != nil:
		return open.failure
	case request.Step == backuppb.ExportRequest_STEP_SEAL:
		return s.sealExport(open, request.Position, respond)
	case request.Step == backuppb.ExportRequest_STEP_STORE_PART:
		return s.storePart(open, request, respond)
	case request.Step == backuppb.ExportRequest_STEP_READ:
		block, err := open.readBlock(request.Sequence, s.config.BlockBytes)
		respond(&backuppb.ExportResponse{Block: block}, err)
	default:
		respond(&backuppb.ExportResponse{StateDigest: open.stateDigest}, nil)
	}
	return nil
}

func (l *lease) findExport(id group.ID) *export {
	if l != nil {
		for _, candidate := range l.exports {
			if candidate.group == id {
				return candidate
			}
		}
	}
	return nil
}

func (s *Service) beginLease(exportID uint64) error {
	if s.leases[exportID] != nil {
		return nil
	}
	if len(s.leases) == maxLeaseCount {
		return fmt.Errorf("%d backups are in progress; an abandoned one expires after %s", maxLeaseCount, LeaseDuration)
	}
	held := &lease{expiryTime: s.config.Loop.GetElapsed() + LeaseDuration}
	s.leases[exportID] = held
	s.expireLease(exportID, held)
	return nil
}

func (s *Service) openExport(request *backuppb.ExportRequest, added *export, respond responder) error {
	held := s.leases[request.ExportId]
	if held == nil || held.findExport(added.group) != nil {
		return fmt.Errorf("export_id %x has no lease, or already has an export of group %d", request.ExportId, added.group)
	}
	replica, baseIndex := added.recorder.config.Replica, uint64(storage.ConfirmOnly)
	if request.LocationUrl != "" {
		if err := s.checkLocation(request.LocationUrl); err != nil {
			return err
		}
		held.recordsChanges, baseIndex = true, request.Position.GetIndex()
	}
	held.exports = append(held.exports, added)
	usesRowHash := request.AcceptsRowHash
	onPosition := func() {
		snapshot, err := added.recorder.beginRecording(added.recording)
		response := &backuppb.ExportResponse{Position: added.recording.start, UsesRowHash: usesRowHash}
		s.config.Loop.Post(func() {
			if added.snapshot = snapshot; err == nil && request.IsIncremental {
				added.changes, err = snapshot.OpenChanges(storage.Position{Index: request.Position.GetIndex(), Term: request.Position.GetTerm()})
			}
			if added.isOpen = err == nil; added.isClosed || !added.isOpen {
				held.exports = slices.DeleteFunc(held.exports, func(other *export) bool { return other == added })
				added.closeExport()
			}
			if errors.Is(err, storage.ErrChangesUnavailable) {
				response, err = &backuppb.ExportResponse{LacksChanges: true}, nil
			}
			respond(response, err)
		})
	}
	onCompared := func(digest uint64, err error) {
		s.config.Loop.Post(func() {
			if err != nil {
				added.failure = err
				respond(nil, err)
			} else {
				added.stateDigest = &digest
			}
		})
	}
	if usesRowHash {
		replica.CompareHash(baseIndex, onPosition, onCompared)
	} else {
		replica.CompareState(onPosition, onCompared)
	}
	return nil
}

func (s *Service) expireLease(exportID uint64, held *lease) {
	if remaining := held.expiryTime - s.config.Loop.GetElapsed(); s.leases[exportID] == held && remaining > 0 {
		s.config.Loop.PostAfter(remaining, func() { s.expireLease(exportID, held) })
	} else if s.leases[exportID] == held {
		s.closeLease(exportID)
	}
}

func (s *Service) closeLease(exportID uint64) {
	held := s.leases[exportID]
	if held == nil {
		return
	}
	delete(s.leases, exportID)
	for _, closed := range held.exports {
		closed.closeExport()
	}
	held.exports = nil
}

func (s *Service) sealExport(open *export, end *backuppb.Position, respond responder) error {
	if end == nil || open.isSealing {
		return errors.New("a seal requires position, and an export that has not been sealed")
	}
	open.isSealing = true
	open.recorder.config.Loop.Post(func() {
		open.recorder.sealRecording(open.recording, end, func(entries []*backuppb.Entry, err error) {
			s.config.Loop.Post(func() {
				open.entries, open.isSealed = entries, err == nil
				respond(&backuppb.ExportResponse{}, err)
			})
		})
	})
	return nil
}

func (e *export) closeExport() {
	e.isClosed, e.upload = true, nil
	e.closeSnapshot()
	e.recorder.config.Loop.Post(func() { e.recorder.endRecording(e.recording, errors.New("the export is closed")) })
}

func (e *export) closeSnapshot() {
	if e.snapshot != nil {
		e.snapshot.Close()
		e.snapshot = nil
	}
}

func (e *export) readChunk(block *backuppb.Block, maxBytes int) (err error) {
	var isLast bool
	if e.changes != nil {
		block.ChangeChunk, isLast, err = e.changes.ReadChunk(maxBytes)
	} else {
		block.StateChunk, isLast, err = e.snapshot.ReadChunk(maxBytes)
	}
	if isLast {
		e.closeSnapshot()
	}
	return err
}

func (e *export) readBlock(sequence uint64, maxBytes int) (*backuppb.Block, error) {
	switch {
	case !e.isSealed:
		return nil, errors.New("the export has not been sealed")
	case e.lastBlock != nil && sequence == e.nextSequence-1:
		return e.lastBlock, nil
	case e.lastBlock.GetIsLast():
		return nil, fmt.Errorf("sequence is %d, but the export has %d blocks", sequence, e.nextSequence)
	case sequence != e.nextSequence:
		return nil, fmt.Errorf("sequence is %d, expected %d", sequence, e.nextSequence)
	}
	block := &backuppb.Block{}
	if e.snapshot != nil {
		if err := e.readChunk(block, maxBytes); err != nil {
			return nil, err
		}
	}
	for byteCount := len(block.StateChunk) + len(block.ChangeChunk); e.snapshot == nil && len(e.entries) > 0 && byteCount < maxBytes; e.entries = e.entries[1:] {
		block.Entries = append(block.Entries, e.entries[0])
		byteCount += e.entries[0].SizeVT()
	}
	block.IsLast = e.snapshot == nil && len(e.entries) == 0
	e.lastBlock = block
	e.nextSequence++
	return block, nil
}
