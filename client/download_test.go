package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/server"
)

func TestPageTimesOutOnlyIfItsBodyStopsArriving(t *testing.T) {
	t.Parallel()
	const requestTimeout, stalledCursor = 3 * time.Second, "stalled"
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for range 15 {
			fmt.Fprint(w, " ")
			if w.(http.Flusher).Flush(); r.FormValue("cursor") == stalledCursor {
				<-r.Context().Done()
				return
			}
			time.Sleep(requestTimeout / 10)
		}
		fmt.Fprint(w, `{"cursor": "next"}`)
	}))
	server.ConfigureHTTPServer(node.Config)
	node.Start()
	defer node.Close()
	connection, err := client.New(client.Config{URLs: []string{node.URL}, Token: "token", RequestTimeout: requestTimeout})
	require.NoError(t, err)
	defer connection.Close()

	stalledErr := make(chan error, 1)
	go func() {
		_, err := connection.ReadChanges(t.Context(), client.ChangeRequest{Cursor: stalledCursor})
		stalledErr <- err
	}()
	page, err := connection.ReadChanges(t.Context(), client.ChangeRequest{Cursor: "slow"})
	require.NoError(t, err)
	require.Equal(t, "next", page.Cursor)
	require.Equal(t, client.CodeUnavailable, client.GetCode(<-stalledErr))
}
