package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestLimitSendThatFailsBeforeTheUpgradeIsFinalizedIsLost(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0)
	c.deployChanged("faulty", 2, addTargets)
	c.run("send:a/1:script:add.a/1.a,panic.faulty", "a/1")
	c.protocolVersion = version.Supported.Newest
	c.deploy("correct", 3)
	c.runSendsFor(time.Minute)
	knownbug.ExpectLimit(t, "K8", func() error {
		if runCount := c.run("get:a/1:a", "a/1"); runCount != "1" {
			return fmt.Errorf(`the send's counter is %q after its receiver was corrected, expected "1"`, runCount)
		}
		return nil
	})
}
