package httpgateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongerRetryAfterNeverGivesAShorterDelay(t *testing.T) {
	for _, value := range []string{"4294967295", "4294967296", "99999999999999999999", "Fri, 31 Dec 9999 23:59:59 GMT"} {
		require.Greater(t, parseRetryAfter(value), 24*time.Hour, value)
	}
}
