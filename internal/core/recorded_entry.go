package core

// The workers of the releases up to the fourth ran commands ahead of a reference writer that declares a remote call.
// In the entry of a cluster's first reference change, those used less fuel than in log order. The entry does not
// record whether workers ran it, or where they stopped, so a replay tries the executions on a discarded copy of the state.
// No leaf has a run's fuel, so it cannot tell apart two that differ only in a debt. See journal/bugs/old_speculation_does_not_replay.md.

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
	matchesRecord := func(usesOldSpeculation bool, oldRunCount int) bool {
		store := kv.NewScratchStore(m.store.Checksums.Store)
		trial, err := Open(Config{Partition: m.partition, Placement: m.locator.Placement, Store: store, Loader: m.runner.Loader}, m.entry.Index)
		if err == nil {
			trial.runner.UsesOldSpeculation, trial.runner.OldRunCount = usesOldSpeculation, oldRunCount
			_, err = trial.Apply(entry)
		}
		return err == nil && compare(trial) == nil
	}
	if itemCount := countItemsThatDependOnWorkers(m.metadata, entry.Data); itemCount > 0 && !matchesRecord(false, 0) {
		// A run count of 0 is the order of one worker, which is also that of workers that nothing has stopped.
		for runCount := range itemCount + 1 {
			if matchesRecord(true, runCount) {
				m.runner.UsesOldSpeculation, m.runner.OldRunCount = true, runCount
				break
			}
		}
	}
	applied, err := m.Apply(entry)
	if m.runner.UsesOldSpeculation, m.runner.OldRunCount = false, 0; err != nil {
		return nil, err
	}
	return applied, compare(m)
}

// countItemsThatDependOnWorkers returns 0 unless the entry in data may have the first reference change, under a protocol of those releases.
func countItemsThatDependOnWorkers(metadata *corepb.Metadata, data []byte) int {
	const homeSuffix = ":" + schema.ReferenceEntityID
	if metadata.References != nil || version.OrderedReferenceWriters.AppliesAt(metadata.Version) || !bytes.Contains(data, []byte(homeSuffix)) {
		return 0
	}
	entry := &corepb.Entry{}
	if entry.UnmarshalVTUnsafe(data) != nil || version.OrderedReferenceWriters.AppliesAt(entry.Version) ||
		!slices.ContainsFunc(entry.Items, func(item *corepb.Item) bool { return strings.HasSuffix(item.GetCommand().GetHome(), homeSuffix) }) {
		return 0
	}
	return len(entry.Items)
}
