package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFastPathAcceptsOnlyWhatValidateValueAccepts(t *testing.T) {
	parts := rapid.SampledFrom([]byte{0, 1, 2, 9, 0x7f, 0x80, 0x81, 0xff})
	rapid.Check(t, func(t *rapid.T) {
		fields, err := compileStruct(drawFields(t, 0), 1)
		require.NoError(t, err)
		for _, encoded := range rapid.SliceOfN(rapid.SliceOfN(parts, 0, 12), 100, 100).Draw(t, "values") {
			for _, field := range fields {
				var expected, actual captures
				field.captureIndex = 0
				if length := field.acceptCommonValue(encoded, &actual); length > 0 {
					expectedLength, isZero, err := validateValue(&field, encoded, &expected)
					require.NoError(t, err)
					require.False(t, isZero || field.Repeated)
					require.Equal(t, expectedLength, length)
					require.Equal(t, expected, actual)
				}
			}
		}
	})
}
