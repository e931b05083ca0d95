package catalog

import (
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// CheckFirstProtocolFeatures returns an error if a module needs a later protocol version than the first.
// It leaves a malformed compressedArtifact to the control group.
func CheckFirstProtocolFeatures(compressedArtifact []byte) error {
	manifest := &wire.Manifest{}
	if artifact, err := execution.DecompressArtifact(compressedArtifact); err == nil && manifest.UnmarshalVT(artifact.Manifest) == nil {
		return schema.CheckProtocolFeatures(manifest, version.First)
	}
	return nil
}
