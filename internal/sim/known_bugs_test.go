//go:build long

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/knownbug"
)

func TestIntentThatLostHistoryReissuedIsNotPaid(t *testing.T) {
	err := Run(buildTestModule(t), 5000818, nil).Err
	if err != nil {
		require.ErrorContains(t, err, "was paid twice")
	}
	knownbug.ExpectFailure(t, "replaced_intent_is_paid", func() error { return err })
}
