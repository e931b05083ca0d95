package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationVisitsEveryNodeAndAlternatesZones(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5, 6, 9, 20, 30, 80, 300, 1000} {
		visited := map[int]bool{}
		getZone := func(step int) int { return 3 * getRotationIndex(step, nodeCount) / nodeCount }
		for step := range nodeCount {
			visited[getRotationIndex(step, nodeCount)] = true
			if nodeCount > 6 {
				require.NotEqual(t, getZone(step), getZone(step+1), "step %d of %d nodes", step, nodeCount)
			}
		}
		require.Len(t, visited, nodeCount)
	}
}
