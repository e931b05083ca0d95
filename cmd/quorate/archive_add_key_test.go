package main

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddKeyRefusesAMissingKeyFile(t *testing.T) {
	command := archiveAddKeyCommand{File: filepath.Join(t.TempDir(), "mistyped")}
	require.ErrorIs(t, command.Run(), fs.ErrNotExist)
	require.NoFileExists(t, command.File)
}
