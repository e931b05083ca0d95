package catalog

import (
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// CheckArtifactFeatures is schema.CheckProtocolFeatures for an artifact. It also refuses a malformed manifest.
func CheckArtifactFeatures(artifact *wire.Artifact, protocolVersion uint32) error {
	manifest, err := schema.DecodeManifest(artifact.Manifest)
	if err != nil {
		return err
	}
	return schema.CheckProtocolFeatures(manifest, execution.ReadsCaller(artifact), protocolVersion)
}
