package httpgateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParseRetryAfter(f *testing.F) {
	f.Add("4294967295")
	f.Add("Fri, 31 Dec 9999 23:59:59 GMT")
	f.Fuzz(func(t *testing.T, value string) { require.GreaterOrEqual(t, parseRetryAfter(value), time.Duration(0)) })
}
