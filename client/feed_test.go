package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/server"
)

func TestFollowChangesYieldsEveryPageOnceBeforeItsFinalError(t *testing.T) {
	const pageCount = 30
	for name, finalPage := range map[string]struct {
		status int
		body   string
	}{
		"cursor_lost":   {http.StatusConflict, `{"code": "cursor_lost"}`},
		"decode a page": {http.StatusOK, `{"records": [{"leaf_index": "x"}], "cursor": "0", "remaining_count": 1}`},
	} {
		var requestCount atomic.Int64
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch index, err := strconv.Atoi(r.URL.Query().Get("cursor")); {
			case err != nil || requestCount.Add(1)%7 == 0:
				http.Error(w, `{"code": "unavailable"}`, http.StatusServiceUnavailable)
			case index == pageCount:
				http.Error(w, finalPage.body, finalPage.status)
			default:
				fmt.Fprintf(w, `{"records": [{"leaf_index": %d}], "cursor": "%d", "remaining_count": 1}`, index, index+1)
			}
		}))
		server.ConfigureHTTPServer(node.Config)
		node.Start()
		t.Cleanup(node.Close)
		connection, err := client.New(client.Config{URLs: []string{node.URL}, Token: "token", DisableRetries: true})
		require.NoError(t, err)
		t.Cleanup(connection.Close)

		var nextLeafIndex uint64
		var lastErr error
		for page, err := range connection.FollowChanges(t.Context(), client.ChangeRequest{Cursor: "0"}) {
			if lastErr = err; err == nil {
				require.Equal(t, nextLeafIndex, page.Records[0].LeafIndex)
				nextLeafIndex++
			}
		}
		require.EqualValues(t, pageCount, nextLeafIndex)
		require.ErrorContains(t, lastErr, name)
	}
}
