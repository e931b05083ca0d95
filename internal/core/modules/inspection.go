package modules

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
)

// ListStagedVersions returns every staged version, in order of code hash. Check Err afterwards.
func (t *Table) ListStagedVersions() []*wire.ModuleVersion {
	var versions []*wire.ModuleVersion
	t.store.Scan([]byte{state.ManifestPrefix}, []byte{state.ManifestPrefix + 1}, func(key, value []byte) bool {
		version := &wire.ModuleVersion{CodeHash: bytes.Clone(key[1:]), Manifest: &wire.Manifest{}}
		t.store.DecodeRecord(key, value, version.Manifest)
		versions = append(versions, version)
		return true
	})
	return versions
}

// GetActivation returns the activation of module's current version, for reading, or nil.
func (t *Table) GetActivation(module string) *wire.ActivateModule { return t.active[module] }

// ReadCompressedArtifact returns nil if CodeHash is not staged. Check Err afterwards.
func (t *Table) ReadCompressedArtifact(codeHash []byte) []byte {
	return t.store.Get(state.MakeArtifactKey(codeHash))
}

// CountActiveModules returns the number of deployed modules.
func (t *Table) CountActiveModules() int { return len(t.active) }

// CountLoadedVersions returns the number of compiled manifests that t retains.
func (t *Table) CountLoadedVersions() int { return len(t.versions) }

// ListActiveCodeHashes returns the code hash of the active version of each module, by name.
func (t *Table) ListActiveCodeHashes() map[string][]byte {
	codeHashes := map[string][]byte{}
	for name, active := range t.active {
		codeHashes[name] = active.CodeHash
	}
	return codeHashes
}
