//go:build long

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// decisionTest has two partitions, and a gateway that answers every send with one status. Its listing is the stub's.
type decisionTest struct {
	*lineageTest
	nightly *nightlyTest
	mutex   sync.Mutex
	// sendQueries has the query string of each send.
	sendQueries []string
}

func startDecisionTest(t *testing.T, sendStatus int) *decisionTest {
	d := &decisionTest{}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.sendQueries = append(d.sendQueries, r.URL.RawQuery)
		w.WriteHeader(sendStatus)
	}))
	t.Cleanup(gateway.Close)
	d.lineageTest = startLineageTest(t, localcluster.Options{
		NodeCount: 1, PartitionCount: 2, Gateway: config.Gateway{RequestTimeout: config.Duration(time.Second)},
		ConfigureNode: func(node *config.Node) { node.Cluster.Gateways[0].URL = gateway.URL },
	})
	d.nightly = &nightlyTest{T: t, clusterFilePath: d.old.GetClusterFilePath()}
	d.nightly.run(0, "module", "deploy", "../internal/testmodules/nightly")
	return d
}

func (d *decisionTest) listSendQueries() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sendQueries
}

// emitTransfer adds an intent to partition 1.
func (d *decisionTest) emitTransfer(day int) {
	d.nightly.addClaim(fmt.Sprint("claim-", day), 100)
	d.nightly.runTransfer(fmt.Sprintf("2027-01-%02d", day))
}

func (d *decisionTest) waitForOutbox(target *client.Client, isReached func(client.Outbox) bool) {
	d.waitForStatus(target, 1, func(status client.PartitionStatus) bool {
		return status.Serving && len(status.Outboxes) == 1 && isReached(status.Outboxes[0])
	})
}

func TestAcknowledgedDecisionsAndGatewayChangesSurviveARestore(t *testing.T) {
	const loweredRetention = config.Duration(time.Hour)
	d := startDecisionTest(t, http.StatusBadRequest)
	d.createBackup(d.old.GetClusterFilePath())
	original := d.old.Nodes[0]
	original.Stop()
	node, err := config.ReadNode(original.ConfigPath)
	require.NoError(t, err)
	node.Cluster.Gateways[0].URL += "?account=second"
	node.Cluster.Gateways[0].KeyRetention = loweredRetention
	require.NoError(t, errors.Join(node.Save(original.ConfigPath), original.Start(), d.old.WaitUntilServing(t.Context())))

	d.emitTransfer(1)
	hasReview := func(outbox client.Outbox) bool { return outbox.NeedsReviewCount == 1 }
	d.waitForOutbox(d.old.Client, hasReview)
	var intent client.Intent
	require.NoError(t, json.Unmarshal([]byte(d.nightly.run(0, "effects", "list", "--json").stdout), &intent))
	d.nightly.run(0, "effects", "resolve", intent.Key, "applied")
	require.NoError(t, d.old.Client.OperateEffects(t.Context(), client.EffectOperation{Partition: 1, Action: client.EffectPause}))
	d.nightly.run(0, "sends", "discard", "nightly", "run_transfer")
	status, err := d.old.Client.GetStatus(t.Context())
	original.Kill()
	require.NoError(t, err)

	restored := d.restoreToNode()
	require.Equal(t, status.Partitions[1].TreeSize, restored.report.Partitions[1].TreeSize, "the discard has the last leaf")
	node, err = config.ReadNode(restored.getConfigPath())
	require.NoError(t, errors.Join(err, restored.Start()))
	require.Equal(t, loweredRetention, node.Cluster.Gateways[0].KeyRetention)
	require.Equal(t, config.Duration(time.Second), node.Cluster.PredecessorRequestTimeout)
	d.waitForOutbox(restored.client, func(outbox client.Outbox) bool {
		return outbox.Hold == nil && outbox.Paused && outbox.AppliedCount == 1 && outbox.PendingCount+outbox.NeedsReviewCount == 0
	})
	d.nightly.clusterFilePath = restored.clusterFilePath
	d.emitTransfer(2)
	d.nightly.run(0, "effects", "resume")
	d.waitForOutbox(restored.client, hasReview)
	require.Equal(t, []string{"account=second", "account=second"}, d.listSendQueries())
}

func TestPauseActsInAnArchiveOutageAndIsAcknowledgedAfterIt(t *testing.T) {
	d := startDecisionTest(t, http.StatusUnauthorized)
	d.emitTransfer(1)
	d.waitForOutbox(d.old.Client, func(outbox client.Outbox) bool { return outbox.LastError != "" })

	require.NoError(t, os.Remove(d.mountPath))
	require.Contains(t, d.nightly.run(1, "effects", "pause", "--timeout", "2s").stderr, "the archive does not hold that yet")
	// The circuit breaker would make a trial in every 2 s, and the archive lease lasts longer than this test.
	sendCount := len(d.listSendQueries())
	require.Never(t, func() bool { return len(d.listSendQueries()) > sendCount }, 4*time.Second, 100*time.Millisecond)
	d.waitForOutbox(d.old.Client, func(outbox client.Outbox) bool { return outbox.Paused && outbox.PendingCount == 1 })

	require.NoError(t, os.Symlink(d.location.URL, d.mountPath))
	d.nightly.run(0, "effects", "pause")
}
