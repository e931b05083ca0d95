package daemon

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/server"
)

const (
	maxSpooledActionCount = 10000
	// reservedActionCount is the further room for each server.ActionPriority above the default.
	reservedActionCount = 1000
	// actionFileSuffix carries the version of the files' format.
	actionFileSuffix = ".v1"
	// actionRetryInterval separates the attempts to replicate a record whose request awaits its answer.
	actionRetryInterval = 100 * time.Millisecond
)

// actionSpool keeps each operator action in a file until the cluster has recorded
// it. Recovery actions happen exactly when no group can commit a record.
type actionSpool struct {
	directory string
	logger    *slog.Logger
	// running holds the paths of the actions that have begun and not ended in this process.
	running sync.Map
	// isReplicationFailing is true if the last attempt to replicate a record has failed.
	isReplicationFailing atomic.Bool
}

func (i *instance) newActionSpool() *actionSpool {
	return &actionSpool{directory: i.getStatePath() + ".actions", logger: i.logger}
}

func (s *actionSpool) getPath(action *wire.OperatorAction) string {
	return filepath.Join(s.directory, hex.EncodeToString(action.Id)+actionFileSuffix)
}

// listActionFiles returns the spooled actions' paths, oldest first.
func (s *actionSpool) listActionFiles() (paths []string, err error) {
	entries, err := os.ReadDir(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), actionFileSuffix) {
			paths = append(paths, filepath.Join(s.directory, entry.Name()))
		}
	}
	return paths, err
}

// BeginAction returns once action is durable.
func (s *actionSpool) BeginAction(action *wire.OperatorAction, priority server.ActionPriority) error {
	limit := maxSpooledActionCount + int(priority)*reservedActionCount
	if paths, _ := s.listActionFiles(); len(paths) >= limit {
		return fmt.Errorf("%d actions in %s wait for partition 0 and the control group", len(paths), s.directory)
	}
	if err := os.Mkdir(s.directory, 0o700); !errors.Is(err, fs.ErrExist) {
		if err = errors.Join(err, config.SyncDirectory(filepath.Dir(s.directory))); err != nil {
			return err
		}
	}
	s.running.Store(s.getPath(action), true)
	err := config.WriteFileAtomically(s.getPath(action), wire.Marshal(action))
	if err != nil {
		s.running.Delete(s.getPath(action))
	}
	return err
}

func (s *actionSpool) updateAction(action *wire.OperatorAction) {
	if err := config.WriteFileAtomically(s.getPath(action), wire.Marshal(action)); err != nil {
		s.logger.Error("cannot store the outcome of an operator action", "error", err)
	}
}

// BeginAction implements server.Host.
func (h *host) BeginAction(action *wire.OperatorAction, priority server.ActionPriority) error {
	h.removalMutex.RLock()
	defer h.removalMutex.RUnlock()
	if h.IsAwaitingRemoval() {
		return errors.New("it is being removed from the cluster")
	}
	h.SetRemovalBlocked(true)
	return h.actionSpool.BeginAction(action, priority)
}

// EndAction implements server.Host. After an error, the action's file remains for forwardActions.
func (h *host) EndAction(ctx context.Context, action *wire.OperatorAction) error {
	defer h.running.Delete(h.getPath(action))
	h.updateAction(action)
	err := h.replicateAction(ctx, action)
	if err != nil && action.Status == http.StatusOK && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		h.copyActionToPeers(ctx, action)
	}
	return err
}

func (h *host) replicateAction(ctx context.Context, action *wire.OperatorAction) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	// The answer of a failed action does not depend on its record, so in an outage a wait would only delay the client.
	if action.Status != http.StatusOK && h.isReplicationFailing.Load() {
		return errors.New("earlier records are not replicated yet")
	}
	for {
		if err := h.forwardAction(ctx, action); err == nil || !delay.SleepFor(ctx, actionRetryInterval) {
			return err
		}
	}
}

// updateRemovalBlock allows the node's removal once it has no action, and can begin none.
func (h *host) updateRemovalBlock(unreadableCount int) {
	h.removalMutex.Lock()
	defer h.removalMutex.Unlock()
	paths, _ := h.listActionFiles()
	h.SetRemovalBlocked(!h.IsAwaitingRemoval() || len(paths) > unreadableCount)
}

func (h *host) forwardActions(ctx context.Context) error {
	unreadableCount := 0
	defer func() { h.updateRemovalBlock(unreadableCount) }()
	paths, err := h.listActionFiles()
	for _, path := range paths {
		if _, isRunning := h.running.Load(path); isRunning {
			continue
		}
		action := &wire.OperatorAction{}
		content, readErr := os.ReadFile(path)
		if errors.Is(readErr, fs.ErrNotExist) { // EndAction has replicated it since the listing.
			continue
		}
		if readErr = errors.Join(readErr, action.UnmarshalVT(content)); readErr != nil || h.getPath(action) != path {
			unreadableCount++
			err = errors.Join(fmt.Errorf("%s is not a readable operator action", path), readErr)
		} else if err := h.forwardAction(ctx, action); err != nil {
			return err
		}
	}
	return err
}

// forwardAction adds a leaf with the action's hash to partition 0, and then the action to the control group.
func (h *host) forwardAction(ctx context.Context, action *wire.OperatorAction) (err error) {
	defer func() { h.isReplicationFailing.Store(err != nil) }()
	// A new ID for each attempt, because a cold start makes earlier IDs too old. A repeated leaf is harmless.
	operationID, hash := uuid.Must(uuid.NewV7()), sha256.Sum256(wire.Marshal(action))
	// The partition compares the ID's time with the node's clock, which includes wall_offset_file.
	copy(operationID[:], binary.BigEndian.AppendUint64(nil, uint64(time.Unix(0, h.readWallClock()).UnixMilli()))[2:])
	// The index is stored, so that retries while the control group is down add no further leaves.
	if action.LeafIndex == nil {
		response, err := h.execute(ctx, &wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: &wire.EffectOperation{
			OperationId: operationID[:], Action: wire.EffectAction_EFFECT_ACTION_RECORD, Note: hex.EncodeToString(hash[:]),
		}}})
		if err != nil {
			return fmt.Errorf("add the action's leaf to partition 0: %w", err)
		}
		action.LeafIndex = new(response.Receipt.GetLeafIndex())
		h.updateAction(action)
	}
	if err := h.recordProtocolVersion(ctx); err != nil {
		return err
	}
	if err := h.administer(ctx, &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_RecordAction{RecordAction: action}}); err != nil {
		return fmt.Errorf("store the action in the control group: %w", err)
	}
	return os.Remove(h.getPath(action))
}

// recordProtocolVersion tells the control group the version with which the cluster was created, since it
// orders actions by version and may not read a node's config.
func (h *host) recordProtocolVersion(ctx context.Context) error {
	active, current := h.GetProtocolVersion(), h.GetCatalog()
	if current != nil && current.GetWireCatalog().GetProtocolVersion() >= active {
		return nil
	}
	return h.administer(ctx, &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_RaiseProtocolVersion{RaiseProtocolVersion: active}})
}
