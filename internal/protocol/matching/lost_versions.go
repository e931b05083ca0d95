package matching

// A module gets each lost payment once. A version that a lost deployment would bar from a rollback may accept one without
// booking it, so the payment stays open until another version is deployed, or an operator acknowledges it.

import (
	"context"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

func (p *pass) readRecordedVersions(done func(error)) {
	if len(p.listOpenRecords()) == 0 {
		done(nil)
		return
	}
	readArchiveRecords(p, "module versions", &p.recordedVersions, done, func(ctx context.Context, sinceUnixNanos int64) ([]*wire.ModuleVersion, error) {
		return p.Archive.Client.ListVersions(ctx, p.ClusterConfig, sinceUnixNanos)
	})
}

// checkReceiverVersion includes the versions of module, since the history may have lost only an activation.
func (p *pass) checkReceiverVersion(module *wire.CatalogModule, active *wire.Manifest) error {
	if slices.ContainsFunc(p.recordedVersions, func(version *wire.ModuleVersion) bool { return version.Manifest == nil }) {
		return errors.New("the archive's record of a deployment in the lost period cannot be decrypted")
	}
	return schema.CheckLostPaymentReceiver(slices.Concat(p.recordedVersions, module.Versions), active)
}
