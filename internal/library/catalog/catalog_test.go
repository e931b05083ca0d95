package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func mustCompile(t *testing.T, source *wire.Catalog) *Catalog {
	catalog, err := Compile(source)
	require.NoError(t, err)
	return catalog
}

func TestRetryBuildsTheSameCommandAfterRollback(t *testing.T) {
	second := schematest.NewManifestWithNote()
	request := []byte(`{"note":"x",` + schematest.ClaimJSON[1:])
	original, err := mustCompile(t, schematest.NewCatalog(schematest.NewManifest(), second)).BuildCommand(nil, "claims", "submit", request)
	require.NoError(t, err)
	require.Equal(t, "member:r01/M17", original.Home)

	source := schematest.NewCatalog(schematest.NewManifest(), second)
	source.Modules[0].ActiveCodeHash = schematest.GetCodeHash(0)
	rolledBack := mustCompile(t, source)
	retry, err := rolledBack.BuildCommand(nil, "claims", "submit", request)
	require.NoError(t, err)
	require.Equal(t, original, retry)

	_, err = rolledBack.BuildCommand(nil, "claims", "submit", []byte(`{"note":1}`))
	require.EqualError(t, err, "field note: is unknown", "the active version's error")
}

func TestRefusalCodes(t *testing.T) {
	deployed := mustCompile(t, schematest.NewCatalog(schematest.NewManifest()))
	staged := schematest.NewCatalog(schematest.NewManifest())
	staged.Modules[0].ActiveCodeHash = nil
	for _, test := range []struct {
		catalog               *Catalog
		module, handler, json string
		expected              wire.Code
	}{
		{nil, "claims", "submit", "{}", wire.Code_CODE_UNAVAILABLE},
		{mustCompile(t, nil), "claims", "submit", "{}", wire.Code_CODE_UNAVAILABLE},
		{mustCompile(t, staged), "claims", "submit", "{}", wire.Code_CODE_UNAVAILABLE},
		{mustCompile(t, &wire.Catalog{}), "claims", "submit", "{}", wire.Code_CODE_NOT_FOUND},
		{deployed, "claims", "get", "{}", wire.Code_CODE_NOT_FOUND},
		{deployed, "claims", "record", "{}", wire.Code_CODE_NOT_FOUND},
		{deployed, "claims", "submit", "{}", wire.Code_CODE_INVALID_REQUEST},
		{deployed, "claims", "submit", strings.Repeat(" ", 1<<20+1), wire.Code_CODE_TOO_LARGE},
	} {
		_, err := test.catalog.BuildCommand(nil, test.module, test.handler, []byte(test.json))
		var refusal *Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, test.expected, refusal.Code, refusal.Message)
	}
}

func TestResultIsDecodedByItsOwnVersion(t *testing.T) {
	second := schematest.NewManifest()
	second.Handlers[1].Result[0].Name = "renamed"
	catalog := mustCompile(t, schematest.NewCatalog(schematest.NewManifest(), second))
	for index, expected := range []string{`{"member_id":"m"}`, `{"renamed":"m"}`} {
		decoded, err := catalog.DecodeResult(schematest.GetCodeHash(index), "get", []byte("\x0a\x01m"))
		require.NoError(t, err)
		require.Equal(t, expected, string(decoded))
	}
	_, err := catalog.DecodeResult(schematest.GetCodeHash(2), "get", nil)
	require.Error(t, err)
}

func TestIsNewerComparesEpochFirst(t *testing.T) {
	catalog := mustCompile(t, &wire.Catalog{Epoch: 2, LogIndex: 5})
	require.True(t, catalog.IsNewer(&wire.Catalog{Epoch: 3, LogIndex: 1}))
	require.True(t, catalog.IsNewer(&wire.Catalog{Epoch: 2, LogIndex: 6}))
	require.False(t, catalog.IsNewer(&wire.Catalog{Epoch: 1, LogIndex: 9}))
	require.False(t, catalog.IsNewer(nil))
}
