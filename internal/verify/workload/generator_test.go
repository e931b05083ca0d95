package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

func newPlacement(partitionCount int) Placement {
	table := placement.Table{RootPartitionCount: partitionCount, NamedGroups: map[string]group.ID{}}
	for index := range namedGroupCount {
		table.NamedGroups[fmt.Sprintf("r%02d", index)] = group.ID(index % partitionCount)
	}
	return Placement{partitionCount, func(entityID string) (int, error) {
		return int(table.GetPartition(placement.FormatEntity("member", entityID))), nil
	}}
}

func newTestGenerator(t testing.TB, parameters Parameters, partitionCount int) *Generator {
	fees, err := LoadFeeSchedule()
	require.NoError(t, err)
	generator, err := NewGenerator(parameters, "test", newPlacement(partitionCount), fees)
	require.NoError(t, err)
	return generator
}

func TestCrossPartitionShareHoldsForAnyPartitionCount(t *testing.T) {
	const operationCount = 40_000
	for partitionCount, expectedShare := range map[int]float64{1: 0, 2: 0.08, 7: 0.08, 64: 0.08, 300: 0.08} {
		generator, table := newTestGenerator(t, GetStandardParameters(1), partitionCount), newPlacement(partitionCount)
		crossCount := 0
		for index := range operationCount {
			operation := generator.GenerateOperation(index)
			home, _ := table.GetPartition(generator.FormatMemberID(operation.MemberIndex))
			decider, _ := table.GetPartition(generator.FormatProviderID(operation.ProviderIndex))
			if home != operation.HomePartition || (home != decider) != operation.CrossPartition || operation.MemberIndex >= 200_000 {
				t.Fatalf("operation %+v has home %d and decider %d", operation, home, decider)
			}
			if operation.CrossPartition {
				crossCount++
			}
		}
		require.InDelta(t, expectedShare, float64(crossCount)/operationCount, 0.005, "%d partitions", partitionCount)
	}
}

func TestHotProviderReceivesItsShareFromOtherPartitions(t *testing.T) {
	const operationCount = 40_000
	parameters := GetStandardParameters(3)
	parameters.HotProviderShare, parameters.CrossPartitionShare = 0.2, 0
	generator, hotCount := newTestGenerator(t, parameters, 64), 0
	for index := range operationCount {
		if operation := generator.GenerateOperation(index); operation.CrossPartition {
			require.Zero(t, operation.ProviderIndex)
			require.NotZero(t, operation.HomePartition)
			hotCount++
		}
	}
	require.InDelta(t, 0.2, float64(hotCount)/operationCount, 0.01)
}

func TestMixFollowsTheParameters(t *testing.T) {
	const operationCount = 200_000
	parameters := GetStandardParameters(2)
	parameters.ReadShare = 0.2
	generator := newTestGenerator(t, parameters, 8)
	kindShares, providerShares := map[Kind]float64{}, map[int]float64{}
	for index := range operationCount {
		operation := generator.GenerateOperation(index)
		kindShares[operation.Kind] += 1.0 / operationCount
		providerShares[operation.ProviderIndex] += 1.0 / operationCount
		if operation.Kind == KindRetry || operation.Kind == KindReversal {
			require.Less(t, operation.ClaimIndex, index)
			require.Equal(t, KindClaim, generator.GenerateOperation(operation.ClaimIndex).Kind)
		}
	}
	expectedShares := map[Kind]float64{KindClaim: 0.77, KindRetry: 0.01, KindReversal: 0.02, KindEligibilityRead: 0.15, KindLedgerRead: 0.05}
	for kind, expected := range expectedShares {
		require.InEpsilon(t, expected, kindShares[kind], 0.07, "kind %d", kind)
	}
	require.InEpsilon(t, math.Pow(10, 0.99), providerShares[0]/providerShares[9], 0.1)
}

func TestRequestEncodesTheClaimOfItsSeed(t *testing.T) {
	first, same, other := newTestGenerator(t, GetStandardParameters(3), 8), newTestGenerator(t, GetStandardParameters(3), 8), newTestGenerator(t, GetStandardParameters(4), 8)
	lineCounts := map[int]bool{}
	for index := range 500 {
		handler, request := first.EncodeRequest(first.GenerateOperation(index))
		if handler != "submit_claim" {
			continue
		}
		var claim model.Claim
		require.NoError(t, json.Unmarshal(request, &claim))
		require.Equal(t, same.GenerateClaim(same.GenerateOperation(index)), claim)
		require.NotEqual(t, other.GenerateClaim(other.GenerateOperation(index)), claim)
		lineCounts[len(claim.Lines)] = true
	}
	require.Len(t, lineCounts, 10)
	require.True(t, lineCounts[1] && lineCounts[10])
}

func TestValidateNamesEachWrongParameter(t *testing.T) {
	parameters := GetStandardParameters(0)
	parameters.MaxLineCount, parameters.ReadShare, parameters.ProviderSkew = 1000, 0.99, math.NaN()
	err := parameters.Validate()
	require.ErrorContains(t, err, "maximum line count is 1000, expected 1 to 999")
	require.ErrorContains(t, err, "sum of the retry, reversal and read shares")
	require.ErrorContains(t, err, "provider skew is NaN")
}

func BenchmarkGenerateRequest(b *testing.B) {
	generator := newTestGenerator(b, GetStandardParameters(1), 64)
	for index := 0; b.Loop(); index++ {
		generator.EncodeRequest(generator.GenerateOperation(index))
	}
}
