//go:build long

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreReportsALostDiscard(t *testing.T) {
	n := startNightlyTest(t, true)
	n.run(0, "sends", "discard", "nightly", "add_claim") // The backup keeps this one.
	n.createBackup()
	n.run(0, "sends", "discard", "nightly", "run_transfer")

	n.restoreToOwnNodes()
	n.runTransfer("2027-01-01")
	lost := n.waitForLostPayment("sends discard")
	require.Contains(t, lost.Key, "discard:nightly/run_transfer@")
	payments, _ := n.listPayments()
	require.Empty(t, payments)
	n.run(0, "effects", "acknowledge", lost.Key, "--held", "send")
	n.requirePaid(8000)
}
