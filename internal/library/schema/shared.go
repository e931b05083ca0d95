package schema

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// sharedModules maps the hash of an encoded manifest to a weak.Pointer[Module]. An element lives as long as its Module.
var sharedModules sync.Map

// CompileShared decodes and compiles a manifest. Callers with equal bytes get one Module, so that
// the partitions of a node, which each read it for every command, share its cache lines.
func CompileShared(encodedManifest []byte) (*Module, error) {
	key := sha256.Sum256(encodedManifest)
	if stored, found := sharedModules.Load(key); found {
		if module := stored.(weak.Pointer[Module]).Value(); module != nil {
			return module, nil
		}
	}
	manifest := &wire.Manifest{}
	if err := manifest.UnmarshalVT(encodedManifest); err != nil {
		return nil, err
	}
	module, err := Compile(manifest)
	if err != nil {
		return nil, err
	}
	pointer := weak.Make(module)
	sharedModules.Store(key, pointer)
	runtime.AddCleanup(module, func(key [sha256.Size]byte) { sharedModules.CompareAndDelete(key, pointer) }, key)
	return module, nil
}
