package partition

import (
	"fmt"
	"testing"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestGroupOfThreeServesWhileItsTwoCurrentReplicasDisagree(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.groups[0].replicas[2].isIsolated = true
	c.groups[0].replicas[1].corruptRow("a/1")
	response := c.call(c.newCommand("add:a/1:a", "a/1"))
	knownbug.ExpectLimit(t, "K29", func() error {
		if response.Code != wire.Code_CODE_OK {
			return fmt.Errorf("expected a receipt, got %s", response.Code)
		}
		return nil
	})
}
