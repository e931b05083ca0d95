package feedfile

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/process/server"
)

// consumerFixture serves treeSize records for every partition. A cursor of another epoch is lost.
type consumerFixture struct {
	t               *testing.T
	client          *client.Client
	directory       string
	epoch, treeSize atomic.Uint64
}

func newConsumerFixture(t *testing.T, treeSize uint64) *consumerFixture {
	f, mux := &consumerFixture{t: t, directory: t.TempDir()}, http.NewServeMux()
	f.treeSize.Store(treeSize)
	mux.HandleFunc("/v1/partitions/{partition}/{resource}", f.servePage)
	node := httptest.NewUnstartedServer(mux)
	server.ConfigureHTTPServer(node.Config)
	node.Start()
	t.Cleanup(node.Close)
	var err error
	f.client, err = client.New(client.Config{URLs: []string{node.URL}, Token: "token"})
	require.NoError(t, err)
	t.Cleanup(f.client.Close)
	return f
}

func (f *consumerFixture) servePage(w http.ResponseWriter, r *http.Request) {
	partition, _ := strconv.Atoi(r.PathValue("partition"))
	formatCursor := func(leafIndex uint64) string {
		return string(feed.AppendCursor(nil, uint32(partition), feed.Position{Epoch: f.epoch.Load(), LeafIndex: leafIndex}))
	}
	page := client.ChangePage{Cursor: formatCursor(f.treeSize.Load()), NextLeafIndex: f.treeSize.Load()}
	position, err := feed.ParseCursor(r.FormValue("cursor"), uint32(partition))
	if err == nil && position.Epoch != f.epoch.Load() {
		http.Error(w, `{"code": "cursor_lost"}`, http.StatusConflict)
		return
	}
	entityType, table, _ := strings.Cut(r.FormValue("table"), "/")
	for leafIndex := position.LeafIndex; leafIndex < page.NextLeafIndex; leafIndex++ {
		page.Records = append(page.Records, client.ChangeRecord{
			Partition: partition, LeafIndex: leafIndex, Cursor: formatCursor(leafIndex + 1),
			Changes: []client.RowChange{{EntityType: entityType, Table: table}},
		})
	}
	_ = json.MarshalWrite(w, page)
}

func (f *consumerFixture) readChanges(cursorFileName, output string, partition int, tables ...string) error {
	return ReadChanges(f.t.Context(), Source{Client: f.client, Partitions: []int{partition}, Tables: tables}, ReadOptions{
		CursorPath: filepath.Join(f.directory, cursorFileName), OutputPath: filepath.Join(f.directory, output),
	})
}

func (f *consumerFixture) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(f.directory, name))
	require.NoError(f.t, err)
	return string(content)
}

func (f *consumerFixture) writeFile(name, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, name), []byte(content), fileMode))
}

// appendUnsavedRecords leaves the files of a consumer that was killed two records after a save, and returns the saved output.
func (f *consumerFixture) appendUnsavedRecords() string {
	require.NoError(f.t, f.readChanges(cursorName, outputName, 0))
	savedCursors, savedOutput := f.readFile(cursorName), f.readFile(outputName)
	f.treeSize.Add(2)
	require.NoError(f.t, f.readChanges(cursorName, outputName, 0))
	f.writeFile(cursorName, savedCursors)
	return savedOutput
}

func TestOutputOfAnotherCursorFileIsRefused(t *testing.T) {
	f := newConsumerFixture(t, 2)
	require.NoError(t, f.readChanges(cursorName, outputName, 0))
	require.ErrorContains(t, f.readChanges("new.json", outputName, 1), "expected that file or an empty one")
	f.writeFile("copy.json", f.readFile(cursorName))
	require.ErrorContains(t, f.readChanges("copy.json", outputName, 1), "is a copy")
}

func TestRecordsOfAnotherPartitionOrTableAreNeverTruncated(t *testing.T) {
	for otherPartition, otherTable := range []string{"account/other", "account/total"} {
		f := newConsumerFixture(t, 0)
		require.NoError(t, f.readChanges(cursorName, outputName, 0, "account/total"))
		f.treeSize.Store(2)
		require.NoError(t, f.readChanges("other.json", outputName, otherPartition, otherTable))
		expected := f.readFile(outputName)
		require.ErrorContains(t, f.readChanges(cursorName, outputName, 0, "account/total"), "needs an output of its own")
		require.NoError(t, f.readChanges(cursorName, "own.jsonl", 0, "account/total"))
		require.Equal(t, expected, f.readFile(outputName))
	}
}

// The second consumer's table filter produces the records that a token of another module would select.
func TestUnfilteredConsumerNeverTruncatesASharedOutput(t *testing.T) {
	f := newConsumerFixture(t, 0)
	require.NoError(t, f.readChanges(cursorName, outputName, 0))
	f.treeSize.Store(2)
	require.NoError(t, f.readChanges("other.json", outputName, 0, "provider/ledger"))
	expected := f.readFile(outputName)
	require.Contains(t, expected, "provider")
	require.ErrorContains(t, f.readChanges(cursorName, outputName, 0), "other.json")

	// The records also outlast their owner's rotation, and that of the first consumer.
	require.NoError(t, f.readChanges("other.json", "rotated.jsonl", 0, "provider/ledger"))
	require.ErrorContains(t, f.readChanges(cursorName, outputName, 0), "needs an output of its own")
	require.NoError(t, f.readChanges(cursorName, "own.jsonl", 0))
	require.Equal(t, expected, f.readFile(outputName))
	require.Equal(t, 2, strings.Count(f.readFile("own.jsonl"), "\n"))
}

func TestOutputWithoutAnOwnerFileResumes(t *testing.T) {
	f := newConsumerFixture(t, 2)
	f.appendUnsavedRecords()
	require.NoError(t, os.Remove(filepath.Join(f.directory, "."+outputName+".owner")))
	require.NoError(t, f.readChanges(cursorName, outputName, 0))
	require.Equal(t, 4, strings.Count(f.readFile(outputName), "\n"))
}

func TestAppendedRowsAreNeverTruncated(t *testing.T) {
	f := newConsumerFixture(t, 2)
	f.appendUnsavedRecords()
	expected := f.readFile(outputName) + `{"table":"total","row":{}}` + "\n"
	f.writeFile(outputName, expected)
	require.ErrorContains(t, f.readChanges(cursorName, outputName, 0), "another writer's lines")
	require.Equal(t, expected, f.readFile(outputName))
}

func TestRotationInAMovedDirectoryRepeatsNoRecord(t *testing.T) {
	f := newConsumerFixture(t, 2)
	savedOutput, moved := f.appendUnsavedRecords(), filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(f.directory, moved))
	f.directory = moved
	require.NoError(t, f.readChanges(cursorName, "second.jsonl", 0))
	require.Equal(t, savedOutput, f.readFile(outputName))
	require.Equal(t, 2, strings.Count(f.readFile("second.jsonl"), "\n"))
}

func TestExportReplacesOnlyLostCursors(t *testing.T) {
	f := newConsumerFixture(t, 2)
	savedOutput := f.appendUnsavedRecords()
	exportRows := func(replacesCursors bool) error {
		source := Source{f.client, []int{0}, []string{"account/items"}, replacesCursors}
		return ExportRows(t.Context(), source, filepath.Join(f.directory, cursorName), io.Discard)
	}
	require.ErrorContains(t, exportRows(false), "has valid cursors for partitions [0]")
	f.epoch.Add(1)
	require.NoError(t, exportRows(false))
	f.treeSize.Add(1)
	require.NoError(t, exportRows(true))
	require.NoError(t, f.readChanges(cursorName, outputName, 0))
	require.Equal(t, savedOutput, f.readFile(outputName))
}

// killedOutput takes a part of a page, and then ends the run before another save.
type killedOutput struct{}

func (killedOutput) Write([]byte) (int, error) { return 1, io.ErrClosedPipe }

func TestCursorIsSavedBeforeTheFirstRecordIsWritten(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		f := newConsumerFixture(t, 2)
		readChanges := func(output io.Writer) error {
			return ReadChanges(t.Context(), Source{Client: f.client, Partitions: []int{0}},
				ReadOptions{CursorPath: filepath.Join(f.directory, cursorName), Output: output})
		}
		require.ErrorIs(t, readChanges(killedOutput{}), io.ErrClosedPipe)
		var output strings.Builder
		if isLost {
			f.epoch.Add(1)
			require.Equal(t, client.CodeCursorLost, client.GetCode(readChanges(&output)))
		} else {
			require.NoError(t, readChanges(&output))
			require.Equal(t, 2, strings.Count(output.String(), "\n"))
		}
	}
}

func TestReleasedConsumerThatWasKilledBeforeItsFirstCursorResumes(t *testing.T) {
	f := newConsumerFixture(t, 2)
	require.NoError(t, f.readChanges(cursorName, outputName, 0))
	expected := f.readFile(outputName)
	f.writeFile(cursorName, `{"format_version": 1, "cursors": {}, "output_path": "`+outputName+`"}`)
	require.NoError(t, f.readChanges(cursorName, outputName, 0))
	require.Equal(t, expected, f.readFile(outputName))
}
