//go:build long

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	pairCount       = 16
	pairServiceDate = "2026-06-01"
	// Each claim adds claimShareCents to its member's out-of-pocket total and to its provider's ledger.
	claimShareCents = 100
	receiptsPerStep = 200
)

// pairLoad sends claims for pairs of a member and a provider. The members are on
// partition 0. The providers of even pairs are on partition 1, and the others on partition 0.
type pairLoad struct {
	t       *testing.T
	cluster *localcluster.Cluster
	// singleClient makes one attempt for each call.
	singleClient *client.Client
	stopSending  func()

	mutex  sync.Mutex
	claims []*sentClaim
}

type sentClaim struct {
	pair    int
	command client.Command
	// receipt is zero if there was none.
	receipt client.Receipt
}

func formatPairFields(pair int) (memberField, providerField string) {
	return fmt.Sprintf(`"member_id":"r00/M%d"`, pair), fmt.Sprintf(`"provider_id":"r%02d/P%d"`, 1-pair%2, pair)
}

func startPairLoad(t *testing.T, options localcluster.Options) *pairLoad {
	l := &pairLoad{t: t, cluster: startLocalCluster(t, options)}
	config := l.cluster.GetClusterFile().GetConfig()
	config.DisableRetries = true
	var err error
	l.singleClient, err = client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { l.singleClient.Close() })
	require.NoError(t, l.singleClient.Connect(t.Context()))
	for pair := range pairCount {
		_, providerField := formatPairFields(pair)
		for name, request := range map[string]any{
			"register_provider": fmt.Sprintf(`{%s,"bank_account":"ACCT-1"}`, providerField),
			"enroll_member": model.Enrollment{
				MemberID: fmt.Sprint("r00/M", pair), CoinsurancePercent: 50, OutOfPocketMaxCents: 1 << 30, CoverageStart: pairServiceDate, CoverageEnd: pairServiceDate,
			},
		} {
			require.Nil(t, submitCommand(t, l.cluster, client.Command{Module: workload.ModuleName, Name: name, Request: request}).Rejection)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	for pair := range pairCount {
		senders.Go(func() { l.sendClaims(ctx, pair) })
	}
	l.stopSending = func() {
		cancel()
		senders.Wait()
	}
	t.Cleanup(l.stopSending)
	l.waitForReceipts(func(*sentClaim) bool { return true })
	return l
}

func (l *pairLoad) sendClaims(ctx context.Context, pair int) {
	memberField, providerField := formatPairFields(pair)
	for number := 0; ctx.Err() == nil; number++ {
		claim := &sentClaim{pair: pair, command: client.Command{
			ID: l.singleClient.NewCommandID(), Module: workload.ModuleName, Name: "submit_claim",
			Request: fmt.Sprintf(`{"claim_id":"C%d",%s,%s,"service_date":%q,"lines":[{"procedure_code":"TEST","billed_cents":%d}]}`,
				number, memberField, providerField, pairServiceDate, 2*claimShareCents),
		}}
		if result, err := l.singleClient.Submit(ctx, claim.command); err == nil {
			claim.receipt = result.Receipt
		}
		l.mutex.Lock()
		l.claims = append(l.claims, claim)
		l.mutex.Unlock()
		time.Sleep(pollInterval)
	}
}

// listReceipts returns the acknowledged claims so far, in the order of their receipts.
func (l *pairLoad) listReceipts() []*sentClaim {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.claims), func(claim *sentClaim) bool { return claim.receipt.TreeSize == 0 })
}

// waitForReceipts returns receiptsPerStep or more claims that isCounted selects and that were sent after the call.
func (l *pairLoad) waitForReceipts(isCounted func(*sentClaim) bool) (claims []*sentClaim) {
	firstID := l.singleClient.NewCommandID()
	waitUntil(l.t, func() error {
		claims = slices.DeleteFunc(l.listReceipts(), func(claim *sentClaim) bool { return claim.command.ID.String() < firstID.String() || !isCounted(claim) })
		if len(claims) < receiptsPerStep {
			return errors.Join(fmt.Errorf("%d claims have a receipt, expected %d", len(claims), receiptsPerStep), l.cluster.CheckProcesses())
		}
		return nil
	})
	return claims
}

func isCrossPartition(claim *sentClaim) bool { return claim.pair%2 == 0 }

// readHalf returns the total of the pair's member if half is 0, and else that of its provider.
func (l *pairLoad) readHalf(pair, half int, consistency client.Consistency) (int64, error) {
	memberField, providerField := formatPairFields(pair)
	query := client.Query{Module: workload.ModuleName, Name: "get_ledger", Request: "{" + providerField + "}", Consistency: consistency}
	if half == 0 {
		query.Name, query.Request = "check_eligibility", fmt.Sprintf(`{%s,"service_date":%q}`, memberField, pairServiceDate)
	}
	var totals struct {
		OutOfPocketCents int64 `json:"out_of_pocket_cents"`
		PayableCents     int64 `json:"payable_cents"`
	}
	result, err := l.singleClient.Query(l.t.Context(), query)
	if err == nil {
		err = result.Decode(&totals)
	}
	return totals.OutOfPocketCents + totals.PayableCents, err
}

// countExecutedClaims requires that no claim is in flight, and that both halves of each pair agree.
func (l *pairLoad) countExecutedClaims() (claimCount int) {
	for pair := range pairCount {
		var totals [2]int64
		for half := range totals {
			waitUntil(l.t, func() (err error) {
				totals[half], err = l.readHalf(pair, half, client.ConsistencyStrong)
				return err
			})
		}
		require.Equal(l.t, totals[0], totals[1], "the halves of pair %d", pair)
		claimCount += int(totals[0] / claimShareCents)
	}
	return claimCount
}

// waitForStatus waits until isExpected holds for every partition.
func (l *pairLoad) waitForStatus(isExpected func(client.PartitionStatus) bool) {
	waitUntil(l.t, func() error {
		status, err := l.cluster.Client.GetStatus(l.t.Context())
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if !isExpected(partition) {
				return fmt.Errorf("the status is %+v", partition)
			}
		}
		return nil
	})
}

func isIdle(partition client.PartitionStatus) bool {
	return partition.Serving && partition.LockCount+partition.PendingAttemptCount == 0 &&
		!slices.ContainsFunc(partition.Outboxes, func(outbox client.Outbox) bool { return outbox.PendingCount > 0 })
}

// countPaidClaims requires that the gateway has paid no claim twice.
func (l *pairLoad) countPaidClaims() int {
	type claimKey struct {
		MemberID string `json:"member_id"`
		ClaimID  string `json:"claim_id"`
	}
	isPaid := map[claimKey]bool{}
	require.NoError(l.t, gatewaystub.ReadCallLog(l.cluster.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
		if call.Outcome != gatewaystub.OutcomeApplied {
			return nil
		}
		var key claimKey
		err := json.Unmarshal(call.Body, &key)
		require.False(l.t, isPaid[key], "%+v was paid twice", key)
		isPaid[key] = true
		return err
	}))
	return len(isPaid)
}

// getReplicas returns the nodes of partition.
func (l *pairLoad) getReplicas(partition int) (nodes []*localcluster.Node) {
	status, err := l.cluster.Client.GetStatus(l.t.Context())
	require.NoError(l.t, err)
	for _, name := range status.Partitions[partition].Replicas {
		nodes = append(nodes, l.cluster.GetNode(name))
	}
	return nodes
}

// copyData kills nodes, copies their data, and waits until they serve again. It
// returns the function that kills them and installs the copies.
func (l *pairLoad) copyData(nodes []*localcluster.Node) (rollBack func()) {
	directory := l.t.TempDir()
	localcluster.KillNodes(nodes...)
	for _, node := range nodes {
		require.NoError(l.t, node.CopyData(filepath.Join(directory, node.Name)))
	}
	require.NoError(l.t, errors.Join(localcluster.StartNodes(nodes...), l.cluster.WaitUntilServing(l.t.Context())))
	return func() {
		localcluster.KillNodes(nodes...)
		for _, node := range nodes {
			require.NoError(l.t, node.RollBackData(filepath.Join(directory, node.Name)))
		}
	}
}
