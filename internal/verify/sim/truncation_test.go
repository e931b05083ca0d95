//go:build long && !race

package sim

import "testing"

func TestNothingFromATruncatedEntryLeaves(t *testing.T) {
	runFaultAlone(t, "truncation", 20)
}

func TestOldAcknowledgementsConfirmNoRead(t *testing.T) {
	runFaultAlone(t, "pause_before_acknowledgements", 20)
}
