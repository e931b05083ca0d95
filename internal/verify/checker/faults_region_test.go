package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRegionFaultsRefuseThoseOfFiveNodes(t *testing.T) {
	options := Options{Duration: time.Second, FaultDuration: time.Second, RefusalTimeout: time.Second, Rate: 1, Faults: GetDefaultFaultNames()}
	require.NoError(t, options.Validate())
	require.Subset(t, options.Faults, fiveNodeFaultNames)
	options.Faults = []string{faultRegion, faultRegionLink, faultDeploy, "kill-all", faultRestoreLatest}
	require.NoError(t, options.Validate())
	options.Faults = []string{faultRegionLink, "wipe"}
	require.ErrorContains(t, options.Validate(), "fault wipe needs a cluster of five nodes")
}
