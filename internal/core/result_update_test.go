package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/version"
)

// The encoded values of row "total". Its field 1 is count, and its field 2 is_closed.
const (
	totalOfOne   = "\x08\x01"
	totalOfTwo   = "\x08\x02"
	totalOfThree = "\x08\x03"
	closedTotal  = "\x08\x01\x10\x01"
)

// deployUpdate declares an update that, unlike the callback, changes row "total". The rows thus show which one ran.
func (c *testCluster) deployUpdate(assignment string, changes ...func(*wire.Manifest)) {
	c.deployChanged(assignment, 2, func(manifest *wire.Manifest) {
		addUpdate(manifest, assignment)
		for _, change := range changes {
			change(manifest)
		}
	})
}

func addUpdate(manifest *wire.Manifest, assignment string) {
	manifest.EntityTypes[0].Effects = []string{manifest.Effects[0].Name}
	manifest.EntityTypes[0].Tables[0].Row = []*wire.Field{
		{Number: 1, Name: "count", Kind: wire.FieldKind_FIELD_KIND_UINT, BitSize: 8}, {Number: 2, Name: "is_closed", Kind: wire.FieldKind_FIELD_KIND_BOOL},
	}
	manifest.Effects[0].AppliedUpdate = &wire.RowUpdate{
		Rows:       []*wire.RowDeclaration{{Table: "rows", KeyTemplate: "total"}},
		Conditions: []string{"rows.is_closed == false"}, Assignments: []string{assignment}, IsInCallback: true,
	}
}

func TestDeclaredUpdateReplacesTheCallbackOnlyWhereItApplies(t *testing.T) {
	for name, test := range map[string]struct {
		protocolVersion   uint32
		assignment, total string
		outcome           wire.EffectOutcome
		// expected has the rows "total", "applied" and "declined".
		expected string
	}{
		"ordinary":            {version.Fourth, "rows.count += 1", totalOfOne, outcomeApplied, totalOfTwo + " - -"},
		"declined":            {version.Fourth, "rows.count += 1", totalOfOne, outcomeDeclined, totalOfOne + " - 1"},
		"false condition":     {version.Fourth, "rows.count += 1", closedTotal, outcomeApplied, closedTotal + " 1 -"},
		"missing row":         {version.Fourth, "rows.count += 1", "", outcomeApplied, "- 1 -"},
		"overflow":            {version.Fourth, "rows.count += 255", totalOfOne, outcomeApplied, totalOfOne + " 1 -"},
		"staged by release":   {version.Fourth, "rows.unknown += 1", totalOfOne, outcomeApplied, totalOfOne + " 1 -"},
		"protocol 6":          {version.Sixth, "rows.count += 1", totalOfOne, outcomeApplied, totalOfTwo + " - -"},
		"protocol 6 declined": {version.Sixth, "rows.count += 1", totalOfOne, outcomeDeclined, totalOfOne + " - 1"},
		"protocol 5":          {version.Fifth, "rows.count += 1", totalOfOne, outcomeApplied, totalOfOne + " 1 -"},
		"protocol 3":          {version.Third, "rows.count += 1", totalOfOne, outcomeApplied, totalOfOne + " 1 -"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestClusterAtVersion(t, test.protocolVersion, 0)
			c.deployUpdate(test.assignment)
			if c.run("emit:a/1:claim", "a/1"); test.total != "" {
				c.run("put:a/1:total:"+test.total, "a/1")
			}
			c.reportResult(0, c.listIntents(0, true)[0], test.outcome)
			require.Equal(t, test.expected, c.run("get:a/1:total get:a/1:applied get:a/1:declined", "a/1"))
			require.Empty(t, append(c.listIntents(0, true), c.listIntents(0, false)...))
		})
	}
}

func TestCallbackOfAnEarlierSDKRunsInsteadOfItsUpdate(t *testing.T) {
	c := newTestCluster(t, 0)
	c.deployUpdate("rows.count += 1", func(manifest *wire.Manifest) { manifest.Effects[0].AppliedUpdate.IsInCallback = false })
	c.run("emit:a/1:claim put:a/1:total:"+totalOfOne, "a/1")
	c.settleAll()
	require.Equal(t, totalOfOne+" 1", c.run("get:a/1:total get:a/1:applied", "a/1"))
}

func TestDeclaredUpdateWritesNoRowThatAnIndexCannotHold(t *testing.T) {
	// Field 3 has a length of 1,090 bytes, in a form that is valid UTF-8 for the script.
	longName := "\x1a\xc2\x88\x00" + strings.Repeat("n", 1090)
	for name, expected := range map[string]string{"\x1a\x01n": "-", longName: "1"} {
		c := newTestCluster(t, 0)
		c.deployUpdate("rows.is_closed = true", func(manifest *wire.Manifest) {
			entityType := manifest.EntityTypes[0]
			entityType.Tables[0].Row = append(entityType.Tables[0].Row, schematest.NewString(3, "name"))
			manifest.Indexes = []*wire.TableIndex{{
				Name: "closed", EntityType: entityType.Name, Table: "rows", KeyFields: []string{"name"},
				Filters: []*wire.IndexFilter{{Field: "is_closed", Values: [][]byte{[]byte("1\x00")}}},
			}}
		})
		c.run("emit:a/1:claim put:a/1:total:"+name, "a/1")
		c.settleAll()
		require.Equal(t, expected, c.run("get:a/1:applied", "a/1"), "runs of the callback")
	}
}

func TestDeclaredUpdateWaitsForTheLockAndReadsItsWrites(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.deployUpdate("rows.count += 1")
	c.run("emit:a/1:claim put:a/1:total:"+totalOfOne, "a/1")
	c.submit(c.newCommand("put:a/1:total:"+totalOfTwo, "a/1", "b/1"))
	c.settleAll()
	c.reopen(0)
	c.deliverAll()
	require.Equal(t, totalOfThree+" -", c.run("get:a/1:total get:a/1:applied", "a/1"))
}

func TestDeclaredUpdateIsThatOfTheVersionWhoseCallbackWouldRun(t *testing.T) {
	c := newTestCluster(t, 0)
	c.run("emit:a/1:before put:a/1:total:"+totalOfOne, "a/1")
	c.deployUpdate("rows.count += 1")
	c.run("emit:a/1:during", "a/1")
	activeCodeHash := c.listIntents(0, true)[1].CodeHash
	leaves := c.settleAll()
	require.Equal(t, []string{"effect_results 2"}, describeLeaves(leaves))
	require.Equal(t, activeCodeHash, leaves[0].CodeHash[:])

	c.run("emit:a/1:rolled_back", "a/1")
	c.deploy("v1", 3)
	c.settleAll()
	require.Equal(t, totalOfThree+" 1", c.run("get:a/1:total get:a/1:applied", "a/1"))
}

func TestCandidateIsComparedOnAResultThatAnUpdateCommits(t *testing.T) {
	var roots []string
	comparisonCount := 0
	for _, hasCandidate := range []bool{false, true} {
		c := newTestCluster(t, 0)
		c.deployUpdate("rows.count += 1")
		c.run("emit:a/1:claim put:a/1:total:"+totalOfOne, "a/1")
		if hasCandidate {
			require.NoError(t, c.partitions[0].runner.SetCandidate(coretest.NewArtifact("v3"), func(*runner.Comparison) { comparisonCount++ }))
		}
		c.settleAll()
		roots = append(roots, fmt.Sprintf("%x", c.partitions[0].GetTree().GetRoot()))
	}
	require.Equal(t, roots[0], roots[1])
	require.Equal(t, 1, comparisonCount)
}

// readOnlyStore discards writes, so that an entry can be applied again. It reads without a copy.
type readOnlyStore struct {
	kv.Store
	values map[string][]byte
}

func (s readOnlyStore) Get(key []byte) []byte {
	value, isCached := s.values[string(key)]
	if !isCached {
		value = s.Store.Get(key)
		s.values[string(key)] = value
	}
	return value
}

func (readOnlyStore) Set(_, _ []byte) {}
func (readOnlyStore) Delete([]byte)   {}

func TestOrdinaryResultAllocatesNothing(t *testing.T) {
	c := newTestCluster(t, 0)
	c.deployUpdate("rows.count += 1")
	for index := range wire.MaxBatchResultCount {
		c.run(fmt.Sprintf("emit:a/1:%d put:a/1:total:%s", index, totalOfOne), "a/1")
	}
	partition := c.partitions[0]
	store, index := readOnlyStore{partition.store.Clone(), map[string][]byte{}}, uint64(len(partition.log))
	require.Equal(t, []string{"effect_results 64"}, describeLeaves(c.settleAll()))
	machine, err := Open(Config{Placement: &c.placement, Store: store, Loader: coretest.Loader{}}, index)
	require.NoError(t, err)
	allocationCount := testing.AllocsPerRun(50, func() { _, err = machine.Apply(partition.log[index]) })
	require.NoError(t, err)
	require.EqualValues(t, 51*wire.MaxBatchResultCount, machine.GetOutboxes().ListOutboxes()[0].AppliedCount)
	require.Less(t, allocationCount, float64(wire.MaxBatchResultCount), "an entry has a few allocations, and a result none")
}
