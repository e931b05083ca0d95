package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// newScheduledQuery reads the row a/1/a, and 12 remote entities that depend on the time.
func newScheduledQuery() *wire.Request {
	steps := []string{"get:a/1:a"}
	for index := range 12 {
		steps = append(steps, fmt.Sprintf("get:b/%d-$time:a", index))
	}
	return newQuery(strings.Join(steps, " "), "b/1", "a/1")
}

func TestRetriesOfAScheduledQueryGetAnAnswerWithEveryEarlierWrite(t *testing.T) {
	for delayMillis := 20; delayMillis <= 80; delayMillis += 3 {
		c := newTestCluster(t, 1, 2, 3)
		c.setChannelDelay(time.Duration(delayMillis) * time.Millisecond)
		response, writeCount := &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}, 0
		for ; response.Code != wire.Code_CODE_OK; writeCount++ {
			require.Less(t, writeCount, 20, "delay of %d ms: %s", delayMillis, response.Message)
			c.requireResult(fmt.Sprint(writeCount+1), c.call(c.newCommand("add:a/1:a", "a/1")))
			response = c.call(newScheduledQuery())
		}
		require.Equal(t, fmt.Sprint(writeCount)+strings.Repeat(" -", 12), string(response.Result), "delay of %d ms", delayMillis)
	}
}

func TestRetryIsNotAnsweredByARunThatPrecededIt(t *testing.T) {
	var steps []string
	for index := range 16 {
		steps = append(steps, fmt.Sprint("get:b/1:", index))
	}
	query := newQuery("get:a/1:a "+strings.Join(steps, " "), "b/1", "a/1")
	// The write and the retry arrive at each phase of the last attempts.
	for waitMillis := 0; waitMillis < 500; waitMillis += 10 {
		c := newTestCluster(t, 1, 2, 3)
		c.setChannelDelay(50 * time.Millisecond)
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(query).Code)
		c.RunFor(time.Duration(waitMillis) * time.Millisecond)
		c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
		response := c.call(query)
		if response.Code != wire.Code_CODE_OK {
			response = c.call(query)
		}
		c.requireResult("1"+strings.Repeat(" -", 16), response)
	}
}
