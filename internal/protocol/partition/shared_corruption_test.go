package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/knownbug"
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

func TestVotersReleaseNothingThatAllComputedFromACorruptRow(t *testing.T) {
	knownbug.ExpectFailure(t, "shared_corrupt_value_is_confirmed", func() error { return callAfterCorruption(t, 3, 3) })
}
