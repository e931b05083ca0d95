package placement_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/placement"
)

// newRootTable returns the table that "cluster create" writes.
func newRootTable(partitionCount int) *placement.Table {
	table := &placement.Table{RootPartitionCount: partitionCount, NamedGroups: map[string]group.ID{}}
	for index := range 64 {
		table.NamedGroups[fmt.Sprintf("r%02d", index)] = group.ID(index % partitionCount)
	}
	return table
}

// getReleasedPartition is the routing of protocols 1 to 5, which the TypeScript client also implements.
func getReleasedPartition(table *placement.Table, entity string) group.ID {
	_, id, _ := strings.Cut(entity, ":")
	name, _, _ := strings.Cut(id, "/")
	if partition, found := table.NamedGroups[name]; found {
		return partition
	}
	mixed := crc32.Checksum([]byte(name), crc32.MakeTable(crc32.Castagnoli)) * 0x9E3779B1
	return group.ID(uint64(mixed) * uint64(table.RootPartitionCount) >> 32)
}

// drawID returns a valid ID of one to four segments, in a named or a hashed group.
func drawID(random *rand.Rand) string {
	groups := []string{fmt.Sprintf("r%02d", random.IntN(64)), fmt.Sprintf("h%d", random.IntN(200)), fmt.Sprint("é:", random.Uint32())}
	id := groups[random.IntN(len(groups))]
	for range random.IntN(4) {
		id += "/" + fmt.Sprint(random.IntN(1000))[random.IntN(2):]
	}
	return id
}

// drawSplit returns a split of a random partition. Unless dividesGroups is set, it keeps each slot whole.
func drawSplit(random *rand.Rand, table *placement.Table, dividesGroups bool) placement.Split {
	unitsPerPart := placement.BucketCount
	if dividesGroups {
		unitsPerPart = 1
	}
	for {
		split := placement.Split{Parent: group.ID(random.IntN(table.GetPartitionCount()))}
		partCount := len(table.ListUnits(split.Parent)) / unitsPerPart
		if partCount < placement.MinChildCount {
			continue
		}
		childCount := min(placement.MinChildCount+random.IntN(placement.MaxChildCount-1), partCount)
		for _, part := range random.Perm(partCount) {
			for range unitsPerPart {
				split.UnitChildren = append(split.UnitChildren, byte(part%childCount))
			}
		}
		return split
	}
}

func applySplit(t *testing.T, table *placement.Table, split placement.Split) *placement.Table {
	next, err := table.ApplySplits(split)
	require.NoError(t, err)
	return next
}

var rootPartitionCounts = []int{1, 3, 8, 64, 100, 1024}

func TestRootTableRoutesAsReleased(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, partitionCount := range rootPartitionCounts {
		table := newRootTable(partitionCount)
		byUnits, err := table.ApplySplits()
		require.NoError(t, err)
		units := placement.NewUnits(table)
		entities := []string{"", "member", "member:", "member:/", "member://", "member:\x1f/\x00"}
		for range 2000 {
			entity := "member:" + drawID(random)
			entities = append(entities, entity, string(units.AppendStripe(nil, "provider:P1", units.GetUnit(entity))))
		}
		for _, entity := range entities {
			require.Equal(t, getReleasedPartition(table, entity), table.GetPartition(entity), "%q", entity)
			require.Equal(t, getReleasedPartition(table, entity), byUnits.GetPartition(entity), "%q", entity)
		}
	}
}

func TestRootTableKeepsItsDigestAndEncoding(t *testing.T) {
	const encoded = `{"partition_count":4,"named_groups":{"a":3,"b":0}}`
	table := &placement.Table{}
	require.NoError(t, json.Unmarshal([]byte(encoded), table))
	require.Equal(t, fmt.Sprintf("%x", sha256.Sum256([]byte("4 61=3 62=0"))), table.ComputeDigest())
	reencoded, err := json.Marshal(table)
	require.NoError(t, err)
	require.JSONEq(t, encoded, string(reencoded))
	split := drawSplit(rand.New(rand.NewPCG(1, 1)), table, false)
	require.NotEqual(t, table.ComputeDigest(), applySplit(t, table, split).ComputeDigest())
}

func TestStripeStaysWithItsMemberThroughSplits(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 2))
		table := newRootTable(rootPartitionCounts[seed%uint64(len(rootPartitionCounts))])
		units := placement.NewUnits(table)
		stripes := map[string]string{}
		for range 300 {
			member := "member:" + drawID(random)
			stripes[member] = string(units.AppendStripe(nil, "provider:"+drawID(random), units.GetUnit(member)))
		}
		for step := range 20 {
			table = applySplit(t, table, drawSplit(random, table, step >= 5))
			for member, stripe := range stripes {
				require.Equal(t, table.GetPartition(member), table.GetPartition(stripe), "seed %d: %q and %q", seed, member, stripe)
			}
		}
	}
}

func TestSplitMovesOnlyTheEntitiesOfItsParent(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 3))
		root := newRootTable(rootPartitionCounts[seed%uint64(len(rootPartitionCounts))])
		table := root
		for step := range 15 {
			dividesGroups := step >= 5
			split := drawSplit(random, table, dividesGroups)
			next := applySplit(t, table, split)
			require.False(t, table.IsClosed(split.Parent))
			require.True(t, next.IsClosed(split.Parent))
			for range 300 {
				id := drawID(random)
				entity := "member:" + id
				before, after := table.GetPartition(entity), next.GetPartition(entity)
				if before == split.Parent {
					parent, found := next.GetParent(after)
					require.True(t, found && parent == before && int(after) >= table.GetPartitionCount(), "seed %d: %q", seed, id)
				} else {
					require.Equal(t, before, after)
				}
				require.Equal(t, after, next.GetIDPartition(next.GetRoutingKey(entity)))
				segments := strings.SplitN(id, "/", 3)
				if !dividesGroups {
					require.Equal(t, after, next.GetPartition("provider:"+segments[0]+"/other"))
				} else if len(segments) > 1 {
					require.Equal(t, after, next.GetPartition("provider:"+segments[0]+"/"+segments[1]+"/other"))
				}
			}
			table = next
		}
		replayed, err := root.ApplySplits(table.GetSplits()...)
		require.NoError(t, err)
		require.Equal(t, table, replayed)
	}
}

func TestEveryUnitHasItsOwnStripe(t *testing.T) {
	for _, partitionCount := range rootPartitionCounts {
		table := newRootTable(partitionCount)
		// Groups that a config can name: one that the search for hashed groups meets, and some that no ID has.
		for _, name := range []string{"h0", "", "a/b", "a\x1f", strings.Repeat("a", placement.MaxEntityIDBytes+1)} {
			table.NamedGroups[name] = 0
		}
		units := placement.NewUnits(table)
		for unit := range placement.Unit(units.GetCount()) {
			stripe := string(units.AppendStripe(nil, "provider:r05/P:1/x", unit))
			require.Equal(t, unit, units.GetUnit(stripe))
			entityType, id := placement.ParseEntity(stripe)
			require.Equal(t, "provider", entityType)
			require.Error(t, placement.ValidateEntityID(id))
			require.NotContains(t, id, "\x00")
			ownerID, isStripe := placement.ParseStripe(stripe)
			require.True(t, isStripe)
			require.Equal(t, "r05/P:1/x", ownerID)
		}
	}
}

func TestValidEntityIsItsOwnOwner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	for range 2000 {
		id := drawID(random)
		ownerID, isStripe := placement.ParseStripe("member:" + id)
		require.False(t, isStripe)
		require.Equal(t, id, ownerID)
	}
}

// Stored stripes and logged splits depend on these values.
func TestUnitsAreStable(t *testing.T) {
	units := placement.NewUnits(newRootTable(8))
	require.Equal(t, (128+64)*placement.BucketCount, units.GetCount())
	for member, expected := range map[string]string{
		"member:r05/M17": "provider:r05/\x1f12/r02/P1",
		"member:M17":     "provider:h12/\x1f3/r02/P1",
	} {
		require.Equal(t, expected, string(units.AppendStripe(nil, "provider:r02/P1", units.GetUnit(member))))
	}
}

func TestUnitsAreEvenlyFilled(t *testing.T) {
	units := placement.NewUnits(newRootTable(8))
	for format, expectedUnitCount := range map[string]int{
		"member:r05/M%d": placement.BucketCount, "member:texas/%d": placement.BucketCount, "member:M%d": 128 * placement.BucketCount,
	} {
		entityCounts := map[placement.Unit]int{}
		for index := range 1000 * expectedUnitCount {
			entityCounts[units.GetUnit(fmt.Sprintf(format, index))]++
		}
		require.Len(t, entityCounts, expectedUnitCount)
		for _, entityCount := range entityCounts {
			require.InDelta(t, 1000, entityCount, 150, format)
		}
	}
}

func TestApplySplitsRefusesInvalidSplit(t *testing.T) {
	table := newRootTable(64)
	assignUnits := func(children ...byte) []byte {
		return append(children, make([]byte, 3*placement.BucketCount-len(children))...)
	}
	valid := placement.Split{Parent: 5, UnitChildren: assignUnits(1)}
	for expected, split := range map[string]placement.Split{
		"is closed":            valid,
		"not among the 66":     {Parent: 66, UnitChildren: assignUnits(1)},
		"2 units are assigned": {Parent: 6, UnitChildren: []byte{0, 1}},
		"child count is 1,":    {Parent: 6, UnitChildren: assignUnits()},
		"child count is 17":    {Parent: 6, UnitChildren: assignUnits(16)},
		"child 1 of 3 has no":  {Parent: 6, UnitChildren: assignUnits(2)},
	} {
		_, err := table.ApplySplits(valid, split)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, 64, table.GetPartitionCount())
}

func BenchmarkRouting(b *testing.B) {
	root := newRootTable(8)
	divided, err := root.ApplySplits(drawSplit(rand.New(rand.NewPCG(1, 1)), root, true))
	require.NoError(b, err)
	const member = "member:r05/M1234567-k3x9ab"
	units, buffer := placement.NewUnits(root), make([]byte, 0, 64)
	largest := newRootTable(1024)
	for name, run := range map[string]func(){
		"root":          func() { root.GetPartition(member) },
		"divided":       func() { divided.GetPartition(member) },
		"stripe":        func() { units.AppendStripe(buffer, "provider:r02/P1", units.GetUnit(member)) },
		"units_of_8":    func() { placement.NewUnits(root) },
		"units_of_1024": func() { placement.NewUnits(largest) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}
