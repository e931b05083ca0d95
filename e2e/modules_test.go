package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const nondeterministicDirectory = "../internal/process/sandbox/testdata/nondeterministic"

func submitCommand(t *testing.T, cluster *localcluster.Cluster, command client.Command) *client.Result {
	t.Helper()
	if command.ID.IsZero() {
		command.ID = cluster.Client.NewCommandID()
	}
	var result *client.Result
	waitUntil(t, func() (err error) {
		result, err = cluster.Client.Submit(t.Context(), command)
		require.True(t, err == nil || client.GetCode(err).IsRetryable(), "%s: %v", command.Name, err)
		return err
	})
	return result
}

func queryJSON(t *testing.T, cluster *localcluster.Cluster, module, name, request string) string {
	t.Helper()
	result, err := cluster.Client.Query(t.Context(), client.Query{Module: module, Name: name, Request: request})
	require.NoError(t, err)
	encoded, err := result.GetJSON()
	require.NoError(t, err)
	return string(encoded)
}

// requireRootOnEveryNode checks that every replica computed the root of receipt.
func requireRootOnEveryNode(t *testing.T, cluster *localcluster.Cluster, receipt client.Receipt) {
	t.Helper()
	for _, node := range cluster.Nodes {
		var root client.Root
		waitUntil(t, func() (err error) {
			root, err = cluster.Client.GetRoot(t.Context(), node.URL, receipt.Partition, receipt.TreeSize)
			return errors.Join(err, cluster.CheckProcesses())
		})
		require.Equal(t, receipt.AuditRoot, root.AuditRoot, node.Name)
	}
}

func TestCustomModules(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t, localcluster.Options{PartitionCount: 3, ModuleDirectory: "../internal/testmodules/family"})
	t.Run("family deductible on three partitions", func(t *testing.T) { testFamilyDeductible(t, cluster) })
	t.Run("nondeterministic handlers", func(t *testing.T) { testNondeterministicHandlers(t, cluster) })
}

// The members are on partition 0 and the provider on partition 1. The family,
// on partition 2, is named by no claim: the handler finds it through the member.
func testFamilyDeductible(t *testing.T, cluster *localcluster.Cluster) {
	const memberCount, claimCount, billedCents, deductibleCents = 4, 40, 700, 10_000
	submitAccepted := func(name, request string) {
		require.Nil(t, submitCommand(t, cluster, client.Command{Module: "family", Name: name, Request: request}).Rejection)
	}
	submitAccepted("create_family", fmt.Sprintf(`{"family_id": "r02/F", "deductible_cents": %d}`, deductibleCents))
	for index := range memberCount {
		submitAccepted("enroll_member", fmt.Sprintf(`{"family_id": "r02/F", "member_id": "r00/M%d"}`, index))
	}
	newClaim := func(index, billedCents int) client.Command {
		return client.Command{Module: "family", Name: "submit_claim", Request: fmt.Sprintf(
			`{"member_id": "r00/M%d", "provider_id": "r01/P", "service_date": "2027-01-05", "claim_id": "C%d", "billed_cents": %d}`,
			index%memberCount, index, billedCents)}
	}

	var amounts [claimCount]struct {
		DeductibleCents int `json:"deductible_cents"`
	}
	var submissions errgroup.Group
	for index := range claimCount {
		submissions.Go(func() error {
			result, err := cluster.Client.Submit(t.Context(), newClaim(index, billedCents))
			if err != nil {
				return err
			}
			return result.Decode(&amounts[index])
		})
	}
	require.NoError(t, submissions.Wait())
	claimCountByDeductible := map[int]int{}
	for _, amount := range amounts {
		claimCountByDeductible[amount.DeductibleCents]++
	}
	require.Equal(t, map[int]int{billedCents: 14, 200: 1, 0: 25}, claimCountByDeductible)

	const summaryRequest = `{"member_id": "r00/M0", "provider_id": "r01/P", "service_date": "2027-01-05"}`
	summary := queryJSON(t, cluster, "family", "get_summary", summaryRequest)
	require.Contains(t, summary, fmt.Sprintf(`"deductible_met_cents":%d`, deductibleCents))
	require.Contains(t, summary, fmt.Sprintf(`"payable_cents":%d`, claimCount*billedCents-deductibleCents))

	// This claim writes to all three partitions before the handler rejects it.
	rejected := submitCommand(t, cluster, newClaim(claimCount, -1))
	require.Equal(t, "invalid_claim", rejected.Rejection.Code)
	require.JSONEq(t, summary, queryJSON(t, cluster, "family", "get_summary", summaryRequest))
	requireRootOnEveryNode(t, cluster, rejected.Receipt)
}

func testNondeterministicHandlers(t *testing.T, cluster *localcluster.Cluster) {
	runCommand(t, 0, "module", "deploy", nondeterministicDirectory, "--cluster", cluster.GetClusterFilePath())
	rejectionCodes := map[string]string{
		"use_globals": "", "iterate_map": "", "read_time": "", "read_random": "", "run_goroutines": "", "compute_nan": "",
		"collect_garbage": "", "open_file": "", "open_socket": "",
		"loop_forever": "fuel_exhausted", "exhaust_memory": "memory_exhausted", "exhaust_stack": "memory_exhausted",
		"panic": "handler_panic", "panic_in_goroutine": "handler_panic", "deadlock": "handler_panic",
		"exit": "handler_panic", "write_out_of_bounds": "handler_panic",
	}
	documents := map[client.Command]string{}
	submitAndEncode := func(command client.Command) (*client.Result, string) {
		result := submitCommand(t, cluster, command)
		document, err := result.MarshalJSON()
		require.NoError(t, err)
		return result, removeSessionToken(t, document)
	}
	// The root covers each result and write, so equal roots show that every replica computed the same ones.
	runEveryHandler := func() {
		var receipt client.Receipt
		for name, expectedCode := range rejectionCodes {
			command := client.Command{ID: cluster.Client.NewCommandID(), Module: "nondeterministic", Name: name, Request: `{"id": "r00/S", "count": 2}`}
			result, document := submitAndEncode(command)
			documents[command], receipt = document, result.Receipt
			if expectedCode == "" {
				require.Contains(t, document, `"result":`+queryJSON(t, cluster, "nondeterministic", "get_output", `{"id": "r00/S"}`), name)
			} else {
				require.Contains(t, document, `"code":"`+expectedCode+`"`, name)
			}
			if name == "use_globals" {
				require.Contains(t, document, `"output":"1 1 1"`)
			}
		}
		requireRootOnEveryNode(t, cluster, receipt)
	}
	restartNodes := func(nodes ...*localcluster.Node) {
		require.NoError(t, localcluster.StartNodes(nodes...))
		require.NoError(t, cluster.WaitUntilServing(t.Context()))
	}

	runEveryHandler()
	// One fresh process now runs the handlers beside four that have run them before.
	cluster.Nodes[0].Kill()
	restartNodes(cluster.Nodes[0])
	runEveryHandler()

	localcluster.KillNodes(cluster.Nodes...)
	restartNodes(cluster.Nodes...)
	for command, expected := range documents {
		result, document := submitAndEncode(command)
		require.True(t, result.Replayed)
		require.Equal(t, expected, document)
		requireRootOnEveryNode(t, cluster, result.Receipt)
	}
}
