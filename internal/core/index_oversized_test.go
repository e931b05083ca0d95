package core

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/sdk/limits"
)

// newActionArtifact has an index of a row's action and time.
func newActionArtifact() *wire.Artifact {
	artifact, manifest := coretest.NewIndexedArtifact("by_action=action"), &wire.Manifest{}
	_ = manifest.UnmarshalVT(artifact.Manifest) // NewIndexedArtifact has encoded it.
	manifest.Indexes[0].KeyFields = []string{"action", "time1"}
	artifact.Manifest = wire.Marshal(manifest)
	return artifact
}

func (c indexedCluster) canScanActions(start, end string) bool {
	scan := c.runQuery(coretest.NewQuery("index:by_action:::10", "a/1")).MissingIndexScan.Scan
	scan.Start, scan.End = []byte(start), []byte(end)
	return c.runQuery(&wire.Query{IndexScan: scan}).Code == wire.Code_CODE_OK
}

func TestOversizedRowFailsOnlyTheRangesThatMayContainIt(t *testing.T) {
	c, longAction := newIndexedCluster(t), strings.Repeat("m", limits.MaxKeyBytes+9)
	c.putRow("a/1", "built", 1, longAction)
	c.deployArtifact(newActionArtifact())
	c.deployIndexes() // The retired index is still maintained.
	c.putRow("a/1", "written", 1, "n"+longAction)
	c.putRow("a/1", "written", 1, "p"+longAction)
	c.deployArtifact(newActionArtifact())
	for _, test := range []struct {
		start, end string
		isReadable bool
	}{
		{"", "", false}, {"", "m", true}, {"m", "n", false}, {longAction[:limits.MaxKeyBytes+1], "n", false},
		{"n", "p", true}, {"n", "", false}, {"q", "", true},
	} {
		require.Equal(t, test.isReadable, c.canScanActions(test.start, test.end), "from %.9q to %q", test.start, test.end)
	}
	c.run("delete:a/1:built", "a/1")
	require.True(t, c.canScanActions("", "p"))

	c.deployIndexes()
	c.advanceTime(time.Duration(index.RetirementNanos))
	c.finishIndexSteps()
	require.Empty(t, c.readIndexPairs(state.IndexStatePrefix))
	c.requireReplayMatches()
}

func TestIndexOfProtocolFourGetsACursorKeyAndKeepsItsOversizedRows(t *testing.T) {
	c := indexedCluster{expiringCluster{newTestClusterAtVersion(t, version.Fourth, 0, 1)}}
	c.checksInvariants = true
	c.deployIndexes()
	longAction := strings.Repeat("m", limits.MaxKeyBytes)
	c.putRow("a/1", "earlier", 1, longAction)
	c.deployArtifact(newActionArtifact())
	require.Nil(t, c.partitions[0].indexes.GetCursorKey())

	c.protocolVersion = version.Fifth
	c.putRow("a/2", "other", 1, "a")
	c.finishIndexSteps()
	key := c.partitions[0].indexes.GetCursorKey()
	c.reopen(0)
	require.Len(t, key, 32)
	require.Equal(t, key, c.partitions[0].indexes.GetCursorKey())
	require.False(t, c.canScanActions("m", "n"))
	knownbug.ExpectFailure(t, "old_oversized_key_fails_all_scans", func() error {
		if !c.canScanActions("a", "b") {
			return errors.New(`the scan from "a" to "b" is refused, although the oversized key begins with "m"`)
		}
		return nil
	})
	c.run("delete:a/1:earlier", "a/1")
	require.True(t, c.canScanActions("", ""))
	c.requireReplayMatches()
}
