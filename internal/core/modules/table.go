// Package modules holds the staged and the active module versions of a partition, and links a version with those that it calls.
package modules

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Version is a staged version of a module.
type Version struct {
	*schema.Module
	CodeHash execution.CodeHash
	// preloaded is not replicated: it records that this process has begun to compile the version.
	preloaded bool
}

// Table holds the staged and the active module versions.
type Table struct {
	active map[string]*wire.ActivateModule
	// versions caches the manifests in the store.
	versions map[execution.CodeHash]*Version
	// lastActive is nil, or an active version. It spares most lookups both maps, which are cold in a small entry.
	lastActive *Version
	// activeLinkages caches LinkActiveVersions until the next activation.
	activeLinkages map[*Version]*Linkage
	// unknownFields caches describeUnknownField until the next version is staged.
	unknownFields map[unknownFieldKey]error
	// fallbackErrors caches CheckFallback until the next version is staged.
	fallbackErrors map[*Version]error

	metadata *corepb.Metadata
	loader   execution.Loader
	store    *state.Store
}

// NewTable returns a Table that has not read the store.
func NewTable(base state.Base, loader execution.Loader) Table {
	return Table{metadata: base.Metadata, loader: loader, store: base.Store}
}

// CopyForWorker returns a table that reads store, for a worker that runs handlers while t does not change.
func (t *Table) CopyForWorker(store *state.Store) Table {
	copied := *t
	copied.store, copied.versions = store, maps.Clone(t.versions)
	return copied
}

// Load reads the active versions.
func (t *Table) Load() {
	t.active, t.versions = map[string]*wire.ActivateModule{}, map[execution.CodeHash]*Version{}
	t.activeLinkages, t.unknownFields = map[*Version]*Linkage{}, map[unknownFieldKey]error{}
	t.fallbackErrors = map[*Version]error{}
	for _, active := range state.ReadAll[wire.ActivateModule](t.store, state.ActivePrefix) {
		version := t.GetVersion(active.CodeHash)
		if version == nil {
			t.store.RecordFault(fmt.Errorf("manifest of active version %x is missing", active.CodeHash))
			return
		}
		t.active[version.Manifest.Module] = active
	}
}

// GetVersion returns nil if CodeHash is not staged.
func (t *Table) GetVersion(codeHash []byte) *Version {
	if len(codeHash) != len(execution.CodeHash{}) {
		return nil
	}
	if version := t.lastActive; version != nil && version.CodeHash == execution.CodeHash(codeHash) {
		return version
	}
	if version := t.versions[execution.CodeHash(codeHash)]; version != nil {
		return version
	}
	manifest := t.store.Get(append([]byte{state.ManifestPrefix}, codeHash...))
	if manifest == nil {
		return nil
	}
	module, err := schema.CompileShared(manifest)
	if err != nil {
		t.store.RecordFault(fmt.Errorf("compile the stored manifest of version %x: %w", codeHash, err))
		return nil
	}
	version := &Version{Module: module, CodeHash: execution.CodeHash(codeHash)}
	t.versions[version.CodeHash] = version
	return version
}

// GetActiveVersion returns nil if module is not deployed.
func (t *Table) GetActiveVersion(module string) *Version {
	if last := t.lastActive; last == nil || last.Manifest.Module != module {
		t.lastActive = t.GetVersion(t.active[module].GetCodeHash())
	}
	return t.lastActive
}

// ReadArtifact returns the stored code of version.
func (t *Table) ReadArtifact(version *Version) (*wire.Artifact, error) {
	return execution.DecompressArtifact(t.store.Get(state.MakeArtifactKey(version.CodeHash[:])))
}

// StageModule stores a version that is not staged yet, and begins to compile it.
func (t *Table) StageModule(stage *wire.StageModule) state.Result {
	if t.IsStaged(stage.CodeHash) {
		return state.Result{}
	}
	decoded, err := execution.DecodeArtifact(stage.CompressedArtifact)
	if err != nil {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	artifact, codeHash := decoded.Artifact, decoded.CodeHash
	if !bytes.Equal(codeHash[:], stage.CodeHash) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"artifact has code hash %x, expected %x", codeHash, stage.CodeHash)
	}
	if _, err = schema.CompileShared(artifact.Manifest); err != nil {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "manifest: %v", err)
	}
	t.store.Set(state.MakeArtifactKey(codeHash[:]), stage.CompressedArtifact)
	t.store.Set(append([]byte{state.ManifestPrefix}, codeHash[:]...), bytes.Clone(artifact.Manifest))
	t.store.WriteRecord(makeCodeDescriptionKey(codeHash[:]), decoded.Description)
	clear(t.unknownFields)
	clear(t.fallbackErrors)
	t.loader.Preload(codeHash, artifact)
	if version := t.GetVersion(codeHash[:]); version != nil {
		version.preloaded = true
	}
	return state.Result{}
}

// SetActiveVersion reports whether activation is newer than the current one of its module, which it then replaces.
func (t *Table) SetActiveVersion(version *Version, activation *wire.ActivateModule) bool {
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
	t.store.WriteRecord(append([]byte{state.ActivePrefix}, module...), activation)
	return true
}

// ListCodeHashes returns the code hash of every staged version.
func (t *Table) ListCodeHashes() (codeHashes [][]byte) {
	t.store.Scan([]byte{state.ManifestPrefix}, []byte{state.ManifestPrefix + 1}, func(key, _ []byte) bool {
		codeHashes = append(codeHashes, bytes.Clone(key[1:]))
		return true
	})
	return codeHashes
}

// IsStaged reports whether the partition stores the version with CodeHash.
func (t *Table) IsStaged(codeHash []byte) bool { return t.GetVersion(codeHash) != nil }

// PreloadVersion reports whether a staged version has been compiled, and otherwise begins to compile it.
func (t *Table) PreloadVersion(codeHash []byte) bool {
	version := t.GetVersion(codeHash)
	if version == nil {
		return false
	}
	if t.loader.IsLoaded(version.CodeHash) {
		version.preloaded = false
		return true
	}
	if !version.preloaded {
		version.preloaded = true
		artifact, err := t.ReadArtifact(version)
		if err != nil {
			t.store.RecordHostFault(err)
			return false
		}
		t.loader.Preload(version.CodeHash, artifact)
	}
	return t.loader.IsLoaded(version.CodeHash)
}

// PreloadActiveVersions calls PreloadVersion for every active version.
func (t *Table) PreloadActiveVersions() bool {
	loaded := true
	for _, active := range t.active {
		loaded = t.PreloadVersion(active.CodeHash) && loaded
	}
	return loaded
}

// ReadCodeDescription returns nil if CodeHash is not staged.
func (t *Table) ReadCodeDescription(codeHash []byte) *wire.CodeDescription {
	description := &wire.CodeDescription{}
	if !t.store.ReadRecord(makeCodeDescriptionKey(codeHash), description) {
		return nil
	}
	return description
}

// GetModuleName returns "" if CodeHash is not staged.
func (t *Table) GetModuleName(codeHash []byte) string {
	if version := t.GetVersion(codeHash); version != nil {
		return version.Manifest.Module
	}
	return ""
}

// DescribeCallees returns the callees that a leaf of this partition names, for its proof.
func (t *Table) DescribeCallees(encodedLeaf []byte) (callees []*wire.ProofCallee, err error) {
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

func makeCodeDescriptionKey(codeHash []byte) []byte {
	return append([]byte{state.SignedNotePrefix, state.CodeSuffix}, codeHash...)
}

// CheckFallback returns an error, from protocol 3, if fallback is inactive and Module.Required bars a rollback to it.
func (t *Table) CheckFallback(fallback *Version) error {
	if !version.SendFallback.AppliesAt(t.metadata.Version) || fallback == t.GetActiveVersion(fallback.Manifest.Module) {
		return nil
	}
	err, isCached := t.fallbackErrors[fallback]
	if !isCached {
		err = schema.CheckFallback(t.ListStagedVersions(), fallback.Manifest)
		t.fallbackErrors[fallback] = err
	}
	return err
}
