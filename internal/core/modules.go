package core

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// moduleVersion is a staged version of a module.
type moduleVersion struct {
	*schema.Module
	codeHash execution.CodeHash
	// preloaded is not replicated: it records that this process has begun to compile the version.
	preloaded bool
}

type moduleTable struct {
	active map[string]*wire.ActivateModule
	// versions caches the manifests in the store.
	versions map[execution.CodeHash]*moduleVersion
	// lastActive is nil, or an active version. It spares most lookups both maps, which are cold in a small entry.
	lastActive *moduleVersion
}

func (m *Machine) loadModules() {
	m.modules = moduleTable{active: map[string]*wire.ActivateModule{}, versions: map[execution.CodeHash]*moduleVersion{}}
	for _, active := range readAll[wire.ActivateModule](m, activePrefix) {
		version := m.getVersion(active.CodeHash)
		if version == nil {
			m.recordFault(fmt.Errorf("manifest of active version %x is missing", active.CodeHash))
			return
		}
		m.modules.active[version.Manifest.Module] = active
	}
}

// getVersion returns nil if codeHash is not staged.
func (m *Machine) getVersion(codeHash []byte) *moduleVersion {
	if len(codeHash) != len(execution.CodeHash{}) {
		return nil
	}
	if version := m.modules.lastActive; version != nil && version.codeHash == execution.CodeHash(codeHash) {
		return version
	}
	if version := m.modules.versions[execution.CodeHash(codeHash)]; version != nil {
		return version
	}
	manifest := m.store.Get(append([]byte{manifestPrefix}, codeHash...))
	if manifest == nil {
		return nil
	}
	module, err := schema.CompileShared(manifest)
	if err != nil {
		m.recordFault(fmt.Errorf("compile the stored manifest of version %x: %w", codeHash, err))
		return nil
	}
	version := &moduleVersion{Module: module, codeHash: execution.CodeHash(codeHash)}
	m.modules.versions[version.codeHash] = version
	return version
}

// getActiveVersion returns nil if module is not deployed.
func (m *Machine) getActiveVersion(module string) *moduleVersion {
	if last := m.modules.lastActive; last == nil || last.Manifest.Module != module {
		m.modules.lastActive = m.getVersion(m.modules.active[module].GetCodeHash())
	}
	return m.modules.lastActive
}

func (m *Machine) readArtifact(version *moduleVersion) (*wire.Artifact, error) {
	return execution.DecompressArtifact(m.store.Get(makeArtifactKey(version.codeHash[:])))
}

func (m *Machine) stageModule(stage *wire.StageModule) Result {
	if m.IsStaged(stage.CodeHash) {
		return Result{}
	}
	decoded, err := execution.DecodeArtifact(stage.CompressedArtifact)
	if err != nil {
		return refuse(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	artifact, codeHash := decoded.Artifact, decoded.CodeHash
	if !bytes.Equal(codeHash[:], stage.CodeHash) {
		return refuse(wire.Code_CODE_INVALID_REQUEST, "artifact has code hash %x, expected %x", codeHash, stage.CodeHash)
	}
	if _, err = schema.CompileShared(artifact.Manifest); err != nil {
		return refuse(wire.Code_CODE_INVALID_REQUEST, "manifest: %v", err)
	}
	m.store.Set(makeArtifactKey(codeHash[:]), stage.CompressedArtifact)
	m.store.Set(append([]byte{manifestPrefix}, codeHash[:]...), bytes.Clone(artifact.Manifest))
	m.writeRecord(makeCodeDescriptionKey(codeHash[:]), decoded.Description)
	m.config.Loader.Preload(codeHash, artifact)
	if version := m.getVersion(codeHash[:]); version != nil {
		version.preloaded = true
	}
	return Result{}
}

func (m *Machine) activateModule(activation *wire.ActivateModule) Result {
	version := m.getVersion(activation.CodeHash)
	if version == nil {
		return refuse(wire.Code_CODE_NOT_FOUND, "version %x is not staged", activation.CodeHash)
	}
	// The loader may evict the version before a rollback asks for it again.
	version.preloaded = false
	module := version.Manifest.Module
	if current := m.modules.active[module]; current != nil &&
		cmp.Or(cmp.Compare(activation.ControlEpoch, current.ControlEpoch), cmp.Compare(activation.ControlIndex, current.ControlIndex)) <= 0 {
		return Result{}
	}
	m.modules.active[module], m.modules.lastActive = activation.CloneVT(), nil
	m.writeRecord(append([]byte{activePrefix}, module...), activation)
	expediteRetries(m.metadata, module)
	m.appendLeaf(&leafInput{
		kind:        audit.KindActivation,
		codeHash:    activation.CodeHash,
		requestHash: m.digester.AddString(module).AddUint64(activation.ControlEpoch).AddUint64(activation.ControlIndex).Sum(),
		seed:        m.deriveSeed(),
		unixNanos:   m.metadata.LogUnixNanos,
	})
	return Result{}
}

// IsStaged reports whether the partition stores the version with codeHash.
func (m *Machine) IsStaged(codeHash []byte) bool { return m.getVersion(codeHash) != nil }

// PreloadVersion reports whether a staged version has been compiled, and otherwise begins to compile it.
func (m *Machine) PreloadVersion(codeHash []byte) bool {
	version := m.getVersion(codeHash)
	if version == nil {
		return false
	}
	if m.config.Loader.IsLoaded(version.codeHash) {
		version.preloaded = false
		return true
	}
	if !version.preloaded {
		version.preloaded = true
		artifact, err := m.readArtifact(version)
		if err != nil {
			m.recordFault(err)
			return false
		}
		m.config.Loader.Preload(version.codeHash, artifact)
	}
	return m.config.Loader.IsLoaded(version.codeHash)
}

// PreloadActiveVersions calls PreloadVersion for every active version.
func (m *Machine) PreloadActiveVersions() bool {
	loaded := true
	for _, active := range m.modules.active {
		loaded = m.PreloadVersion(active.CodeHash) && loaded
	}
	return loaded
}
