package group

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseNodeID(f *testing.F) {
	f.Add("n12")
	f.Fuzz(func(t *testing.T, name string) {
		if id, err := ParseNodeID(name); err == nil {
			require.NotZero(t, id)
			require.Equal(t, name, id.String())
		}
	})
}
