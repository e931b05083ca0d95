package tracecontext

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const ids = "0af7651916cd43dd8448eb211c80319c-00f067aa0ba902b7"

func TestParseHeaderFollowsTheStandard(t *testing.T) {
	for header, expected := range map[string]string{
		"00-" + ids + "-01":                  "00-" + ids + "-01",
		"00-" + ids + "-00":                  "00-" + ids + "-00",
		"00-" + ids + "-03":                  "00-" + ids + "-03",
		"00-" + ids + "-09":                  "00-" + ids + "-01",
		"00-" + ids + "-fe":                  "00-" + ids + "-02",
		"00-" + ids + "-FE":                  "",
		"cc-" + ids + "-09-r05/M17":          "00-" + ids + "-01",
		"":                                   "",
		"00-" + ids:                          "",
		"00-" + ids + "-01-r05/M17":          "",
		"ff-" + ids + "-01":                  "",
		"00-" + strings.ToUpper(ids) + "-01": "",
		"00-" + strings.Repeat("0", 32) + ids[32:] + "-01": "",
		"00-" + ids[:33] + strings.Repeat("0", 16) + "-01": "",
	} {
		require.Equal(t, expected, ParseHeader([]string{header}).FormatTraceparent(), header)
	}
	require.Nil(t, ParseHeader([]string{"00-" + ids + "-01", "00-" + ids + "-01"}))
}

func TestSanitizeDropsUnknownFieldsAndFlags(t *testing.T) {
	received := &wire.TraceContext{}
	require.NoError(t, received.UnmarshalVT(append(wire.Marshal(&wire.TraceContext{TraceIdLow: 1, SpanId: 2, Flags: 0xffff}), "\x2a\x07r05/M17"...)))
	require.Equal(t, wire.Marshal(&wire.TraceContext{TraceIdLow: 1, SpanId: 2, Flags: 3}), wire.Marshal(Sanitize(received)))
	require.Nil(t, Sanitize(&wire.TraceContext{TraceIdLow: 1}))
}

func TestUntracedRequestAllocatesNothing(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(10, func() {
		_, _, _ = ParseHeader(nil), Sanitize(nil), ReadContext(t.Context()).FormatTraceparent()
	}))
}
