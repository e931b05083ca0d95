//go:build long

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestLogOfReadsExampleRuns(t *testing.T) {
	t.Parallel()
	followPage(t, "operating/reads.md", executable)
}

func formatSumRequest(accountID string) string { return fmt.Sprintf(`{"account_id": %q}`, accountID) }

func (c feedCluster) restartNodes() {
	require.NoError(c.t, localcluster.StartNodes(c.Nodes...))
	require.NoError(c.t, c.WaitUntilServing(c.t.Context()))
}

func TestLogOfReadsSurvivesAnOutageAKillARekeyAndARestore(t *testing.T) {
	c := startJobCluster(t, 1, localcluster.Options{NodeCount: 1, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: ".", KeyFile: provision.DefaultBackupKeysName}, Interval: config.Duration(config.DefaultFullBackupInterval)}
	}})
	c.runCommand(0, "backup", "create", "--on-nodes")
	archivePath, keysPath := filepath.Join(c.Directory, "archive"), filepath.Join(c.Directory, "archive-keys")
	require.NoError(t, os.Rename(archivePath, archivePath+".away"))
	require.NoError(t, os.Mkdir(archivePath, 0o700)) // An empty mount point.
	queryJSON(t, c.Cluster, "billing", "sum_charges", formatSumRequest("r00/outage"))
	require.ErrorContains(t, c.Client.FlushReadLog(t.Context(), c.Nodes[0].URL), "that the archive lacks")
	require.Contains(t, c.runCommand(1, "audit", "reads").stderr, "not a readable archive")
	localcluster.KillNodes(c.Nodes...)
	require.NoError(t, os.Remove(archivePath))
	require.NoError(t, os.Rename(archivePath+".away", archivePath))
	c.restartNodes()
	require.Len(t, c.listReads("--entity", "r00/outage"), 1)

	runCommand(t, 0, "archive", "add-key", keysPath)
	c.runCommand(0, "archive", "rekey")
	keepFirstKey(t, keysPath)

	require.NoError(t, c.ReplaceWithRestore(t.Context(), []string{"--url", c.Directory, "--key-file", filepath.Join(c.Directory, provision.DefaultBackupKeysName)}))
	c.restartNodes()
	queryJSON(t, c.Cluster, "billing", "sum_charges", formatSumRequest("r00/outage"))
	require.Len(t, c.listReads("--entity", "r00/outage"), 2)
}

func TestStrictLogOfReadsLosesNothingWithANodeAndALocation(t *testing.T) {
	c := startJobCluster(t, 1, localcluster.Options{NodeCount: 1, ArchiveLocationCount: 3, ConfigureNode: func(node *config.Node) { node.Cluster.StrictReadLog = true }})
	archive, err := c.LoadArchive()
	require.NoError(t, err)
	locations := archive.ListLocations()
	moveLocation := func(index int, from, to string) {
		require.NoError(t, os.Rename(locations[index].URL+from, locations[index].URL+to))
	}
	postSum := func() int {
		return postQuery(t, c.Nodes[0].URL, c.GetClusterFile().Token, "billing/sum_charges", formatSumRequest("r00/http"))
	}
	moveLocation(0, "", ".away")
	require.Equal(t, http.StatusOK, postSum())
	moveLocation(1, "", ".away")
	require.Equal(t, http.StatusServiceUnavailable, postSum())
	require.Contains(t, c.runCommand(1, "query", "billing", "sum_charges", formatSumRequest("r00/refused"), "--timeout", "1s").stderr, "cannot record the read")
	moveLocation(0, ".away", "")
	moveLocation(1, ".away", "")
	waitUntil(t, func() error { // The repair gives the first location the record that it has missed.
		paths, err := filepath.Glob(filepath.Join(locations[0].URL, "reads", "*", "*", "*"))
		if err == nil && len(paths) == 0 {
			return fmt.Errorf("%s has no record of a read", locations[0].URL)
		}
		return err
	})

	var answered sync.Map
	var answerCount atomic.Int64
	var readers sync.WaitGroup
	ctx, stopReading := context.WithCancel(t.Context())
	defer stopReading()
	for reader := range 16 {
		readers.Go(func() {
			for number := 0; ctx.Err() == nil; number++ {
				accountID := fmt.Sprintf("r0%d/%d-%d", reader%2, reader, number)
				if _, err := c.Client.Query(ctx, client.Query{Module: "billing", Name: "sum_charges", Request: formatSumRequest(accountID)}); err == nil {
					answered.Store("billing_account:"+accountID, true)
					answerCount.Add(1)
				}
			}
		})
	}
	waitUntil(t, func() error {
		if count := answerCount.Load(); count < 500 {
			return fmt.Errorf("%d reads are answered", count)
		}
		return nil
	})
	localcluster.KillNodes(c.Nodes...)
	stopReading()
	readers.Wait()
	require.NoError(t, c.Nodes[0].WipeData())
	require.NoError(t, os.RemoveAll(locations[2].URL))
	for _, read := range c.listReads() {
		answered.Delete(read.Entities[0])
	}
	for entity := range answered.Range {
		t.Errorf("the answered read of %s has no record", entity)
	}
}
