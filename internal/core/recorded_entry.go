package core

// The workers of the releases up to the fourth ran commands ahead of a reference writer that declares a remote call.
// In the entry of a cluster's first reference change, those used less fuel than in log order. The entry does not
// record whether workers ran it, so a replay tries both executions on a discarded copy of the state.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// ApplyRecorded is m.Apply for an entry whose result is on record. compare returns an error unless a Machine has that result.
func ApplyRecorded(m *Machine, entry group.Entry, compare func(*Machine) error) (*state.Applied, error) {
	matchesRecord := func(usesOldSpeculation bool) bool {
		store := kv.NewScratchStore(m.store.Checksums.Store)
		trial, err := Open(Config{Partition: m.partition, Placement: m.locator.Placement, Store: store, Loader: m.runner.Loader}, m.entry.Index)
		if err == nil {
			trial.runner.UsesOldSpeculation = usesOldSpeculation
			_, err = trial.Apply(entry)
		}
		return err == nil && compare(trial) == nil
	}
	m.runner.UsesOldSpeculation = mayDependOnWorkers(m.metadata, entry.Data) && !matchesRecord(false) && matchesRecord(true)
	applied, err := m.Apply(entry)
	if m.runner.UsesOldSpeculation = false; err != nil {
		return nil, err
	}
	return applied, compare(m)
}

// mayDependOnWorkers reports whether the entry in data may have the first reference change, under a protocol of those releases.
func mayDependOnWorkers(metadata *corepb.Metadata, data []byte) bool {
	const homeSuffix = ":" + schema.ReferenceEntityID
	if metadata.References != nil || version.OrderedReferenceWriters.AppliesAt(metadata.Version) || !bytes.Contains(data, []byte(homeSuffix)) {
		return false
	}
	entry := &corepb.Entry{}
	return entry.UnmarshalVTUnsafe(data) == nil && !version.OrderedReferenceWriters.AppliesAt(entry.Version) &&
		slices.ContainsFunc(entry.Items, func(item *corepb.Item) bool { return strings.HasSuffix(item.GetCommand().GetHome(), homeSuffix) })
}
