package client_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// sampleCommand has its home on partition 1.
var sampleCommand = client.Command{Module: "claims", Name: "submit", Request: schematest.ClaimJSON}

type claim struct {
	ClaimID     string `json:"claim_id"`
	MemberID    string `json:"member_id"`
	ProviderID  string `json:"provider_id"`
	ServiceDate string `json:"service_date"`
	Lines       []struct {
		ProcedureCode string `json:"procedure_code"`
		BilledCents   int64  `json:"billed_cents"`
	} `json:"lines"`
}

func newClient(t testing.TB, cluster *servertest.Cluster, config client.Config) *client.Client {
	if config.URLs == nil {
		config.URLs = cluster.GetURLs()
	}
	config.Token = servertest.Token
	connection, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	require.NoError(t, connection.Connect(t.Context()))
	return connection
}

func mustSubmit(t *testing.T, connection *client.Client, command client.Command) *client.Result {
	t.Helper()
	result, err := connection.Submit(t.Context(), command)
	require.NoError(t, err)
	return result
}

func TestSubmitReturnsResultAndVerifiableReceipt(t *testing.T) {
	connection := newClient(t, servertest.StartCluster(t, 3), client.Config{})
	mustSubmit(t, connection, sampleCommand)
	command := client.Command{Module: "claims", Name: "submit", Request: claim{ClaimID: "C1", MemberID: "r01/M1", ProviderID: "P"}}
	result := mustSubmit(t, connection, command)
	var echoed claim
	require.NoError(t, result.Decode(&echoed))
	require.Equal(t, "C1", echoed.ClaimID)
	document, err := json.Marshal(result)
	require.NoError(t, err)
	require.Contains(t, string(document), `"lines":[]},"session_token":"`+result.GetSessionToken()+`","receipt":{"command_id":"`)

	command.ID = result.Receipt.CommandID
	retry := mustSubmit(t, connection, command)
	require.True(t, retry.Replayed)
	require.Equal(t, result.Receipt, retry.Receipt)
	command.Request = schematest.ClaimJSON
	_, err = connection.Submit(t.Context(), command)
	require.Equal(t, client.CodeIDConflict, client.GetCode(err))

	proof, err := connection.GetProof(t.Context(), result.Receipt)
	require.NoError(t, err)
	require.NoError(t, proof.Verify(result.Receipt))
	proof.InclusionPath[0][0]++
	require.Error(t, proof.Verify(result.Receipt))
}

func TestRejectionIsAResult(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	cluster.Nodes[0].Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Rejection: &wire.Rejection{Code: "not_covered", Message: "invalid UTF-8: \xff"}})
	})
	result := mustSubmit(t, newClient(t, cluster, client.Config{DisableRetries: true}), sampleCommand)
	require.ErrorContains(t, result.Decode(&claim{}), "not_covered")
	document, err := json.Marshal(result)
	require.NoError(t, err)
	require.Contains(t, string(document), `{"rejection":{"code":"not_covered"`)
}

func TestInvalidRequestsAreNotSent(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	connection := newClient(t, cluster, client.Config{})
	for _, test := range []struct {
		command  client.Command
		expected client.Code
	}{
		{client.Command{Module: "absent", Name: "submit"}, client.CodeNotFound},
		{client.Command{Module: "claims", Name: "submit", Request: `{"x":1}`}, client.CodeInvalidRequest},
		{client.Command{Module: "claims", Name: "submit", Request: claim{MemberID: "\xff"}}, client.CodeInvalidRequest},
		{client.Command{Module: "claims", Name: "submit", Request: schematest.ClaimJSON, ID: client.CommandID{1}}, client.CodeInvalidRequest},
		{client.Command{Module: "claims", Name: "submit", Request: make([]byte, 1<<20+1)}, client.CodeTooLarge},
	} {
		_, err := connection.Submit(t.Context(), test.command)
		require.Equal(t, test.expected, client.GetCode(err), err)
	}
	require.Zero(t, cluster.Nodes[0].RequestCount.Load())

	unauthorized, err := client.New(client.Config{URLs: cluster.GetURLs(), Token: "wrong"})
	require.NoError(t, err)
	defer unauthorized.Close()
	_, err = unauthorized.Submit(t.Context(), sampleCommand)
	require.Equal(t, client.CodeUnauthenticated, client.GetCode(err))
}

func TestLargeRequestsAreSplitIntoBatches(t *testing.T) {
	connection := newClient(t, servertest.StartCluster(t, 1), client.Config{DisableRetries: true})
	request := strings.Replace(schematest.ClaimJSON, "99213", strings.Repeat("x", 1<<20-len(schematest.ClaimJSON)), 1)
	failures := make(chan error, 6)
	for range cap(failures) {
		connection.SubmitAsync(t.Context(), client.Command{Module: "claims", Name: "submit", Request: request}, func(_ *client.Result, err error) { failures <- err })
	}
	for range cap(failures) {
		require.NoError(t, <-failures)
	}
}

func TestRequestsFollowTheLeader(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	direct := newClient(t, cluster, client.Config{URLs: cluster.GetURLs()[:1]})
	mustSubmit(t, direct, sampleCommand)
	cluster.Leaders[1].Store(3)
	for range 4 {
		mustSubmit(t, direct, sampleCommand)
	}
	mustSubmit(t, newClient(t, cluster, client.Config{URLs: cluster.GetURLs()[:1], DisableDirectRouting: true}), sampleCommand)
	for index, expected := range []int64{1, 2, 3} {
		require.Equal(t, expected, cluster.Nodes[index].RequestCount.Load())
	}
}

func TestCommandIDsFollowTheMedianServerClock(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	for index, offset := range []time.Duration{-5 * time.Hour, 100 * time.Hour, -5 * time.Hour} {
		cluster.Nodes[index].ClockOffset.Store(int64(offset))
	}
	id := mustSubmit(t, newClient(t, cluster, client.Config{}), sampleCommand).Receipt.CommandID
	require.WithinDuration(t, time.Now().Add(-5*time.Hour), time.UnixMilli(int64(binary.BigEndian.Uint64(id[:])>>16)), time.Minute)
}

func TestCommandIDsIgnoreUntrustedServerClocks(t *testing.T) {
	for untrustedCount, expectedOffset := range map[int]time.Duration{2: -5 * time.Hour, 3: 0} {
		cluster := servertest.StartCluster(t, 3)
		for index, node := range cluster.Nodes {
			node.ClockOffset.Store(int64(-5 * time.Hour))
			node.IsClockUntrusted.Store(index < untrustedCount)
		}
		id := mustSubmit(t, newClient(t, cluster, client.Config{}), sampleCommand).Receipt.CommandID
		require.WithinDuration(t, time.Now().Add(expectedOffset), time.UnixMilli(int64(binary.BigEndian.Uint64(id[:])>>16)), time.Minute)
	}
}

func TestDeploymentReachesAConnectedClient(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	submitter, reader := newClient(t, cluster, client.Config{}), newClient(t, cluster, client.Config{})
	second := schematest.NewManifest()
	second.Handlers[1].Name, second.Handlers[0].Result[0].Name = "find", "renamed"
	cluster.Deploy(t, schematest.NewManifest(), second)
	text, err := mustSubmit(t, submitter, sampleCommand).GetJSON()
	require.NoError(t, err)
	require.Contains(t, string(text), `"renamed"`)
	_, err = reader.Query(t.Context(), client.Query{Module: "claims", Name: "find", Request: `{"member_id":"m"}`})
	require.NoError(t, err)
}

func TestManifestIsFetchedAgainWithRetriesDisabled(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	node, previous := cluster.Nodes[0], cluster.Catalog.Load()
	connection := newClient(t, cluster, client.Config{DisableRetries: true})
	cluster.Deploy(t, schematest.NewManifest(), schematest.NewManifestWithNote())
	result := mustSubmit(t, connection, sampleCommand)

	// The first fetch gets the previous catalog.
	deployed := cluster.Catalog.Swap(previous)
	node.Catalog.Store(deployed)
	go func() {
		for node.Catalog.Load() != previous && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cluster.Catalog.Store(deployed)
	}()
	_, err := result.GetJSON()
	require.NoError(t, err)
	require.EqualValues(t, 1, node.RequestCount.Load())
}

func TestCommandCarriesItsFieldPresence(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	cluster.Deploy(t, schematest.NewManifestWithNote(), schematest.NewManifest())
	command := sampleCommand
	command.Request = `{"note":"",` + schematest.ClaimJSON[1:]
	mustSubmit(t, newClient(t, cluster, client.Config{}), command)
	expected := schema.EncodeDeclaredPresence(schematest.NewManifestWithNote().Handlers[0].Request)
	require.Equal(t, expected, cluster.Nodes[0].LastRequest.Load().GetCommand().FieldPresence)
}

func TestSessionCoversEveryAcknowledgedCommand(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	connection, shared := newClient(t, cluster, client.Config{}), &client.Session{}
	var workers sync.WaitGroup
	for worker := range 12 {
		workers.Go(func() {
			request := claim{MemberID: fmt.Sprintf("r%02d/M", worker%servertest.PartitionCount), ProviderID: "P"}
			for range 50 {
				result, err := connection.Submit(t.Context(), client.Command{Module: "claims", Name: "submit", Request: request, Session: shared})
				if !assert.NoError(t, err) {
					return
				}
				token, _ := protocol.ParseSessionToken(shared.GetToken())
				vector, _ := session.Decode(token)
				assert.GreaterOrEqual(t, vector.GetPositions(group.ID(result.Receipt.Partition))[0].Index, result.Receipt.LogIndex)
			}
		})
	}
	workers.Wait()

	resumed := &client.Session{}
	require.Error(t, resumed.MergeToken("AQE"))
	require.NoError(t, resumed.MergeToken(shared.GetToken()))
	_, err := connection.Query(t.Context(), client.Query{
		Module: "claims", Name: "get", Request: `{"member_id":"r00/M"}`, Session: resumed, Consistency: client.ConsistencySession,
	})
	require.NoError(t, err)
	sent := cluster.Nodes[0].LastRequest.Load()
	require.True(t, sent.GetQuery().SessionConsistency)
	vector, err := session.Decode(sent.SessionToken)
	require.NoError(t, err)
	require.Len(t, vector, servertest.PartitionCount)
}

func TestOperations(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	node, connection, ctx := cluster.Nodes[0], newClient(t, cluster, client.Config{}), context.Background()

	receipt := mustSubmit(t, connection, sampleCommand).Receipt
	root, err := connection.GetRoot(ctx, node.URL, receipt.Partition, receipt.TreeSize)
	require.NoError(t, err)
	require.Equal(t, client.Root{TreeSize: receipt.TreeSize, AuditRoot: receipt.AuditRoot}, root)
	partition, err := connection.GetPartition(ctx, "r02/M1")
	require.NoError(t, err)
	require.Equal(t, 2, partition)

	status, err := connection.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, []client.Outbox{{Gateway: "bank", PendingCount: 3}}, status.Partitions[2].Outboxes)
	_, err = connection.GetLocalStatus(ctx, node.URL)
	require.NoError(t, err)
	require.True(t, node.LastRequest.Load().GetPartitionStatus().Local)

	deployment := &client.Session{}
	codeHash, err := connection.Deploy(ctx, []byte("artifact"), deployment)
	require.NoError(t, err)
	require.NotEmpty(t, deployment.GetToken())
	require.Equal(t, schematest.GetCodeHash(1), codeHash[:])
	require.Equal(t, "artifact", string(node.LastDeployment.Load().CompressedArtifact))
	modules, err := connection.ListModules(ctx)
	require.NoError(t, err)
	require.Equal(t, []client.Module{{Name: "claims", ActiveCodeHash: receipt.CodeHash, Versions: []client.ModuleVersion{
		{CodeHash: receipt.CodeHash, Commands: []string{"submit"}, Queries: []string{"get"}, Gateways: []string{"bank"}},
	}}}, modules)

	intents, err := connection.ListEffects(ctx, client.EffectFilter{Partition: 2, Gateway: "a&b", FirstSequence: 7})
	require.NoError(t, err)
	require.Equal(t, []client.Intent{{Partition: 2, Gateway: "a&b", Sequence: 7, State: "needs_review"}}, intents)
	require.NoError(t, connection.OperateEffects(ctx, client.EffectOperation{Partition: 2, Gateway: "bank", Action: client.EffectResolveApplied, Sequence: 7}))
	require.Equal(t, wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, node.LastRequest.Load().GetEffectOperation().Action)

	require.NoError(t, connection.ForceRecovery(ctx, node.URL, "control"))
	require.NoError(t, connection.ForceRecovery(ctx, node.URL, "1"))
	require.ErrorContains(t, connection.ForceRecovery(ctx, node.URL, "2"), "no replica")
	node.ClockOffset.Store(1)
	require.NoError(t, connection.ConfirmClock(ctx, node.URL))
	require.Zero(t, node.ClockOffset.Load())
}

func TestLoadClusterFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+`{"token":"t","nodes":[{"id":"n1","url":"http://127.0.0.1:1","data_dir":"/d"}]}`+"\r\n"), 0o600))
	file, err := client.LoadClusterFile(path)
	require.NoError(t, err)
	require.Equal(t, "/d", file.Nodes[0].DataDirectory)
	require.Equal(t, client.Config{URLs: []string{"http://127.0.0.1:1"}, Token: "t"}, file.GetConfig())

	require.NoError(t, os.WriteFile(path, []byte(`{}`), 0o600))
	_, err = client.LoadClusterFile(path)
	require.ErrorContains(t, err, `"nodes" is required`)

	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 2}`), 0o600))
	_, err = client.LoadClusterFile(path)
	require.ErrorContains(t, err, "format_version is 2, expected 1")
}
