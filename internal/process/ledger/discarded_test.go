package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func TestLostTimeIncludesDiscardedEntriesUnlessTheyAreInTheFuture(t *testing.T) {
	// The offsets are from the stamp of the last discarded entry.
	for name, c := range map[string]struct {
		coldStartOffset, restoreOffset  time.Duration
		followsOtherRestore, isIncluded bool
	}{
		"correct clocks":           {coldStartOffset: time.Minute, restoreOffset: time.Second},
		"slow nodes":               {coldStartOffset: -time.Hour, restoreOffset: time.Second, isIncluded: true},
		"all clocks slightly slow": {coldStartOffset: -time.Minute, restoreOffset: -2 * time.Minute, isIncluded: true},
		"future stamp":             {coldStartOffset: -time.Hour, restoreOffset: -time.Hour},
		"future stamp and marker":  {coldStartOffset: -time.Hour, restoreOffset: time.Second, followsOtherRestore: true},
	} {
		t.Run(name, func(t *testing.T) {
			original := newArchivedPartition(t, blobtest.NewDirectory(t))
			restored := original.clonePartition()
			original.unixNanos += int64(8 * time.Hour)
			original.runCommands(1)
			stamp := time.Unix(0, original.unixNanos)
			original.writeSegment()

			restoreTime := stamp.Add(c.restoreOffset)
			successor := buildCluster(config.MakeSuccessorID(cluster.ID, restoreTime))
			if c.followsOtherRestore {
				require.NoError(t, restored.archive.RecordRestore(t.Context(), successor, ledger.Restore{}))
				successor = buildCluster(config.MakeSuccessorID(successor.ID, stamp.Add(c.coldStartOffset)))
			}
			restored.unixNanos = stamp.Add(c.coldStartOffset).UnixNano()
			restored.beginEpoch(2)
			lostUnixNanos, err := restored.archive.FindLostTime(t.Context(), 0, restored.GetLineage().ListEpochs(), successor)
			require.NoError(t, err)
			if c.isIncluded {
				require.Equal(t, stamp.UnixNano(), lostUnixNanos)
			} else {
				require.Zero(t, lostUnixNanos)
			}
		})
	}
}
