//go:build long

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate"
	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// bonusSource adds an effect with a callback to the claims module. Its file sorts before main.go, which registers the module.
const bonusSource = `package main

import (
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

var bonuses = sdk.NewEffect[payout.Payout](payout.ProviderEntity, "bonus", "bank")

func init() {
	module.Handlers = append(module.Handlers,
		sdk.Command("pay_bonus", func(ctx *sdk.Context, request payout.ProviderRequest) (sdk.Empty, error) {
			reference := payout.ClaimReference{ClaimID: "bonus", ProviderID: request.ProviderID}
			bonuses.Emit(ctx, request.ProviderID, "bonus", payout.Payout{ClaimReference: reference, BankAccount: "ACCT-1", AmountCents: 1})
			return sdk.Empty{}, nil
		}, provider),
		sdk.Query("get_provider", func(ctx *sdk.Context, request payout.ProviderRequest) (payout.Provider, error) {
			row, _ := payout.Providers.Get(ctx, request.ProviderID)
			return row, nil
		}, provider),
		bonuses.Callback("record_bonus", func(ctx *sdk.Context, result sdk.EffectResult[payout.Payout]) error {
			row, _ := payout.Providers.Get(ctx, result.EntityID)
			row.BonusCount++
			payout.Providers.Put(ctx, result.EntityID, row)
			return nil
		}))
}
`

// buildClaimsWithBonus returns the claims module with bonusSource, and a provider row whose new field has fieldTag.
func buildClaimsWithBonus(t *testing.T, fieldTag string) []byte {
	root := t.TempDir()
	directory := filepath.Join(root, modulebuild.ClaimsDirectory)
	require.NoError(t, os.CopyFS(root, quorate.ModuleSources))
	providerPath := filepath.Join(directory, "payout", "provider.go")
	source, err := os.ReadFile(providerPath)
	require.NoError(t, err)
	const rowStart = "type Provider struct {\n"
	for path, content := range map[string]string{
		filepath.Join(root, "go.mod"):        "module github.com/nivara-health/quorate\n\ngo 1.26\n",
		filepath.Join(directory, "bonus.go"): bonusSource,
		providerPath:                         strings.Replace(string(source), rowStart, rowStart+"BonusCount int64 `quorate:\""+fieldTag+"\"`\n", 1),
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	artifact, err := modulebuild.Build(t.Context(), directory)
	require.NoError(t, err)
	return execution.CompressArtifact(artifact)
}

// submitUntilStopped submits commands with the client's retries. The returned function requires that none has failed.
func submitUntilStopped(t *testing.T, cluster *localcluster.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var senders errgroup.Group
	for pair := range 2 {
		_, providerField := formatPairFields(pair)
		senders.Go(func() error {
			command := client.Command{Module: workload.ModuleName, Name: "update_provider", Request: `{` + providerField + `,"bank_account":"ACCT-1"}`}
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if result, err := cluster.Client.Submit(t.Context(), command); err != nil || result.Rejection != nil {
					return errors.Join(err, fmt.Errorf("update_provider got %+v", result))
				}
			}
			return nil
		})
	}
	return func() {
		cancel()
		require.NoError(t, senders.Wait())
	}
}

func (l *pairLoad) requireReceiptsOf(codeHash client.Hash) []*sentClaim {
	claims := l.waitForReceipts(func(*sentClaim) bool { return true })
	for _, claim := range claims {
		require.Equal(l.t, codeHash, claim.receipt.CodeHash)
	}
	return claims
}

func TestDeploymentAndRollbackWhileALeaderDies(t *testing.T) {
	compatible, incompatible := buildClaimsWithBonus(t, "11,bonus_count"), buildClaimsWithBonus(t, "12,bonus_count")
	l := startPairLoad(t, localcluster.Options{PartitionCount: 2})
	ctx, cluster, stopSubmitting := t.Context(), l.cluster, submitUntilStopped(t, l.cluster)
	require.NoError(t, cluster.UpdateGatewaySettings(ctx, map[string]any{"down": true}))
	firstHash := l.listReceipts()[0].receipt.CodeHash
	earlierClaims := l.requireReceiptsOf(firstHash)
	pendingIntents, err := cluster.Client.ListEffects(ctx, client.EffectFilter{Partition: 1, Gateway: "bank", Pending: true})
	require.NoError(t, err)
	require.NotEmpty(t, pendingIntents)

	var secondHash client.Hash
	var deployment errgroup.Group
	deployment.Go(func() (err error) {
		secondHash, err = cluster.Client.Deploy(ctx, compatible)
		return err
	})
	leader, err := cluster.GetLeader(ctx, 0)
	require.NoError(t, err)
	waitUntil(t, func() error {
		if modules, err := cluster.Client.ListModules(ctx); err != nil || len(modules[0].Versions) < 2 {
			return errors.Join(err, errors.New("the deployment has not begun"))
		}
		return nil
	})
	leader.Kill()
	require.NoError(t, errors.Join(deployment.Wait(), leader.Start(), cluster.WaitUntilServing(ctx)))
	earlierClaims = append(earlierClaims, l.requireReceiptsOf(secondHash)...)
	_, err = cluster.Client.Deploy(ctx, incompatible)
	require.ErrorContains(t, err, "field bonus_count: number changes from 11 to 12")

	// The bonus is still pending when the rollback removes its effect, its callback and its field.
	_, providerField := formatPairFields(0)
	bonus := client.Command{ID: cluster.Client.NewCommandID(), Module: workload.ModuleName, Name: "pay_bonus", Request: "{" + providerField + "}"}
	earlierClaims = append(earlierClaims, &sentClaim{command: bonus, receipt: submitCommand(t, cluster, bonus).Receipt})
	rollback := runCommand(t, 0, "module", "rollback", workload.ModuleName, firstHash.String()[:8],
		"--cluster", cluster.GetClusterFilePath())
	require.Contains(t, rollback.stdout, `This version lacks "effect bonus"`)
	for _, claim := range earlierClaims {
		result := submitCommand(t, cluster, claim.command)
		require.True(t, result.Replayed)
		require.Equal(t, claim.receipt, result.Receipt)
	}
	require.NoError(t, cluster.UpdateGatewaySettings(ctx, map[string]any{"down": false}))
	laterClaims := l.requireReceiptsOf(firstHash)
	l.stopSending()
	l.waitForStatus(isIdle)
	l.waitForStatus(func(partition client.PartitionStatus) bool {
		return partition.Outboxes[0].AppliedCount == partition.Outboxes[0].LastSequence && partition.Outboxes[0].CallbackFailedCount == 0
	})
	stopSubmitting()
	// The first version rewrites the row once more, after the callback.
	submitCommand(t, cluster, client.Command{Module: workload.ModuleName, Name: "update_provider", Request: `{` + providerField + `,"bank_account":"ACCT-2"}`})

	require.NoError(t, cluster.Client.RollBack(ctx, workload.ModuleName, secondHash))
	require.Contains(t, queryJSON(t, cluster, workload.ModuleName, "get_provider", "{"+providerField+"}"), `"bonus_count":1`)
	require.Equal(t, l.countExecutedClaims()+1, l.countPaidClaims())
	isApplied := map[string]bool{}
	require.NoError(t, gatewaystub.ReadCallLog(cluster.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
		isApplied[call.Key] = isApplied[call.Key] || call.Outcome == gatewaystub.OutcomeApplied
		return nil
	}))
	for _, intent := range pendingIntents {
		require.True(t, isApplied[intent.Key], "intent %d lost its key", intent.Sequence)
	}
	requireRootOnEveryNode(t, cluster, laterClaims[len(laterClaims)-1].receipt)
	requireRootOnEveryNode(t, cluster, submitCommand(t, cluster, bonus).Receipt)
}

// runWithLostReply runs operation with a client whose first reply to an operator's
// action is lost. intervene runs between that action and the client's retry.
func runWithLostReply(t *testing.T, cluster *localcluster.Cluster, operation func(*client.Client) error, intervene func() error) {
	t.Helper()
	var replyCount atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			// The retry reaches another node.
			target, _ := url.Parse(cluster.Nodes[min(replyCount.Load(), 1)].URL)
			request.SetURL(target)
		},
		ModifyResponse: func(response *http.Response) error {
			isAction := response.Request.Method == http.MethodPost && strings.HasPrefix(response.Request.URL.Path, "/v1/")
			if isAction && response.StatusCode == http.StatusOK && replyCount.Add(1) == 1 {
				if err := intervene(); err != nil {
					t.Errorf("intervene: %v", err)
				}
				panic(http.ErrAbortHandler)
			}
			return nil
		},
	})
	defer proxy.Close()
	config := cluster.GetClusterFile().GetConfig()
	config.URLs, config.DisableDirectRouting = []string{proxy.URL}, true
	lossyClient, err := client.New(config)
	require.NoError(t, err)
	defer lossyClient.Close()
	require.NoError(t, operation(lossyClient))
	require.GreaterOrEqual(t, replyCount.Load(), int64(2), "the client did not repeat the operation")
}

func restartControlLeader(ctx context.Context, cluster *localcluster.Cluster) error {
	status, err := cluster.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	leader := cluster.GetNode(status.Control.Leader)
	leader.Kill()
	return errors.Join(leader.Start(), cluster.WaitUntilServing(ctx))
}

func TestAdminOperationsRunOnceAfterALostReply(t *testing.T) {
	artifact := buildClaimsWithBonus(t, "11,bonus_count")
	// A node can be drained only if the others suffice for a group.
	l := startPairLoad(t, localcluster.Options{PartitionCount: 2, NodeCount: 6})
	ctx, cluster, admin := t.Context(), l.cluster, l.cluster.Client
	firstHash := l.listReceipts()[0].receipt.CodeHash
	restartControlLeader := func() error { return restartControlLeader(ctx, cluster) }

	// Each intervention undoes the operation, so a second run would show.
	var secondHash client.Hash
	runWithLostReply(t, cluster, func(lossy *client.Client) (err error) {
		secondHash, err = lossy.Deploy(ctx, artifact)
		return err
	}, func() error {
		return errors.Join(admin.RollBack(ctx, workload.ModuleName, firstHash), restartControlLeader())
	})
	l.requireReceiptsOf(firstHash)

	runWithLostReply(t, cluster, func(lossy *client.Client) error { return lossy.RollBack(ctx, workload.ModuleName, secondHash) },
		func() error {
			return errors.Join(admin.RollBack(ctx, workload.ModuleName, firstHash), restartControlLeader())
		})
	l.requireReceiptsOf(firstHash)

	operateOutbox := func(sender *client.Client, action client.EffectAction) error {
		return sender.OperateEffects(ctx, client.EffectOperation{Partition: 1, Gateway: "bank", Action: action})
	}
	for _, actions := range [][2]client.EffectAction{{client.EffectResume, client.EffectPause}, {client.EffectPause, client.EffectResume}} {
		runWithLostReply(t, cluster, func(lossy *client.Client) error { return operateOutbox(lossy, actions[0]) },
			func() error { return operateOutbox(admin, actions[1]) })
		status, err := admin.GetStatus(ctx)
		require.NoError(t, err)
		require.Equal(t, actions[1] == client.EffectPause, status.Partitions[1].Outboxes[0].Paused)
	}

	lastNode := cluster.Nodes[len(cluster.Nodes)-1].Name
	runWithLostReply(t, cluster, func(lossy *client.Client) error { return lossy.DrainNode(ctx, lastNode) },
		func() error { return errors.Join(admin.ActivateNode(ctx, lastNode), restartControlLeader()) })
	nodes, err := admin.ListNodes(ctx)
	require.NoError(t, err)
	require.Equal(t, client.NodeActive, nodes.Nodes[len(nodes.Nodes)-1].State)

	listTokens := func() []client.Token {
		tokens, err := admin.ListTokens(ctx)
		require.NoError(t, err)
		return slices.DeleteFunc(tokens, func(token client.Token) bool { return token.Name != "reader" })
	}
	var token client.Token
	runWithLostReply(t, cluster, func(lossy *client.Client) (err error) {
		_, token, err = lossy.CreateToken(ctx, client.TokenRequest{Name: "reader", Roles: []string{"read"}})
		return err
	}, restartControlLeader)
	runWithLostReply(t, cluster, func(lossy *client.Client) error {
		_, err := lossy.RevokeToken(ctx, "", token.ID)
		return err
	}, restartControlLeader)
	require.Len(t, listTokens(), 1)
	require.True(t, listTokens()[0].Revoked)

	// A restart names its process, so its repeat leaves the next one alone.
	stopped, err := admin.GetProcess(ctx, cluster.Nodes[0].URL)
	require.NoError(t, err)
	var started *client.Process
	waitUntil(t, func() (err error) {
		_ = admin.RestartProcess(ctx, cluster.Nodes[0].URL, stopped.ProcessID) // The reply counts as lost.
		if started, err = admin.GetProcess(ctx, cluster.Nodes[0].URL); err != nil || started.ProcessID == stopped.ProcessID {
			return errors.Join(err, errors.New("the node has not restarted"))
		}
		return cluster.WaitUntilServing(ctx)
	})
	require.NoError(t, admin.RestartProcess(ctx, cluster.Nodes[0].URL, stopped.ProcessID))

	// These two have no operation ID: a repeat finds nothing to do.
	firstEpochs := map[int]uint64{}
	for _, claim := range slices.Backward(l.listReceipts()) {
		firstEpochs[claim.receipt.Partition] = claim.receipt.Epoch
	}
	for range 2 {
		require.NoError(t, errors.Join(admin.ForceRecovery(ctx, l.getReplicas(0)[0].URL, "0"), admin.ConfirmClock(ctx, cluster.Nodes[0].URL)))
		for _, claim := range l.requireReceiptsOf(firstHash) {
			require.Equal(t, firstEpochs[claim.receipt.Partition], claim.receipt.Epoch)
		}
	}
	current, err := admin.GetProcess(ctx, cluster.Nodes[0].URL)
	require.NoError(t, err)
	require.Equal(t, started.ProcessID, current.ProcessID)
	l.stopSending()
	l.waitForStatus(isIdle)
	require.Equal(t, l.countExecutedClaims(), l.countPaidClaims())
}
