package core

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// ListStagedVersions returns every staged version, in order of code hash. Check Err afterwards.
func (t *ModuleTable) ListStagedVersions() []*wire.ModuleVersion {
	var versions []*wire.ModuleVersion
	t.store.Scan([]byte{manifestPrefix}, []byte{manifestPrefix + 1}, func(key, value []byte) bool {
		version := &wire.ModuleVersion{CodeHash: bytes.Clone(key[1:]), Manifest: &wire.Manifest{}}
		t.store.decodeRecord(key, value, version.Manifest)
		versions = append(versions, version)
		return true
	})
	return versions
}

// GetActivation returns the activation of module's current version, for reading, or nil.
func (t *ModuleTable) GetActivation(module string) *wire.ActivateModule { return t.active[module] }

// ReadCompressedArtifact returns nil if codeHash is not staged. Check Err afterwards.
func (t *ModuleTable) ReadCompressedArtifact(codeHash []byte) []byte {
	return t.store.Get(makeArtifactKey(codeHash))
}
