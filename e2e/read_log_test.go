package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/readlog"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func (c feedCluster) listReads(arguments ...string) []readlog.Entry {
	c.t.Helper()
	return parseJSONLines[readlog.Entry](c.t, c.runCommand(0, append([]string{"audit", "reads", "--json"}, arguments...)...).stdout)
}

// postQuery returns the status of a query over HTTP.
func postQuery(t *testing.T, nodeURL, token, target, body string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, nodeURL+"/v1/queries/"+target, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestLogOfReadsHasEveryKindOfReadAndOnlyIDs(t *testing.T) {
	t.Parallel()
	c := jobCluster{startFeedCluster(t, localcluster.Options{NodeCount: 3, ReplicaCount: 3, PartitionCount: 2, ModuleDirectory: "../internal/testmodules/billing"})}
	c.runCommand(0, "feed", "enable")
	c.putCharges(`"account_id": "r00/A", "payee_id": "r01/P", "key_prefix": "diagnosis", "count": 3, "amount_cents": 5`)
	c.waitForJob(c.startJob("audit", "j", `"step": 1`), isJobFinished)
	secret, token, err := c.Client.CreateToken(t.Context(), client.TokenRequest{Name: "analyst", Roles: []string{"submit", "read", "audit", "feed"}})
	require.NoError(t, err)
	analyst, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Token: secret, TrustRootFile: c.GetClusterFile().TrustRoot})
	require.NoError(t, err)
	t.Cleanup(analyst.Close)

	const request = `{"account_id": "r00/A", "key": "diagnosis"}`
	_, err = analyst.Query(t.Context(), client.Query{Module: "billing", Name: "list_visits", Request: request})
	require.NoError(t, err)
	expected := []string{"query billing/list_visits 3 [billing_account:r00/A]"}
	for _, node := range c.Nodes {
		waitUntil(t, func() error {
			if status := postQuery(t, node.URL, secret, "billing/sum_charges", request); status != http.StatusOK {
				return fmt.Errorf("the status is %d", status)
			}
			return nil
		})
		expected = append(expected, "query billing/sum_charges 1 [billing_account:r00/A]")
	}
	result, err := analyst.Submit(t.Context(), client.Command{Module: "billing", Name: "delete_charge", Request: `{"account_id": "r00/B"}`})
	require.NoError(t, err)
	require.NoError(t, analyst.VerifyReceipt(t.Context(), result.Receipt))
	expected = append(expected, "proof billing/ 1 []")
	var actual []string
	for _, read := range c.listReads("--caller", token.ID) {
		actual = append(actual, fmt.Sprint(read.Kind, " ", read.Module, "/", read.Handler, " ", read.RowCount, " ", read.Entities))
		require.Equal(t, readlog.Caller{Subject: "analyst", Roles: token.Roles, TokenID: token.ID, Address: "127.0.0.1"}, read.Caller)
	}
	require.Equal(t, expected, actual)

	exported := c.runCommand(0, "feed", "export", "billing_account/charges").stdout
	c.runCommand(0, "feed", "read", "--from", "start")
	rowCounts := map[string]uint64{}
	for _, read := range c.listReads("--entity", "r00/A", "--caller", "initial") {
		rowCounts[read.Kind] += read.RowCount
	}
	require.EqualValues(t, strings.Count(exported, "\n"), rowCounts[readlog.KindExport])
	require.GreaterOrEqual(t, rowCounts[readlog.KindFeed], uint64(4))
	require.NotContains(t, c.runCommand(0, "audit", "reads", "--json").stdout, "diagnosis")
	require.Empty(t, c.listReads("--entity", "r00/unread"))
	require.Contains(t, c.runCommand(2, "audit", "reads", "--entity", "").stderr, "--entity is empty")

	paths, err := filepath.Glob(filepath.Join(c.Directory, "archive", "reads", "*", "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NotContains(t, string(content), "billing")
}

func TestLogOfReadsNamesTheEntitiesOfAnIndexScan(t *testing.T) {
	t.Parallel()
	c := &ticketCluster{feedCluster: startFeedCluster(t, localcluster.Options{NodeCount: 1, ReplicaCount: 1, PartitionCount: 4, ModuleDirectory: "../" + ticketsDirectory})}
	require.NoError(t, c.putTickets(0, 3).Wait())
	c.requireEveryTicket(client.ConsistencyStrong, nil)
	reads := c.listReads("--entity", "desk:b002")
	require.Len(t, reads, 1)
	require.EqualValues(t, 6, reads[0].RowCount)
	require.Subset(t, reads[0].Entities, []string{"desk:a000", "desk:a001", "desk:a002", "desk:b000", "desk:b001"})
}
