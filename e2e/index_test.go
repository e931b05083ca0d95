package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	ticketsDirectory = "internal/testmodules/tickets"
	// ticketTagCount tags of each ticket make each partition's build take several steps.
	ticketTagCount = 20
)

// copyModuleSources returns a copy of directory, which is relative to the repository, in a Go module of its own.
func copyModuleSources(t testing.TB, directory string) string {
	root := t.TempDir()
	for _, tree := range []string{"sdk", directory} {
		require.NoError(t, os.CopyFS(filepath.Join(root, tree), os.DirFS(filepath.Join("..", tree))))
	}
	for _, name := range []string{"go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join("..", name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(root, name), content, 0o600))
	}
	return filepath.Join(root, directory)
}

// ticketCluster has the tickets that it has put in expected, as "DESK/KEY".
type ticketCluster struct {
	feedCluster
	expected []string
	// session, which may be nil, is that of the puts.
	session *client.Session
}

// putTickets retries through faults. Each ticket is on two desks, which are mostly on two partitions.
func (c *ticketCluster) putTickets(firstNumber, ticketCount int) *errgroup.Group {
	var puts errgroup.Group
	for number := firstNumber; number < firstNumber+ticketCount; number++ {
		desks, key, tags := [2]string{fmt.Sprintf("a%03d", number), fmt.Sprintf("b%03d", number)}, fmt.Sprint("k", number), []string{"all"}
		for tag := range ticketTagCount {
			tags = append(tags, fmt.Sprint("t", tag))
		}
		request, err := json.Marshal(map[string]any{"desk_id": desks[0], "other_desk_id": desks[1], "key": key,
			"ticket": map[string]any{"owner": fmt.Sprint("o", number%2), "revision": 1, "priority": -number, "tags": tags}})
		require.NoError(c.t, err)
		c.expected = append(c.expected, desks[0]+"/"+key, desks[1]+"/"+key)
		puts.Go(func() error {
			for { // put_ticket is idempotent, so a new command ID is safe.
				_, err := c.Client.Submit(c.t.Context(), client.Command{Module: "tickets", Name: "put_ticket", Request: string(request), Session: c.session})
				if code := client.GetCode(err); err == nil || c.t.Context().Err() != nil || !code.IsRetryable() && code != client.CodeTooOld {
					return err
				}
			}
		})
	}
	return &puts
}

// requireEveryTicket walks the tag "all". A page may fail, as during a build, but none may be wrong.
func (c *ticketCluster) requireEveryTicket(consistency client.Consistency, session *client.Session) {
	var listed []string
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		var page struct {
			Tickets []struct {
				DeskID string `json:"desk_id"`
				Key    string `json:"key"`
			} `json:"tickets"`
			Cursor string `json:"cursor"`
		}
		waitUntil(c.t, func() error {
			result, err := c.Client.Query(c.t.Context(), client.Query{Module: "tickets", Name: "list_tickets", Consistency: consistency, Session: session,
				Request: fmt.Sprintf(`{"owner":"o0","index":"by_tag","prefix":"all","limit":70,"cursor":%q}`, cursor)})
			if err != nil {
				return err
			}
			require.Nil(c.t, result.Rejection)
			return result.Decode(&page)
		})
		for _, ticket := range page.Tickets {
			listed = append(listed, ticket.DeskID+"/"+ticket.Key)
		}
		cursor = page.Cursor
	}
	require.Equal(c.t, slices.Sorted(slices.Values(c.expected)), listed)
}

func TestIndexEqualsItsTableThroughABuildARollbackAndARestore(t *testing.T) {
	t.Parallel()
	earlierDirectory := copyModuleSources(t, ticketsDirectory)
	source, err := os.ReadFile(filepath.Join(earlierDirectory, "main.go"))
	require.NoError(t, err)
	earlierSource := strings.Replace(string(source), `"by_tag", "tags"`, `"by_tag", "owner"`, 1)
	require.NoError(t, os.WriteFile(filepath.Join(earlierDirectory, "main.go"), []byte(earlierSource), 0o600))
	require.NoError(t, os.Remove(filepath.Join(earlierDirectory, "main_test.go")))
	c := &ticketCluster{feedCluster: startFeedCluster(t, localcluster.Options{NodeCount: 3, ReplicaCount: 3, PartitionCount: 4, ModuleDirectory: earlierDirectory})}
	require.NoError(t, c.putTickets(0, 200).Wait())

	c.runCommand(0, "module", "deploy", filepath.Join("..", ticketsDirectory))
	puts := c.putTickets(200, 50)
	c.Nodes[0].Kill()
	require.NoError(t, puts.Wait())
	c.requireEveryTicket(client.ConsistencyStrong, nil)
	require.NoError(t, c.Nodes[0].Start())
	require.NoError(t, c.WaitUntilServing(t.Context()))
	c.testInterfaces()
	backupFlags := []string{"--url", t.TempDir(), "--key-file", filepath.Join(t.TempDir(), "keys")}
	c.runCommand(0, append([]string{"backup", "create", "--new-key"}, backupFlags...)...)

	modules, err := c.Client.ListModules(t.Context())
	require.NoError(t, err)
	require.NoError(t, c.Client.RollBack(t.Context(), "tickets", modules[0].Versions[0].CodeHash))
	require.NoError(t, c.putTickets(250, 20).Wait())
	session := &client.Session{}
	require.NoError(t, c.Client.RollBack(t.Context(), "tickets", modules[0].Versions[1].CodeHash, session))
	require.NotEmpty(t, session.GetToken())
	c.requireEveryTicket(client.ConsistencySession, session)
	session = &client.Session{} // So does the token of strong pages.
	c.requireEveryTicket(client.ConsistencyStrong, session)
	c.requireEveryTicket(client.ConsistencySession, session)
	c.session = &client.Session{} // The tokens of writes suffice too.
	require.NoError(t, c.putTickets(280, 20).Wait())
	c.requireEveryTicket(client.ConsistencySession, c.session)
	c.session = nil

	require.NoError(t, c.WaitUntilArchived(t.Context()))
	require.NoError(t, c.ReplaceWithRestore(t.Context(), backupFlags))
	require.NoError(t, localcluster.StartNodes(c.Nodes...))
	require.NoError(t, c.WaitUntilServing(t.Context()))
	require.NoError(t, c.putTickets(270, 10).Wait())
	c.requireEveryTicket(client.ConsistencyStrong, nil)
}

// testInterfaces requires that ticket 249 has the least priority.
func (c *ticketCluster) testInterfaces() {
	const ownRequest = `{"owner":"o1","index":"by_owner","prefix":"o1","limit":1}`
	require.Contains(c.t, c.runCommand(0, "query", "tickets", "list_tickets", ownRequest).stdout, `"desk_id":"a249"`)
	waitUntil(c.t, func() error {
		if status := c.runCommand(0, "status").stdout; !strings.Contains(status, "Index tickets/by_tag: ready.") {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
	file := c.GetClusterFile()
	file.Token = c.createToken("--role", "read", "--tenant", "o1")
	queryAsTenant := func(request string) (response *httpResponse) {
		waitUntil(c.t, func() error {
			response = (&devCluster{ClusterFile: file}).callNode(c.t, 1, http.MethodPost, "/v1/queries/tickets/list_tickets", request)
			if !strings.Contains(string(response.body), `"result"`) && response.Rejection.Code == "" {
				return fmt.Errorf("the answer is %s", response.body)
			}
			return nil
		})
		return response
	}
	require.Contains(c.t, string(queryAsTenant(ownRequest).body), `"desk_id":"a249"`)
	for _, request := range []string{`{"owner":"o1","index":"by_owner","prefix":"o0"}`, `{"owner":"o1","index":"by_owner"}`, `{"owner":"o1","index":"open"}`} {
		require.Equal(c.t, "forbidden", queryAsTenant(request).Rejection.Code)
	}
	require.Equal(c.t, "invalid_cursor", queryAsTenant(`{"owner":"o1","index":"by_owner","prefix":"o1","cursor":"x"}`).Rejection.Code)
}
