package core

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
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

func TestIndexOfProtocolFourGetsACursorKeyAndThenCountsItsOversizedRows(t *testing.T) {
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
	require.False(t, c.canScanActions("a", "b"))

	c.protocolVersion = version.Sixth
	c.putRow("a/2", "later", 1, "b")
	c.finishIndexSteps()
	require.True(t, c.canScanActions("a", "c"))
	require.False(t, c.canScanActions("m", "n"))
	c.run("delete:a/1:earlier", "a/1")
	require.True(t, c.canScanActions("", ""))
	c.requireReplayMatches()
}

func TestIndexJobContinuesAfterTheRecountOfOversizedRows(t *testing.T) {
	c := newJobClusterAtVersion(t, version.Fourth, 0)
	c.run("rank:a/1:first:2: rank:a/1:second:5: rank:a/1:third:6:", "a/1")
	c.run("start:index:j:"+countVisit+":1", "a/1")
	c.runFor(100 * time.Millisecond)
	c.controlIndex++
	c.deploy("v1", c.controlIndex)
	c.run("rank:a/1:oversized:"+strings.Repeat("z", limits.MaxKeyBytes+1)+":", "a/1")
	c.deployJobs("1")
	c.runFor(4 * time.Second)
	require.NotContains(t, c.listVisits("a/1"), "nthird")

	c.protocolVersion = version.Sixth
	c.run("rank:a/1:third:1:", "a/1")
	indexedCluster{expiringCluster{c.testCluster}}.finishIndexSteps()
	c.runFor(10 * time.Second)
	require.Equal(t, "nfirst=1 nsecond=1 nthird=1", c.listVisits("a/1"))
	c.requireReplayMatches()
}
