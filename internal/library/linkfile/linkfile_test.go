package linkfile

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseAcceptsWhatStringReturns(t *testing.T) {
	for _, expected := range []Condition{{}, {IsSilent: true}, {Delay: 12500 * time.Microsecond}, {Delay: time.Second, LossPercent: 0.5}} {
		actual, err := Parse(expected.String() + "\r\n")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"\n", "30", "-1ms", "11s", "30ms 2", "30ms 101%", "30ms NaN%", "silent 2%", "1ms 2% 3%"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "link condition is", text)
	}
}

func TestWaitForDeliveryWaitsForTheEndOfSilenceAndTheDelay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a-b")
	require.NoError(t, os.WriteFile(path, []byte("silent"), 0o600))
	synctest.Test(t, func(t *testing.T) {
		start, delivered := time.Now(), make(chan error)
		go func() { delivered <- WaitForDelivery(t.Context(), path) }()
		time.Sleep(time.Minute - PollInterval/2)
		require.NoError(t, os.WriteFile(path, []byte("30ms"), 0o600))
		require.NoError(t, <-delivered)
		require.Equal(t, time.Minute+30*time.Millisecond, time.Since(start))
	})
}
