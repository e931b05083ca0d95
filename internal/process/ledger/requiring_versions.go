package ledger

// A partition's own discarded entries do not show a lost deployment if they are damaged, or end before it. So the write of
// a segment that activates a version with Module.Required begins with a record of that, which every partition reads.
// The format is that of the third release. The fourth wrote no such records.

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	requiringVersionPrefix = "ledger/versions/"
	// A name has the time of the activation, rounded up to recordTimeUnit, so that the partitions share a record.
	recordTimeUnit = int64(time.Minute)
)

func formatVersionName(unixNanos int64, codeHash []byte) string {
	return fmt.Sprintf("%s%016x-%x", requiringVersionPrefix, max(unixNanos, 0), codeHash)
}

func (a *Archive) writeRequiringVersions(ctx context.Context, versions []*wire.ModuleVersion) error {
	for _, version := range versions {
		name := formatVersionName((version.DeployedUnixNanos/recordTimeUnit+1)*recordTimeUnit, version.CodeHash)
		if err := a.store.Write(ctx, name, wire.Marshal(version)); err != nil {
			return err
		}
	}
	return nil
}

// listRecordedDeployments includes all that are recorded from sinceUnixNanos on, kept or lost. It continues after a record that it cannot read.
func (a *Archive) listRecordedDeployments(ctx context.Context, sinceUnixNanos int64) ([]LostDecision, error) {
	names, err := a.store.List(ctx, requiringVersionPrefix)
	if err != nil {
		return nil, err
	}
	firstName := formatVersionName(sinceUnixNanos, nil)
	names = slices.DeleteFunc(names, func(name string) bool { return name < firstName || !IsArchiveName(name) })
	decisions := make([]LostDecision, len(names))
	err = a.runReads(ctx, len(names), func(index int) error {
		version := &wire.ModuleVersion{}
		encoded, err := a.store.Read(ctx, names[index])
		if err == nil {
			err = version.UnmarshalVT(encoded)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", names[index], err)
		}
		decisions[index] = LostDecision{
			Action: actionDeploy, Target: hex.EncodeToString(version.CodeHash), Time: time.Unix(0, version.DeployedUnixNanos).UTC(),
			Module: version.Manifest.GetModule(), Required: version.Manifest.GetRequired(),
		}
		return nil
	})
	return slices.DeleteFunc(decisions, func(decision LostDecision) bool { return decision.Action == "" }), err
}
