package blobstore

import (
	"io"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatedSizeBeyondTheContentIsAnError(t *testing.T) {
	_, err := readContent(t.Context(), strings.NewReader("content"), math.MaxInt64, -1)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
