package control

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
)

// formatVersion is the version of log entries, and of the store's keys and records.
const formatVersion = 1

var stateKey = []byte("s")

func getOperationKey(operationID []byte) []byte { return append([]byte("o"), operationID...) }

// getArtifactKey names an artifact. It is kept for good, so that any version can be rolled back to.
func getArtifactKey(codeHash []byte) []byte { return append([]byte("a"), codeHash...) }

// machine is the replicated state. Its methods are deterministic.
type machine struct {
	store kv.Store
	state *controlpb.State
	// catalog is state.Catalog, decoded.
	catalog *wire.Catalog
	// appliedAdministration is the request in the last entry, until it is answered.
	appliedAdministration []byte
	// initialProtocolVersion is that of the cluster's creation.
	initialProtocolVersion uint32
}

func (m *machine) load() error {
	m.state, m.catalog = &controlpb.State{FormatVersion: formatVersion}, &wire.Catalog{}
	if err := errors.Join(m.state.UnmarshalVT(m.store.Get(stateKey)), m.store.Err()); err != nil {
		return fmt.Errorf("read control state: %w", err)
	}
	if m.state.FormatVersion != formatVersion {
		return fmt.Errorf("control state has format version %d, expected %d", m.state.FormatVersion, formatVersion)
	}
	return errors.Join(m.catalog.UnmarshalVT(m.state.Catalog), m.checkProtocolVersion())
}

// apply executes an entry that begins an epoch or has data.
func (m *machine) apply(entry group.Entry) error {
	if entry.Epoch != nil {
		m.beginEpoch(entry.Epoch.ID, entry.Index)
		if !entry.Epoch.Genesis && version.ColdStartRecord.AppliesAt(max(m.initialProtocolVersion, m.catalog.ProtocolVersion)) {
			m.catalog.HasColdStart = true
		}
	} else if err := m.applyData(entry); err != nil {
		return fmt.Errorf("control entry %d: %w", entry.Index, err)
	}
	m.catalog.LogIndex = entry.Index
	m.state.Catalog = wire.Marshal(m.catalog)
	m.store.Set(stateKey, wire.Marshal(m.state))
	return m.store.Err()
}

func (m *machine) applyData(entry group.Entry) error {
	decoded := &controlpb.Entry{}
	if err := decoded.UnmarshalVT(entry.Data); err != nil {
		return err
	}
	if decoded.FormatVersion != formatVersion {
		return fmt.Errorf("format version is %d, expected %d", decoded.FormatVersion, formatVersion)
	}
	switch change := decoded.Change.(type) {
	case *controlpb.Entry_Begin:
		version := &wire.ModuleVersion{}
		if err := version.UnmarshalVT(change.Begin.Version); err != nil {
			return err
		}
		m.beginDeployment(change.Begin, version, entry.Index)
	case *controlpb.Entry_Complete:
		m.completeDeployment(change.Complete)
	case *controlpb.Entry_Topology:
		m.catalog.Topology, m.catalog.AddedMemberships = &wire.Topology{}, append(m.catalog.AddedMemberships, decoded.AddedMemberships...)
		return errors.Join(m.catalog.Topology.UnmarshalVT(change.Topology), m.recordNodeChanges(decoded.NodeChanges))
	case *controlpb.Entry_Administration:
		return m.applyAdministration(change.Administration)
	default:
		return errors.New("unknown change")
	}
	return nil
}

// beginEpoch moves pending deployments to the new epoch, so that they
// supersede activations from a suffix of the log that may have been lost.
func (m *machine) beginEpoch(epoch, index uint64) {
	m.catalog.Epoch = epoch
	for _, pending := range m.state.Pending {
		pending.Epoch, pending.LogIndex = epoch, index
	}
}

func (m *machine) beginDeployment(begin *controlpb.BeginDeployment, version *wire.ModuleVersion, index uint64) {
	name, codeHash := version.Manifest.Module, version.CodeHash
	if m.store.Get(getOperationKey(begin.OperationId)) != nil || m.isModulePending(name) {
		return
	}
	module := m.findModule(name)
	if module == nil {
		module = &wire.CatalogModule{Name: name}
		m.catalog.Modules = append(m.catalog.Modules, module)
	}
	if !hasVersion(module, codeHash) {
		module.Versions = append(module.Versions, version)
	}
	m.state.Pending = append(m.state.Pending, &controlpb.PendingDeployment{
		OperationId: begin.OperationId, Module: name, CodeHash: codeHash, Epoch: m.catalog.Epoch, LogIndex: index,
	})
	requestHash := sha256.Sum256(begin.CompressedArtifact)
	m.store.Set(getOperationKey(begin.OperationId), wire.Marshal(&controlpb.Operation{RequestHash: requestHash[:], CodeHash: codeHash}))
	m.storeArtifact(codeHash, begin.CompressedArtifact)
}

// storeArtifact keeps the first compressed form of a version: the record of a rollback has its hash.
func (m *machine) storeArtifact(codeHash, compressedArtifact []byte) {
	if m.store.Get(getArtifactKey(codeHash)) == nil {
		m.store.Set(getArtifactKey(codeHash), compressedArtifact)
	}
}

func (m *machine) completeDeployment(operationID []byte) {
	index := m.findPendingIndex(operationID)
	if index < 0 {
		return
	}
	pending := m.state.Pending[index]
	m.findModule(pending.Module).ActiveCodeHash = pending.CodeHash
	m.state.Pending = slices.Delete(m.state.Pending, index, index+1)
}

// readOperation returns nil if no deployment has begun under operationID.
func (m *machine) readOperation(operationID []byte) (*controlpb.Operation, error) {
	encoded := m.store.Get(getOperationKey(operationID))
	if encoded == nil {
		return nil, m.store.Err()
	}
	operation := &controlpb.Operation{}
	return operation, errors.Join(operation.UnmarshalVT(encoded), m.store.Err())
}

func (m *machine) findPendingIndex(operationID []byte) int {
	return slices.IndexFunc(m.state.Pending, func(pending *controlpb.PendingDeployment) bool {
		return bytes.Equal(pending.OperationId, operationID)
	})
}

func (m *machine) isModulePending(name string) bool {
	return slices.ContainsFunc(m.state.Pending, func(pending *controlpb.PendingDeployment) bool { return pending.Module == name })
}

func (m *machine) findModule(name string) *wire.CatalogModule {
	for _, module := range m.catalog.Modules {
		if module.Name == name {
			return module
		}
	}
	return nil
}

func hasVersion(module *wire.CatalogModule, codeHash []byte) bool {
	return slices.ContainsFunc(module.GetVersions(), func(version *wire.ModuleVersion) bool {
		return bytes.Equal(version.CodeHash, codeHash)
	})
}
