//go:build long && !race

package sim

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runFaultAlone runs seeds with only the fault name until it has been injected minCount times.
func runFaultAlone(t *testing.T, name string, minCount uint64) {
	module, err := BuildModule(t.Context(), "../../testmodules/family")
	require.NoError(t, err)
	defer module.Close()
	allFaults := faults
	defer func() { faults = allFaults }()
	faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name != name })
	var count uint64
	for seed := uint64(0); count < minCount && !t.Failed(); seed += seedCountStep {
		require.Less(t, seed, uint64(maxSeedCount), "%d injections of %s, expected %d", count, name, minCount)
		count += RunSeeds(t.Context(), module, seed, seedCountStep, runtime.GOMAXPROCS(0), func(result Result) {
			assert.NoError(t, result.Err, "seed %d with only fault %s", result.Seed, name)
		})[faultCounterPrefix+name]
	}
}

func TestServiceResumesWhenAVoterDiesWhileTwoLag(t *testing.T) {
	runFaultAlone(t, "dead_voter_with_lagging_peers", 3)
}

func TestServiceResumesWithOneWitness(t *testing.T) {
	runFaultAlone(t, "last_witness_with_lagging_peers", 3)
}

func TestRestartsWithinOneBootKeepTheEpochs(t *testing.T) {
	runFaultAlone(t, "restart_of_bare_majority", 10)
}
