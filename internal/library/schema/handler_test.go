package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func compileSubmit(t testing.TB) *Handler {
	module, err := Compile(schematest.NewManifest())
	require.NoError(t, err)
	return module.GetHandler("submit")
}

// encodeClaim encodes the sample claim after the given old, new replacements.
func encodeClaim(t testing.TB, replacements ...string) []byte {
	payload, err := EncodeJSON(compileSubmit(t).Request, []byte(strings.NewReplacer(replacements...).Replace(schematest.ClaimJSON)))
	require.NoError(t, err)
	return payload
}

func TestResolveExpandsTemplates(t *testing.T) {
	handler, payload := compileSubmit(t), encodeClaim(t)
	accesses, err := handler.Resolve(payload)
	require.NoError(t, err)
	require.Equal(t, []Access{
		{Entity: "member:r01/M17", RowKeys: [][]byte{[]byte("rmember:r01/M17\x00totals\x00y2027"), []byte("rmember:r01/M17\x00claims\x00C-000001")}},
		{Entity: "provider:r02/P3", RowKeys: [][]byte{[]byte("rprovider:r02/P3\x00ledger\x00")}},
	}, accesses)
	require.LessOrEqual(t, testing.AllocsPerRun(100, func() { _, _ = handler.Resolve(payload) }), 3.0)

	accesses, err = handler.Resolve(encodeClaim(t, "2027-01-05", "20", "C-000001", strings.Repeat("x", maxHintKeyBytes+1)))
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("rmember:r01/M17\x00totals\x00y20")}, accesses[0].RowKeys)
}

func TestResolveValidatesEntityIDs(t *testing.T) {
	for _, id := range []string{"", `SECRET\n`, strings.Repeat("SECRET", 50), strings.Repeat("SECRET", 5000)} {
		_, err := compileSubmit(t).Resolve(encodeClaim(t, "r02/P3", id))
		require.ErrorContains(t, err, "provider entity {provider_id}: entity ID")
		require.NotContains(t, err.Error(), "SECRET")
	}
}

func TestResolveRefusesNonCanonicalPayloads(t *testing.T) {
	for payload, expected := range map[string]string{
		"\x12\x01m\x0a\x01c":                   "number 1 is unknown, mistyped, repeated or out of order",
		"\x12\x01m\x12\x01m":                   "number 2 is",
		"\x10\x01":                             "number 2 is",
		"\x32\x01x":                            "number 6 is",
		"\x0a\x00":                             "field claim_id: zero value",
		"\x0a\x81\x00c":                        "not minimal",
		"\x0a\x05c":                            "truncated",
		"\x0a\x01\xff":                         "UTF-8",
		"\x2a\x02\x10\x00":                     "field lines.billed_cents: zero value",
		strings.Repeat("a", MaxPayloadBytes+1): "expected at most",
	} {
		_, err := compileSubmit(t).Resolve([]byte(payload))
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkResolve(b *testing.B) {
	handler, payload := compileSubmit(b), encodeClaim(b)
	b.ReportAllocs()
	var resolver Resolver
	for b.Loop() {
		resolver.Reset()
		_, _ = resolver.Resolve(handler, payload)
	}
}

func BenchmarkEncodeJSON(b *testing.B) {
	fields, json := compileSubmit(b).Request, []byte(schematest.ClaimJSON)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = EncodeJSON(fields, json)
	}
}

func BenchmarkDecodeToJSON(b *testing.B) {
	fields, payload := compileSubmit(b).Request, encodeClaim(b)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = DecodeToJSON(fields, payload)
	}
}
