package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// callAfterCorruption corrupts one row on the leader and corruptCount-1 followers. It returns an error if a command that reads the row gets a receipt.
func callAfterCorruption(t *testing.T, voterCount, corruptCount int) error {
	c := newTestCluster(t, 1, 1, voterCount)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.RunFor(time.Second)
	for _, replica := range c.groups[0].replicas[:corruptCount] {
		replica.flipStoredBit(rowKey, 0)
	}
	if response := c.call(c.newCommand("add:a/1:a", "a/1")); response.Receipt != nil {
		return fmt.Errorf("the result %q has a receipt, expected none after a failed checksum", response.Result)
	}
	return nil
}

func TestLeaderReleasesNothingThatItAloneComputedFromACorruptRow(t *testing.T) {
	for _, voterCount := range []int{2, 3} {
		require.NoError(t, callAfterCorruption(t, voterCount, 1))
	}
}

func TestVotersReleaseNothingThatAMajorityComputedFromACorruptRow(t *testing.T) {
	for _, counts := range [][2]int{{2, 2}, {3, 2}, {3, 3}, {5, 3}, {5, 5}} {
		require.NoError(t, callAfterCorruption(t, counts[0], counts[1]), "%d voters, of which %d are corrupt", counts[0], counts[1])
	}
}
