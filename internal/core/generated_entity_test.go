package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandThatNamesARemoteEntityAfterTheTimeCommits(t *testing.T) {
	for _, script := range []string{"add:b/$time:a", "put:b/$time:a:1 add:c/$time:a"} {
		c := newTestCluster(t, 0, 1, 2)
		require.Equal(t, "1", c.formatResult(c.execute(c.newCommand(script, "a/1"))), script)
		require.LessOrEqual(t, c.partitions[0].metadata.LastAttemptNumber, uint64(5), script)
		c.requireIdle()
		c.requireReplayMatches()
	}
}

func TestKeysOfSeveralUndeclaredEntitiesKeepNoEarlierTime(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	require.Negative(t, c.measureTimeLag("emit:a/2:$time emit:a/3:$time add:a/4:$time"))
}
