package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestStreamUsesHTTP1OnlyWithANodeThatAcceptsIt(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		isProxy, isFirstRelease bool
		expectedVersions        []int
	}{
		"node":          {expectedVersions: []int{1}},
		"first release": {isFirstRelease: true, expectedVersions: []int{1, 2}},
		"proxy":         {isProxy: true, expectedVersions: []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			node := servertest.StartCluster(t, 1).Nodes[0]
			versions := make(chan int, 100)
			front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == wireconnect.QuorateServiceStreamProcedure {
					versions <- r.ProtoMajor
					if scenario.isFirstRelease && r.ProtoMajor == 1 {
						w.WriteHeader(http.StatusHTTPVersionNotSupported)
						return
					}
				}
				node.Server.ServeHTTP(w, r)
			}))
			server.ConfigureHTTPServer(front.Config)
			front.Start()
			defer front.Close()
			if !scenario.isProxy {
				node.URL = front.URL
			}
			connection, err := client.New(client.Config{URLs: []string{front.URL}, Token: servertest.Token, DisableDirectRouting: true})
			require.NoError(t, err)
			defer connection.Close()

			// The second claim spans many reads, in both directions.
			for _, fieldText := range []string{"short", strings.Repeat("C", 900_000)} {
				command := sampleCommand
				command.Request = strings.Replace(schematest.ClaimJSON, "2027-01-05", fieldText, 1)
				text, err := mustSubmit(t, connection, command).GetJSON()
				require.NoError(t, err)
				require.Contains(t, string(text), `"`+fieldText+`"`)
			}
			for _, expected := range scenario.expectedVersions {
				require.Equal(t, expected, <-versions)
			}
		})
	}
}
