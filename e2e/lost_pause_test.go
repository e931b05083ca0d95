//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreKeepsAPauseOfTheLostHistory(t *testing.T) {
	n := startNightlyTest(t, false)
	n.createBackup()
	n.run(0, "effects", "pause")

	n.restoreToOwnNodes()
	n.runTransfer("2027-01-01")
	n.supplyStatement()
	time.Sleep(2 * time.Second)
	payments, _ := n.listPayments()
	require.Empty(t, payments)
	n.run(0, "effects", "resume")
	n.requirePaid(8000)
}
