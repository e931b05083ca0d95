//go:build long

package e2e

import (
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestNodeChangesUpgradeAndResolutionRunOnceAfterALostReply(t *testing.T) {
	l := startPairLoad(t, localcluster.Options{PartitionCount: 2, NodeCount: 6, Executable: buildWithProtocolVersions(t, "1-7")})
	ctx, cluster, admin := t.Context(), l.cluster, l.cluster.Client
	restartControlLeader := func() error { return restartControlLeader(ctx, cluster) }
	getNodeState := func(index int) client.NodeState {
		list, err := admin.ListNodes(ctx)
		require.NoError(t, err)
		return list.Nodes[index].State
	}

	// The node is down, so its replicas stay, and with them its state, until it is activated.
	leaving := cluster.Nodes[5]
	leaving.Kill()
	runWithLostReply(t, cluster, func(lossy *client.Client) error { return lossy.RemoveNode(ctx, leaving.Name) }, func() error {
		return errors.Join(admin.ActivateNode(ctx, leaving.Name), leaving.Start(), cluster.WaitUntilServing(ctx), restartControlLeader())
	})
	require.Equal(t, client.NodeActive, getNodeState(5))

	runWithLostReply(t, cluster, func(lossy *client.Client) error { return lossy.RaiseProtocolVersion(ctx, 7) }, restartControlLeader)
	for _, node := range cluster.Nodes {
		waitUntil(t, func() error {
			if process, err := admin.GetProcess(ctx, node.URL); err != nil || process.ProtocolVersion != 7 {
				return errors.Join(err, errors.New(node.Name+" does not use protocol version 7"))
			}
			return nil
		})
	}

	// A second run would be refused, because a removed node's name is never used again.
	address := client.NodeAddress{URL: "http://127.0.0.1:" + strconv.Itoa(reserveBasePort(t))}
	runWithLostReply(t, cluster, func(lossy *client.Client) error { return lossy.AddNode(ctx, "n7", address) },
		func() error { return errors.Join(admin.RemoveNode(ctx, "n7"), restartControlLeader()) })
	require.NotEqual(t, client.NodeActive, getNodeState(6))

	l.stopSending()
	l.waitForStatus(isIdle)
	require.Equal(t, l.countExecutedClaims(), l.countPaidClaims())
	testResolutionAfterALostReply(t, cluster)
}

func testResolutionAfterALostReply(t *testing.T, cluster *localcluster.Cluster) {
	ctx, admin := t.Context(), cluster.Client
	operation := client.EffectOperation{Partition: 1, Gateway: "bank", Action: client.EffectPause}
	waitForIntent := func(isPending bool) (intent client.Intent) {
		waitUntil(t, func() error {
			intents, err := admin.ListEffects(ctx, client.EffectFilter{Partition: 1, Gateway: "bank", Pending: isPending})
			if err != nil || len(intents) != 1 {
				return errors.Join(err, errors.New("expected one intent"))
			}
			intent = intents[0]
			return nil
		})
		return intent
	}
	require.NoError(t, admin.OperateEffects(ctx, operation))
	submitAccepted(t, cluster.Client, "claims", "register_provider", `{"provider_id": "r01/P-lost", "bank_account": "ACCT-1"}`)
	submitAccepted(t, cluster.Client, "claims", "submit_claim", `{"claim_id": "lost", "member_id": "r00/M0", "provider_id": "r01/P-lost",
		"service_date": "`+pairServiceDate+`", "lines": [{"procedure_code": "TEST", "billed_cents": 200}]}`)
	// Another body under the intent's key makes it wait for an operator.
	const otherPayout = `{"claim_id": "X", "member_id": "M", "provider_id": "P", "bank_account": "A", "amount_cents": 1}`
	require.Less(t, sendHTTP(t, "POST", cluster.GetClusterFile().Gateway.URL+"/v1/payouts", otherPayout, "Idempotency-Key", waitForIntent(true).Key).statusCode, 300)
	operation.Action = client.EffectResume
	require.NoError(t, admin.OperateEffects(ctx, operation))

	// A second run would find no intent, and fail.
	intent := waitForIntent(false)
	operation.Action, operation.Sequence, operation.Key = client.EffectResolveDeclined, intent.Sequence, intent.Key
	runWithLostReply(t, cluster, func(lossy *client.Client) error { return lossy.OperateEffects(ctx, operation) }, func() error {
		leader, err := cluster.GetLeader(ctx, 1)
		if err != nil {
			return err
		}
		leader.Kill()
		return errors.Join(leader.Start(), cluster.WaitUntilServing(ctx))
	})
	require.Contains(t, queryJSON(t, cluster, "claims", "get_ledger", `{"provider_id": "r01/P-lost"}`), `"payout_failed_cents":100`)
}
