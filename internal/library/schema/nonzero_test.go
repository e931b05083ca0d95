package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestNonzeroFieldMayBeAbsentButNotZero(t *testing.T) {
	fields := []*wire.Field{{Number: 1, Name: "units", Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64, Optional: true, Nonzero: true}}
	for document, expectedError := range map[string]string{
		`{}`: "", `{"units": -1}`: "", `{"units": 0}`: "must not be 0", `{"units": -0}`: "must not be 0", `{"units": 0.5}`: "expected an integer",
	} {
		if _, err := EncodeJSON(fields, []byte(document)); expectedError == "" {
			require.NoError(t, err, document)
		} else {
			require.ErrorContains(t, err, expectedError, document)
		}
	}
}
