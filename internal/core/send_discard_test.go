package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/wire"
)

func TestDiscardKeepsAnOverdueSendThatIsBlockedOnlyAfterwards(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("send:a/2:receiver:add.a/2.discarded", "a/1")
	setThrottleEnd(c.partitions[0].metadata.Sends, budgetKey{module: "receiver"}, c.unixNanos+int64(time.Minute))
	c.run("send:a/2:receiver:add.a/2.kept", "a/1")
	c.runSendsFor(time.Second)
	require.Len(t, c.listFailedSends(), 1)
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
	c.runSendsFor(time.Minute)
	c.runSendsFor(time.Minute)
	c.deployReceiver("v3", 3)
	c.runSendsFor(time.Second)
	require.Equal(t, "- 1", c.run("get:a/2:discarded get:a/2:kept", "a/2"))
	c.requireNoSends()
}
