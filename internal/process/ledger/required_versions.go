package ledger

// A loss of history can undo a deployment, and with it the refusal of a rollback by Module.Required.
// Nodes therefore record here each deployed version that requires names.

import (
	"context"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

const versionPrefix = "ledger/versions/"

func getVersionName(deployedUnixNanos int64, codeHash []byte) string {
	return fmt.Sprintf("%s%016x-%x", versionPrefix, max(deployedUnixNanos, 0), codeHash)
}

// RecordVersion returns once the archive of cluster durably has a readable record of version.
func (a *Archive) RecordVersion(ctx context.Context, cluster *config.Cluster, version *wire.ModuleVersion) error {
	name := getVersionName(version.DeployedUnixNanos, version.CodeHash)
	return a.writeIfOwner(ctx, cluster, func(pinned *Archive) error {
		if _, err := pinned.store.Read(ctx, name); err == nil {
			return nil
		}
		return pinned.store.Write(ctx, name, wire.Marshal(version))
	})
}

// ListVersions returns the recorded versions that were deployed from sinceUnixNanos on.
// One that cannot be decrypted has no manifest.
func (a *Archive) ListVersions(
	ctx context.Context, cluster *config.Cluster, sinceUnixNanos int64,
) (versions []*wire.ModuleVersion, _ error) {
	err := a.usePinned(ctx, func(pinned *Archive) error {
		names, err := pinned.store.List(ctx, versionPrefix)
		if err != nil {
			return err
		}
		for _, name := range names {
			if name < getVersionName(sinceUnixNanos, nil) || !IsArchiveName(name) {
				continue
			}
			version := &wire.ModuleVersion{}
			encoded, err := pinned.store.Read(ctx, name)
			if err == nil {
				err = version.UnmarshalVT(encoded)
			}
			if err != nil && !isUndecryptable(err) {
				return err
			}
			versions = append(versions, version)
		}
		return pinned.CheckOwner(ctx, cluster)
	})
	return versions, err
}
