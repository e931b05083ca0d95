package feedfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const cursorName, outputName = "cursors.json", "changes.jsonl"

// runKilledConsumer appends savedText to the output in directory, saves the cursors, and appends an incomplete line.
func runKilledConsumer(t *testing.T, directory, output, savedText string) error {
	cursors, err := openCursorFile(filepath.Join(directory, cursorName))
	require.NoError(t, err)
	defer cursors.closeFiles()
	if err := cursors.openOutput(filepath.Join(directory, output)); err != nil {
		return err
	}
	_, err = cursors.output.WriteString(savedText)
	require.NoError(t, err)
	require.NoError(t, cursors.saveCursors())
	_, err = cursors.output.WriteString("unsaved")
	return err
}

func requireOutput(t *testing.T, expected, directory, output string) {
	actual, err := os.ReadFile(filepath.Join(directory, output))
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestConsumerResumesInAMovedDirectory(t *testing.T) {
	original, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	require.NoError(t, runKilledConsumer(t, original, outputName, "1\n"))
	require.NoError(t, os.Rename(original, moved))
	require.NoError(t, runKilledConsumer(t, moved, outputName, "2\n"))
	requireOutput(t, "1\n2\nunsaved", moved, outputName)
}

func TestConsumerInACopiedDirectoryLeavesTheOriginalUnchanged(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	require.NoError(t, runKilledConsumer(t, original, outputName, "1\n"))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	for _, directory := range []string{original, copied} {
		require.NoError(t, runKilledConsumer(t, directory, outputName, "2\n"))
	}
	requireOutput(t, "1\n2\nunsaved", original, outputName)
	requireOutput(t, "1\n2\nunsaved", copied, outputName)
}

func TestAnotherOutputMustBeEmpty(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, runKilledConsumer(t, directory, outputName, "1\n"))
	require.NoError(t, runKilledConsumer(t, directory, "second", "2\n"))
	requireOutput(t, "1\n", directory, outputName)

	require.NoError(t, os.Symlink("second", filepath.Join(directory, "alias")))
	require.NoError(t, runKilledConsumer(t, directory, "alias", "3\n"))
	require.NoError(t, os.Rename(filepath.Join(directory, "second"), filepath.Join(directory, "renamed")))
	require.ErrorContains(t, runKilledConsumer(t, directory, "renamed", "4\n"), "renamed has 11 bytes")
	requireOutput(t, "2\n3\nunsaved", directory, "renamed")
}

func TestCopyOfACursorFileLeavesTheOriginalOutputUnchanged(t *testing.T) {
	directory := t.TempDir()
	original, copied := filepath.Join(directory, "original"), filepath.Join(directory, "copied")
	require.NoError(t, os.Mkdir(original, 0o700))
	require.NoError(t, runKilledConsumer(t, original, "../first", "1\n"))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	require.NoError(t, runKilledConsumer(t, original, "../first", "2\n"))
	require.NoError(t, runKilledConsumer(t, copied, "../second", "2\n"))
	requireOutput(t, "1\n2\nunsaved", directory, "first")
}

func TestCursorsAreSavedInTheTargetOfALink(t *testing.T) {
	directory := t.TempDir()
	linkPath, targetPath := filepath.Join(directory, "link.json"), filepath.Join(directory, "target.json")
	require.NoError(t, os.Symlink("target.json", linkPath))
	linked, err := openCursorFile(linkPath)
	require.NoError(t, err)
	linked.Cursors[0] = "saved"
	require.NoError(t, linked.saveCursors())
	_, err = openCursorFile(targetPath)
	require.ErrorContains(t, err, "another process")
	linked.closeFiles()

	target, err := openCursorFile(targetPath)
	require.NoError(t, err)
	defer target.closeFiles()
	require.Equal(t, "saved", target.Cursors[0])
}

// unsyncableFile is a regular file whose data never becomes durable.
type unsyncableFile struct{ *os.File }

func (unsyncableFile) Sync() error { return os.ErrInvalid }

func TestCursorsAreNotSavedBeforeARedirectedOutputIsDurable(t *testing.T) {
	cursorPath := filepath.Join(t.TempDir(), "cursors.json")
	cursors, err := openCursorFile(cursorPath)
	require.NoError(t, err)
	defer cursors.closeFiles()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	writer := &pageWriter{output: unsyncableFile{output}, cursors: cursors}
	require.NoError(t, writePage(writer, []int{1}, 0, "next"))
	require.ErrorIs(t, writer.saveCursors(), os.ErrInvalid)
	require.NoFileExists(t, cursorPath)
}
