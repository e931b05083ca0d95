//go:build long

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPayerExampleRunsAsDocumented(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("../examples/payer")
	require.NoError(t, err)
	followPage(t, "modules/payer.md", executable, "examples/payer", directory)
}
