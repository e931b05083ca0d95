package core

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// moduleVersion is a staged version of a module.
type moduleVersion struct {
	*schema.Module
	codeHash execution.CodeHash
	// preloaded is not replicated: it records that this process has begun to compile the version.
	preloaded bool
}

// ModuleTable holds the staged and the active module versions, and validates requests against them.
type ModuleTable struct {
	active map[string]*wire.ActivateModule
	// versions caches the manifests in the store.
	versions map[execution.CodeHash]*moduleVersion
	// lastActive is nil, or an active version. It spares most lookups both maps, which are cold in a small entry.
	lastActive *moduleVersion
	// activeLinkages caches linkActiveVersions until the next activation.
	activeLinkages map[*moduleVersion]*linkage
	// unknownFields caches describeUnknownField until the next version is staged.
	unknownFields map[unknownFieldKey]error
	// fallbackErrors caches checkFallback until the next version is staged.
	fallbackErrors map[*moduleVersion]error

	partition group.ID
	metadata  *corepb.Metadata
	loader    execution.Loader
	store     *recordStore
	locator   *locator
}

func (t *ModuleTable) loadModules() {
	t.active, t.versions = map[string]*wire.ActivateModule{}, map[execution.CodeHash]*moduleVersion{}
	t.activeLinkages, t.unknownFields = map[*moduleVersion]*linkage{}, map[unknownFieldKey]error{}
	t.fallbackErrors = map[*moduleVersion]error{}
	for _, active := range readAll[wire.ActivateModule](t.store, activePrefix) {
		version := t.getVersion(active.CodeHash)
		if version == nil {
			t.store.recordFault(fmt.Errorf("manifest of active version %x is missing", active.CodeHash))
			return
		}
		t.active[version.Manifest.Module] = active
	}
}

// getVersion returns nil if codeHash is not staged.
func (t *ModuleTable) getVersion(codeHash []byte) *moduleVersion {
	if len(codeHash) != len(execution.CodeHash{}) {
		return nil
	}
	if version := t.lastActive; version != nil && version.codeHash == execution.CodeHash(codeHash) {
		return version
	}
	if version := t.versions[execution.CodeHash(codeHash)]; version != nil {
		return version
	}
	manifest := t.store.Get(append([]byte{manifestPrefix}, codeHash...))
	if manifest == nil {
		return nil
	}
	module, err := schema.CompileShared(manifest)
	if err != nil {
		t.store.recordFault(fmt.Errorf("compile the stored manifest of version %x: %w", codeHash, err))
		return nil
	}
	version := &moduleVersion{Module: module, codeHash: execution.CodeHash(codeHash)}
	t.versions[version.codeHash] = version
	return version
}

// getActiveVersion returns nil if module is not deployed.
func (t *ModuleTable) getActiveVersion(module string) *moduleVersion {
	if last := t.lastActive; last == nil || last.Manifest.Module != module {
		t.lastActive = t.getVersion(t.active[module].GetCodeHash())
	}
	return t.lastActive
}

func (t *ModuleTable) readArtifact(version *moduleVersion) (*wire.Artifact, error) {
	return execution.DecompressArtifact(t.store.Get(makeArtifactKey(version.codeHash[:])))
}

func (t *ModuleTable) stageModule(stage *wire.StageModule) Result {
	if t.IsStaged(stage.CodeHash) {
		return Result{}
	}
	decoded, err := execution.DecodeArtifact(stage.CompressedArtifact)
	if err != nil {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	artifact, codeHash := decoded.Artifact, decoded.CodeHash
	if !bytes.Equal(codeHash[:], stage.CodeHash) {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST,
			"artifact has code hash %x, expected %x", codeHash, stage.CodeHash)
	}
	if _, err = schema.CompileShared(artifact.Manifest); err != nil {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "manifest: %v", err)
	}
	t.store.Set(makeArtifactKey(codeHash[:]), stage.CompressedArtifact)
	t.store.Set(append([]byte{manifestPrefix}, codeHash[:]...), bytes.Clone(artifact.Manifest))
	t.store.writeRecord(makeCodeDescriptionKey(codeHash[:]), decoded.Description)
	clear(t.unknownFields)
	clear(t.fallbackErrors)
	t.loader.Preload(codeHash, artifact)
	if version := t.getVersion(codeHash[:]); version != nil {
		version.preloaded = true
	}
	return Result{}
}

func (m *Machine) activateModule(activation *wire.ActivateModule) Result {
	version := m.modules.getVersion(activation.CodeHash)
	if version == nil {
		return newRefusal(wire.Code_CODE_NOT_FOUND, "version %x is not staged", activation.CodeHash)
	}
	if !m.modules.setActiveVersion(version, activation) {
		return Result{}
	}
	module := version.Manifest.Module
	for _, affected := range m.modules.listModuleAndCallers(module) {
		expediteRetries(m.metadata, affected)
	}
	m.ledger.appendLeaf(&leafInput{
		kind:     audit.KindActivation,
		codeHash: activation.CodeHash,
		requestHash: m.scratch.digester.AddString(module).AddUint64(activation.ControlEpoch).
			AddUint64(activation.ControlIndex).Sum(),
		seed:      m.entry.deriveSeed(),
		unixNanos: m.metadata.LogUnixNanos,
	})
	return Result{}
}

// setActiveVersion reports whether activation is newer than the current one of its module, which it then replaces.
func (t *ModuleTable) setActiveVersion(version *moduleVersion, activation *wire.ActivateModule) bool {
	// The loader may evict the version before a rollback asks for it again.
	version.preloaded = false
	module := version.Manifest.Module
	if current := t.active[module]; current != nil && cmp.Or(
		cmp.Compare(activation.ControlEpoch, current.ControlEpoch),
		cmp.Compare(activation.ControlIndex, current.ControlIndex),
	) <= 0 {
		return false
	}
	t.active[module], t.lastActive = activation.CloneVT(), nil
	clear(t.activeLinkages)
	t.store.writeRecord(append([]byte{activePrefix}, module...), activation)
	return true
}

// ListCodeHashes returns the code hash of every staged version.
func (t *ModuleTable) ListCodeHashes() (codeHashes [][]byte) {
	t.store.Scan([]byte{manifestPrefix}, []byte{manifestPrefix + 1}, func(key, _ []byte) bool {
		codeHashes = append(codeHashes, bytes.Clone(key[1:]))
		return true
	})
	return codeHashes
}

// IsStaged reports whether the partition stores the version with codeHash.
func (t *ModuleTable) IsStaged(codeHash []byte) bool { return t.getVersion(codeHash) != nil }

// PreloadVersion reports whether a staged version has been compiled, and otherwise begins to compile it.
func (t *ModuleTable) PreloadVersion(codeHash []byte) bool {
	version := t.getVersion(codeHash)
	if version == nil {
		return false
	}
	if t.loader.IsLoaded(version.codeHash) {
		version.preloaded = false
		return true
	}
	if !version.preloaded {
		version.preloaded = true
		artifact, err := t.readArtifact(version)
		if err != nil {
			t.store.recordFault(err)
			return false
		}
		t.loader.Preload(version.codeHash, artifact)
	}
	return t.loader.IsLoaded(version.codeHash)
}

// PreloadActiveVersions calls PreloadVersion for every active version.
func (t *ModuleTable) PreloadActiveVersions() bool {
	loaded := true
	for _, active := range t.active {
		loaded = t.PreloadVersion(active.CodeHash) && loaded
	}
	return loaded
}

// ReadCodeDescription returns nil if codeHash is not staged.
func (t *ModuleTable) ReadCodeDescription(codeHash []byte) *wire.CodeDescription {
	description := &wire.CodeDescription{}
	if !t.store.readRecord(makeCodeDescriptionKey(codeHash), description) {
		return nil
	}
	return description
}

// GetModuleName returns "" if codeHash is not staged.
func (t *ModuleTable) GetModuleName(codeHash []byte) string {
	if version := t.getVersion(codeHash); version != nil {
		return version.Manifest.Module
	}
	return ""
}

// DescribeCallees returns the callees that a leaf of this partition names, for its proof.
func (t *ModuleTable) DescribeCallees(encodedLeaf []byte) (callees []*wire.ProofCallee, err error) {
	leaf, err := audit.ParseLeaf(encodedLeaf)
	if err != nil {
		return nil, err
	}
	for _, codeHash := range leaf.CalleeCodeHashes {
		callees = append(callees, &wire.ProofCallee{
			Module: t.GetModuleName(codeHash[:]), CodeHash: codeHash[:], Code: t.ReadCodeDescription(codeHash[:]),
		})
	}
	return callees, nil
}
