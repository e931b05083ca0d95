package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/issuer/issuertest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const clinicsDirectory = "../internal/testmodules/clinics"

// tenantCluster has the member r00/M on partition 0, and the providers r01/A and r01/B on partition 1.
type tenantCluster struct {
	feedCluster
	issuer *issuertest.Issuer
}

// getView returns the cluster as the holder of token sees it.
func (c tenantCluster) getView(token string) *devCluster {
	file := c.GetClusterFile()
	file.Token = token
	return &devCluster{ClusterFile: file}
}

func TestTenantsReachOnlyTheirOwnData(t *testing.T) {
	t.Parallel()
	mock := issuertest.Start(t)
	c := tenantCluster{startFeedCluster(t, localcluster.Options{
		NodeCount: 3, ReplicaCount: 3, PartitionCount: 2, ConfigureNode: func(node *config.Node) { node.Cluster.OIDC = mock.GetConfig() },
	}), mock}
	c.runCommand(0, "feed", "enable")
	t.Run("claims", c.testClaims)
	t.Run("inheritance", c.testInheritance)
}

func (c tenantCluster) testClaims(t *testing.T) {
	admin, clinicB := c.getView(c.GetClusterFile().Token), c.getView(c.issuer.IssueToken("r01/B", nil))
	clinicA := c.getView(c.createToken("--role", "submit,read,audit,feed", "--tenant", "r01/A"))
	require.Contains(t, string(clinicA.callNode(t, 0, http.MethodGet, "/v1/token", "").body), `"tenant":"r01/A"`)
	c.runCommand(2, "token", "create", "clinic", "--role", "submit", "--tenant", "")
	const enrollment = `{"member_id":"r00/M","deductible_cents":0,"coinsurance_percent":0,"out_of_pocket_max_cents":0,` +
		`"coverage_start":"2020-01-01","coverage_end":"2099-12-31"}`
	admin.postCommand(t, "enroll_member", enrollment).requireResult(t, `{}`)
	admin.postCommand(t, "register_provider", `{"provider_id":"r01/A","bank_account":"A1"}`).requireResult(t, `{}`)
	clinicB.postCommand(t, "register_provider", `{"provider_id":"r01/B","bank_account":"B1"}`).requireResult(t, `{}`)
	formatClaim := func(providerID string) string {
		return `{"claim_id":"C1","member_id":"r00/M","provider_id":"` + providerID + `","service_date":"2021-01-01","lines":[{"procedure_code":"TEST","billed_cents":700}]}`
	}
	id := []string{"Idempotency-Key", newCommandID(time.Now())}
	first := clinicA.postCommand(t, "submit_claim", formatClaim("r01/A"), id...).requireResult(t, `{"plan_paid_cents":700}`)
	proofPath := fmt.Sprintf("/v1/partitions/%d/proofs/%d?tree_size=%d", first.Receipt.Partition, first.Receipt.LeafIndex, first.Receipt.TreeSize)

	// The tokens, and the record of the claim, outlast every process. Each node then forwards or leads.
	for _, node := range c.Nodes {
		node.Kill()
		require.NoError(t, node.Start())
		require.NoError(t, c.WaitUntilServing(t.Context()))
	}
	for index := range c.Nodes {
		const path = "/v1/commands/claims/submit_claim"
		require.Equal(t, first.Receipt, clinicA.callNode(t, index, http.MethodPost, path, formatClaim("r01/A"), id...).Receipt)
		clinicB.callNode(t, index, http.MethodPost, path, formatClaim("r01/A"), id...).requireProblem(t, http.StatusForbidden, "forbidden")
		clinicB.callNode(t, index, http.MethodPost, "/v1/queries/claims/get_ledger?consistency=session", `{"provider_id":"r01/A"}`).
			requireProblem(t, http.StatusForbidden, "forbidden")
		clinicB.callNode(t, index, http.MethodGet, proofPath, "").requireProblem(t, http.StatusForbidden, "forbidden")
	}
	for _, refused := range []*httpResponse{
		clinicB.postCommand(t, "update_provider", `{"provider_id":"r01/A","bank_account":"B1"}`),
		clinicB.postCommand(t, "update_member", enrollment),
		clinicB.postQuery(t, "get_claim", `{"claim_id":"C1","member_id":"r00/M"}`),
		clinicB.postQuery(t, "list_claims", `{"provider_id":"r01/A"}`),
	} {
		refused.requireProblem(t, http.StatusForbidden, "forbidden")
	}
	clinicB.postCommand(t, "submit_claim", formatClaim("r01/B"), id...).requireProblem(t, http.StatusUnprocessableEntity, "id_conflict")
	require.Equal(t, "duplicate_claim", admin.postCommand(t, "submit_claim", formatClaim("r01/B")).Rejection.Code)
	require.Equal(t, "unknown_claim", clinicB.postCommand(t, "replace_claim", formatClaim("r01/B")).Rejection.Code)
	require.Equal(t, "unknown_claim", clinicB.postCommand(t, "reverse_claim", `{"claim_id":"C1","member_id":"r00/M","provider_id":"r01/B"}`).Rejection.Code)
	clinicB.postCommand(t, "submit_claim", formatClaim("r01/B")).requireResult(t, `{"plan_paid_cents":700}`)
	require.Equal(t, "duplicate_claim", clinicB.postCommand(t, "submit_claim", formatClaim("r01/B")).Rejection.Code)
	clinicB.postCommand(t, "reverse_claim", `{"claim_id":"C1","member_id":"r00/M","provider_id":"r01/B"}`).requireResult(t, `{"plan_paid_cents":700}`)
	clinicA.postQuery(t, "get_ledger", `{"provider_id":"r01/A"}`).requireResult(t, `{"claim_count":1,"payable_cents":700}`)

	const expectedCaller = `"caller":{"subject":"consumer","tenant":"r01/A","roles":["submit","read","audit","feed"]}`
	proofFile := writeTemporaryFile(t, string(clinicA.callNode(t, 0, http.MethodGet, proofPath, "").body))
	report := runCommand(t, 0, "audit", "verify", "--trust-root", c.GetClusterFile().TrustRoot, proofFile).stdout
	require.Contains(t, strings.Join(strings.Fields(report), ""), expectedCaller)
	pages := readWholeFeed(t, clinicA, 1)
	require.Equal(t, 1, strings.Count(pages, `"command_id"`), pages)
	require.Contains(t, pages, expectedCaller)
	require.Contains(t, readWholeFeed(t, admin, 0), expectedCaller)

	clinicFile, err := json.Marshal(clinicA.ClusterFile)
	require.NoError(t, err)
	records := runCommand(t, 0, "feed", "read", "--cluster", writeTemporaryFile(t, string(clinicFile))).stdout
	require.Equal(t, 1, strings.Count(records, `"command_id"`), records)
	require.Contains(t, records, expectedCaller)
}

// readWholeFeed returns the concatenated pages of a partition's feed.
func readWholeFeed(t *testing.T, view *devCluster, partition int) (pages string) {
	var page client.ChangePage
	for position := "from=start"; !page.IsCaughtUp; position = "cursor=" + page.Cursor {
		response := view.callNode(t, 0, http.MethodGet, fmt.Sprintf("/v1/partitions/%d/feed?%s", partition, position), "")
		require.Equal(t, http.StatusOK, response.statusCode, "%s", response.body)
		require.NoError(t, json.Unmarshal(response.body, &page))
		pages += string(response.body)
	}
	return pages
}

func (c tenantCluster) testInheritance(t *testing.T) {
	c.runCommand(0, "module", "deploy", clinicsDirectory)
	clientConfig := c.GetClusterFile().GetConfig()
	clientConfig.Token = c.issuer.IssueToken("r00/A", map[string]any{"sub": "alice", "roles": "submit audit"})
	clinic, err := client.New(clientConfig)
	require.NoError(t, err)
	defer clinic.Close()
	submitAs := func(name, request string) (result *client.Result, err error) {
		command := client.Command{ID: c.Client.NewCommandID(), Module: "clinics", Name: name, Request: request}
		waitUntil(t, func() error {
			if result, err = clinic.Submit(t.Context(), command); err != nil && client.GetCode(err).IsRetryable() {
				return err
			}
			return nil
		})
		return result, err
	}
	result, err := submitAs("refer", `{"from":{"clinic_id":"r00/A"},"to":{"clinic_id":"r01/B"}}`)
	require.NoError(t, err)
	require.Nil(t, result.Rejection)
	waitUntil(t, func() error { return clinic.VerifyReceipt(t.Context(), result.Receipt) })
	_, err = submitAs("approve", `{"clinic_id":"r00/A"}`)
	require.ErrorContains(t, err, "requires the role clinics:approver")

	const alice = " oidc:alice r00/A audit,submit"
	for clinicID, expected := range map[string][]string{"r00/A": {"refer" + alice, "note" + alice, "callback" + alice}, "r01/B": {"note" + alice}} {
		var log struct{ Runs []string }
		waitUntil(t, func() error {
			require.NoError(t, json.Unmarshal([]byte(queryJSON(t, c.Cluster, "clinics", "get_log", `{"clinic_id":"`+clinicID+`"}`)), &log))
			if len(log.Runs) < len(expected) {
				return fmt.Errorf("clinic %s has the runs %q, expected %q", clinicID, log.Runs, expected)
			}
			return nil
		})
		require.ElementsMatch(t, expected, log.Runs)
	}

	require.NoError(t, clinic.SetToken(c.createToken("--role", "submit,clinics:approver", "--tenant", "r00/A")))
	result, err = submitAs("approve", `{"clinic_id":"r00/A"}`)
	require.NoError(t, err)
	require.Nil(t, result.Rejection)
}
