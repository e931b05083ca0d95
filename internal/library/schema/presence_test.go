package schema

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// listPresenceVersions returns the command "submit" with "note" and "lines.units" each absent, optional and required.
func listPresenceVersions(t testing.TB) (versions []*Handler) {
	appendField := func(fields []*wire.Field, field *wire.Field, variant int) []*wire.Field {
		if field.Optional = variant == 1; variant == 0 {
			return fields
		}
		return append(fields, field)
	}
	for variant := range 9 {
		manifest := schematest.NewManifest()
		submit := manifest.Handlers[0]
		submit.Request[4].Fields = appendField(submit.Request[4].Fields, schematest.NewInt(3, "units"), variant/3)
		submit.Request = appendField(submit.Request, schematest.NewString(6, "note"), variant%3)
		module, err := Compile(manifest)
		require.NoError(t, err)
		versions = append(versions, module.GetHandler("submit"))
	}
	return versions
}

func FuzzPresenceGivesTheVerdictOfTheJSON(f *testing.F) {
	line, lineWithUnits := `{"procedure_code":"","billed_cents":0}`, `{"units":0,"procedure_code":"","billed_cents":0}`
	head, _, _ := strings.Cut(schematest.ClaimJSON, "[")
	for _, lines := range []string{"", line, lineWithUnits, line + "," + lineWithUnits, lineWithUnits + "," + line} {
		f.Add([]byte(head + "[" + lines + "]}"))
		f.Add([]byte(head + "[" + lines + `],"note":""}`))
	}
	versions := listPresenceVersions(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, sender := range versions {
			_ = sender.CheckPresence(input) // Arbitrary bytes must not panic.
			_, presence, err := EncodeRequest(sender.Request, input)
			if err != nil {
				continue
			}
			for _, receiver := range versions {
				_, expected := EncodeJSON(receiver.Request, input)
				actual := receiver.CheckPresence(presence)
				require.Equal(t, expected == nil, actual == nil, "JSON: %v; presence: %v", expected, actual)
			}
		}
	})
}

func TestPresenceErrorsNameTheField(t *testing.T) {
	versions := listPresenceVersions(t)
	plain, withUnits := versions[0], versions[6]
	require.EqualError(t, withUnits.CheckPresence(EncodeDeclaredPresence(plain.Request)), "field lines.units: is required")
	unknown, isUnknown := errors.AsType[*UnknownFieldError](plain.CheckPresence(EncodeDeclaredPresence(withUnits.Request)))
	require.True(t, isUnknown)
	require.NoError(t, unknown.Describe(plain.Handler))
	require.EqualError(t, unknown.Describe(withUnits.Handler), "field lines.units: is unknown")
	require.ErrorIs(t, plain.CheckPresence([]byte{1<<presenceFlagBits | presenceInAllFlag}), errMalformedPresence)
}
