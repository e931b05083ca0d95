package export

// This file has the steps with which a node writes a backup itself. It never reads or deletes an object, and needs no
// listing, so that a compromised cluster cannot reach older backups. It remembers the chain in its own store instead.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const chainValueName = "backup-chain/1"

// ObjectWriter is the part of blobstore.Store that a node uses.
type ObjectWriter interface {
	Write(ctx context.Context, name string, blocks ...[]byte) error
	List(ctx context.Context, prefix string) ([]string, error)
}

// Location is where a node writes backups.
type Location struct {
	Store    ObjectWriter
	Schedule config.Backup
	// ListKeyIDs, if set, reads the key file of Store.
	ListKeyIDs func() ([]string, error)
	// RunTask runs a call of Store off the Service's loop.
	RunTask func(task func(context.Context))
	// PartBytes is the approximate size of a stored object before compression; 0 selects the default.
	PartBytes int
}

// upload is the last part of an export that was requested.
type upload struct {
	sequence uint64
	stored   *backuppb.StoredPart
	// encoded is nil once the part is durable. waiters is not empty while it is being written.
	encoded []byte
	waiters []responder
}

// ReadChain returns the last Chain that a node was told, or nil if that is not at locationURL.
func ReadChain(store *storage.Store, locationURL string) (*backuppb.Chain, error) {
	encoded, err := store.GetNodeValue(chainValueName)
	chain := &backuppb.Chain{}
	if err = errors.Join(err, chain.UnmarshalVT(encoded)); err != nil || chain.LocationUrl != locationURL {
		return nil, err
	}
	return chain, nil
}

// checkLocation requires that the node writes to locationURL, unless that is empty.
func (s *Service) checkLocation(locationURL string) error {
	switch location := s.config.Location; {
	case location == nil:
		return errors.New("its config has no backup section")
	case locationURL != "" && locationURL != location.Schedule.URL:
		return fmt.Errorf("its backup.url is %s, expected %s", location.Schedule.URL, locationURL)
	}
	return nil
}

func (s *Service) runLocationStep(request *backuppb.ExportRequest, held *lease, respond responder) error {
	if err := s.checkLocation(request.LocationUrl); err != nil {
		return err
	}
	location, name := s.config.Location, request.ObjectName
	switch {
	case request.Step == backuppb.ExportRequest_STEP_GET_CHAIN:
		respond(s.describeChain(request.ExportId))
	case request.Step == backuppb.ExportRequest_STEP_SET_CHAIN && request.Chain != nil:
		return s.setChain(request, respond)
	case held == nil:
		return fmt.Errorf("export_id %x has no lease", request.ExportId)
	case request.Step == backuppb.ExportRequest_STEP_WRITE_OBJECT && (name == IdentityName || strings.HasPrefix(name, ManifestPrefix)):
		location.RunTask(func(ctx context.Context) {
			err := location.Store.Write(ctx, name, request.Content)
			s.config.Loop.Post(func() { respond(&backuppb.ExportResponse{}, err) })
		})
	case request.Step == backuppb.ExportRequest_STEP_LIST_OBJECTS && strings.HasPrefix(name, rootPrefix):
		location.RunTask(func(ctx context.Context) {
			names, err := location.Store.List(ctx, name)
			response := &backuppb.ExportResponse{IsListed: err == nil, ObjectNames: names}
			if errors.Is(err, blobstore.ErrListingDenied) {
				err = nil
			}
			s.config.Loop.Post(func() { respond(response, err) })
		})
	default:
		return fmt.Errorf("step %d lacks its chain, or object_name is not one of a backup", request.Step)
	}
	return nil
}

// setChain keeps the chain of a backup that began later and ended earlier, but not one that a wrong clock has dated in the future.
func (s *Service) setChain(request *backuppb.ExportRequest, respond responder) error {
	chain := request.Chain
	chain.LocationUrl = s.config.Location.Schedule.URL
	stored, err := ReadChain(s.config.Store, chain.LocationUrl)
	if err != nil {
		return err
	}
	if storedUnixNanos := stored.GetLastCutUnixNanos(); chain.LastCutUnixNanos < storedUnixNanos && storedUnixNanos <= request.UnixNanos {
		chain = stored
	}
	s.config.Store.SetNodeValue(chainValueName, wire.Marshal(chain), func() {
		s.config.Loop.Post(func() { respond(&backuppb.ExportResponse{}, nil) })
	})
	return nil
}

func (s *Service) describeCluster() (*backuppb.ExportResponse, error) {
	response, err := s.config.Describe()
	if err == nil && s.config.Location != nil {
		response.Schedule, err = json.Marshal(s.config.Location.Schedule.GetSchedule())
	}
	return response, err
}

func (s *Service) describeChain(exportID uint64) (*backuppb.ExportResponse, error) {
	schedule, response := s.config.Location.Schedule, &backuppb.ExportResponse{}
	for otherID, held := range s.leases {
		response.IsBackupRunning = response.IsBackupRunning || otherID != exportID && held.recordsChanges
	}
	if listKeyIDs := s.config.Location.ListKeyIDs; listKeyIDs != nil {
		response.KeyIds, _ = listKeyIDs() // The node's first write reports the error.
	}
	var chainErr, scheduleErr error
	response.Chain, chainErr = ReadChain(s.config.Store, schedule.URL)
	response.Schedule, scheduleErr = json.Marshal(schedule.GetSchedule())
	return response, errors.Join(chainErr, scheduleErr)
}

// storePart answers a repeated request with the result of the first, and writes the part again if that has failed.
func (s *Service) storePart(open *export, request *backuppb.ExportRequest, respond responder) error {
	if err := s.checkLocation(request.LocationUrl); err != nil {
		return err
	}
	location, current := s.config.Location, open.upload
	if current == nil || request.Sequence != current.sequence {
		if current == nil && request.Sequence != 0 || current != nil && (current.encoded != nil || request.Sequence != current.sequence+1) {
			return fmt.Errorf("sequence is %d, expected that of the last part or, once it is stored, the next", request.Sequence)
		}
		encoded, stored, err := open.parts.BuildPart(cmp.Or(location.PartBytes, DefaultPartBytes), func(sequence uint64) (*backuppb.Block, error) {
			return open.readBlock(sequence, s.config.BlockBytes)
		})
		if err != nil {
			open.failure = err
			return err
		}
		current = &upload{sequence: request.Sequence, stored: stored, encoded: encoded}
		open.upload, open.lastBlock = current, &backuppb.Block{IsLast: stored.IsLast} // No block is read twice, so its memory is released.
	}
	if current.encoded == nil {
		respond(&backuppb.ExportResponse{Part: current.stored}, nil)
	} else if current.waiters = append(current.waiters, respond); len(current.waiters) == 1 {
		s.writePart(MakePartName(request.BackupName, request.Group, int(request.Sequence)), current)
	}
	return nil
}

func (s *Service) writePart(name string, current *upload) {
	encoded := current.encoded
	s.config.Location.RunTask(func(ctx context.Context) {
		err := s.config.Location.Store.Write(ctx, name, encoded)
		s.config.Loop.Post(func() {
			waiters := current.waiters
			if current.waiters = nil; err == nil {
				current.encoded = nil
			}
			for _, respond := range waiters {
				respond(&backuppb.ExportResponse{Part: current.stored}, err)
			}
		})
	})
}
