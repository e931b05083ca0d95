// With the race detector, one partition cannot serve 100 pages of 1,000 rows a second.
//go:build !race

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBenchTimesEachRequestOfTheGoClient(t *testing.T) {
	t.Parallel()
	output := runCommand(t, 0, "bench", "--scenario", "interfaces", "--nodes", "3", "--partitions", "2", "--rate", "100",
		"--duration", "1s", "--warmup", "0s", "--providers", "50", "--members", "200")
	require.Contains(t, output.stdout, "Page of 1000")
}
