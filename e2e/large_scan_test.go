package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const largeScanModuleSource = `package main

import (
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/sdk"
)

type note struct {
	sdk.UnknownFields
	Rank int64  'quorate:"1,rank"'
	Text string 'quorate:"2,text"'
}

type noteRequest struct {
	DeskID string 'quorate:"1,desk_id"'
}

type scanResult struct {
	ByteCount int 'quorate:"1,byte_count"'
}

var (
	desks  = sdk.NewEntityType("desk")
	notes  = sdk.NewTable[note](desks, "notes")
	byRank = sdk.NewIndex(notes, "by_rank", "rank")
)

func putNote(ctx *sdk.Context, request noteRequest) (sdk.Empty, error) {
	notes.Put(ctx, request.DeskID, "k", note{Rank: 1, Text: strings.Repeat("x", 50_000)})
	return sdk.Empty{}, nil
}

func scanNotes(ctx *sdk.Context, _ noteRequest) (result scanResult, err error) {
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page := byRank.Scan(ctx, sdk.Range{}, cursor)
		for _, entry := range page.Entries {
			result.ByteCount += len(entry.Row.Text)
		}
		cursor = page.NextCursor
	}
	for index := range 2 {
		row, _ := notes.Get(ctx, "r0"+strconv.Itoa(1+index)+"/0", "k")
		result.ByteCount += len(row.Text)
	}
	return result, nil
}

var module = &sdk.Module{
	Name:        "notes",
	EntityTypes: []*sdk.EntityType{desks},
	Handlers: []sdk.Handler{
		sdk.Command("put_note", putNote, desks.Declare("{desk_id}")),
		sdk.Query("scan_notes", scanNotes, desks.Declare("{desk_id}")),
	},
}

func init() { sdk.Register(module) }

func main() {}
`

func TestQueryWithMegabytesOfPagesAndRemoteReadsLogsNothing(t *testing.T) {
	t.Parallel()
	const noteCount, noteBytes = 44, 50_000
	directory := copyModuleSources(t, ticketsDirectory)
	require.NoError(t, os.Remove(filepath.Join(directory, "main_test.go")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(strings.ReplaceAll(largeScanModuleSource, "'", "`")), 0o600))
	c := startFeedCluster(t, localcluster.Options{NodeCount: 3, ReplicaCount: 3, PartitionCount: 4, ModuleDirectory: directory})
	for index := range noteCount {
		_, err := c.Client.Submit(t.Context(), client.Command{Module: "notes", Name: "put_note", Request: fmt.Sprintf(`{"desk_id":"r%02d/%d"}`, index%4, index/4)})
		require.NoError(t, err)
	}
	var scanned struct {
		ByteCount int `json:"byte_count"`
	}
	waitUntil(t, func() error {
		result, err := c.Client.Query(t.Context(), client.Query{Module: "notes", Name: "scan_notes", Request: `{"desk_id":"r00/0"}`})
		if err != nil {
			return err
		}
		require.Nil(t, result.Rejection)
		return result.Decode(&scanned)
	})
	require.Equal(t, (noteCount+2)*noteBytes, scanned.ByteCount)
	for _, node := range c.Nodes {
		metrics := sendHTTP(t, http.MethodGet, node.URL+"/metrics", "", "Authorization", "Bearer "+c.GetClusterFile().Token)
		require.Equal(t, "0", regexp.MustCompile(`step="partition.propose_query"} (\S+)`).FindStringSubmatch(string(metrics.body))[1])
	}
}
