package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// No answer follows a finished call, so releasing one would leave the others to the probes.
func TestNewestFirstOrderSkipsFinishedCalls(t *testing.T) {
	newCall := func(isFinished bool) *call {
		return &call{startTime: time.Now().Add(-time.Minute), timeLimit: time.Minute, isFinished: isFinished}
	}
	oldest, newest := newCall(false), newCall(false)
	for name, b := range map[string]*backlog{
		"refused": {refused: []*call{oldest}, unsent: []*call{newCall(true), newest, newCall(true), newCall(true)}},
		"unsent":  {unsent: []*call{oldest, newCall(true), newest, newCall(true), newCall(true)}},
	} {
		require.Same(t, newest, b.takeCall(b.findFirstQueue()), name)
		require.Same(t, oldest, b.takeCall(b.findFirstQueue()), name)
		require.Nil(t, b.findFirstQueue(), name)
	}
}
