package e2e

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

//ci:cpus 6
func TestDevWith64Partitions(t *testing.T) {
	t.Parallel()
	cluster := createDevCluster(t, "--partitions", "64")
	for _, subtest := range []struct {
		name string
		run  func(*testing.T, *devCluster)
	}{
		{"cluster file", testClusterFile},
		{"status and health", testStatusAndHealth},
		{"claim, retry and proof", testClaimRetryAndProof},
		{"reversal", testReversal},
		{"reissued payout", testReissuedPayout},
		{"rejections", testRejections},
		{"bad requests change nothing", testBadRequests},
		{"gateway stub", testGatewayStub},
		{"submit and query commands", testSubmitAndQueryCommands},
		{"audit commands", testAuditCommands},
		{"operator commands", testOperatorCommands},
		{"write to a minority", testWriteToMinority},
	} {
		t.Run(subtest.name, func(t *testing.T) { subtest.run(t, cluster) })
	}
}

func testStatusAndHealth(t *testing.T, cluster *devCluster) {
	for index, node := range cluster.Nodes {
		require.Equal(t, http.StatusOK, sendHTTP(t, http.MethodGet, node.URL+"/healthz", "").statusCode)
		require.Equal(t, http.StatusOK, cluster.callNode(t, index, http.MethodGet, "/readyz", "").statusCode)
		require.Contains(t, string(cluster.callNode(t, index, http.MethodGet, "/metrics", "").body), "# TYPE")
		sendHTTP(t, http.MethodGet, node.URL+"/metrics", "").requireProblem(t, 401, "unauthenticated")
	}
	var status struct {
		Partitions []struct {
			ID       int
			Leader   string
			Replicas []string
		}
	}
	require.NoError(t, json.Unmarshal(cluster.callNode(t, 2, http.MethodGet, "/v1/status", "").body, &status))
	require.Len(t, status.Partitions, 64)
	for index, partition := range status.Partitions {
		require.Equal(t, index, partition.ID)
		require.ElementsMatch(t, []string{"n1", "n2", "n3", "n4", "n5"}, partition.Replicas)
	}
}

func testClaimRetryAndProof(t *testing.T, cluster *devCluster) {
	cluster.createEntities(t, "r05/M17", "r41/P1")
	id, claim := newCommandID(time.Now()), formatClaim("C1", "r05/M17", "r41/P1", 30_001)
	const amounts = `"allowed_cents": 30001, "deductible_cents": 10000, "coinsurance_cents": 4000, "plan_paid_cents": 16001`
	first := cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", id, "Quorate-Priority", "batch").requireResult(t,
		`{`+amounts+`, "adjustments": [{"code": "PR-1", "amount_cents": 10000}, {"code": "PR-2", "amount_cents": 4000}]}`)
	require.Equal(t, id, first.Receipt.CommandID)
	require.Equal(t, 41, first.Receipt.Partition)
	require.NotEmpty(t, first.header.Get("Quorate-Home-Sequence"))
	require.NotEmpty(t, first.Receipt.Epoch)

	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(claim), &fields))
	reorderedClaim, err := json.MarshalIndent(fields, "", "\t")
	require.NoError(t, err)
	for index := range cluster.Nodes {
		retry := cluster.callNode(t, index, http.MethodPost, "/v1/commands/claims/submit_claim", string(reorderedClaim), "Idempotency-Key", id)
		require.Equal(t, "true", retry.header.Get("Idempotent-Replayed"))
		require.Equal(t, first.header.Get("Quorate-Home-Sequence"), retry.header.Get("Quorate-Home-Sequence"))
		require.Equal(t, removeSessionToken(t, first.body), removeSessionToken(t, retry.body))
	}
	cluster.postCommand(t, "submit_claim", formatClaim("C1", "r05/M17", "r41/P1", 1), "Idempotency-Key", id).requireProblem(t, 422, "id_conflict")

	cluster.postQuery(t, "get_ledger?consistency=session", `{"provider_id": "r41/P1"}`, "Session-Token", first.SessionToken).
		requireResult(t, `{"claim_count": 1, "payable_cents": 16001, "payout_issued_cents": 16001}`)
	cluster.postQuery(t, "check_eligibility?consistency=strong", `{"member_id": "r05/M17", "service_date": "2026-12-31"}`).
		requireResult(t, `{"eligible": true, "deductible_met_cents": 10000, "out_of_pocket_cents": 14000}`)
	cluster.postQuery(t, "get_claim", `{"claim_id": "C1", "member_id": "r05/M17"}`).requireResult(t, `{"status": "adjudicated", `+amounts+`}`)
	cluster.waitForLedger(t, "r41/P1", `{"payout_settled_cents": 16001}`)
	page := cluster.postQuery(t, "list_claims", `{"provider_id": "r41/P1", "cursor": ""}`).requireResult(t, `{}`)
	require.Contains(t, string(page.Result), `"settled"`)
	requireValidProof(t, cluster, first.Receipt)
}

// requireValidProof uses only an RFC 6962 library.
func requireValidProof(t *testing.T, cluster *devCluster, receipt httpReceipt) {
	decodeHex := func(text string) []byte {
		decoded, err := hex.DecodeString(text)
		require.NoError(t, err)
		return decoded
	}
	prefix := fmt.Sprintf("/v1/partitions/%d/", receipt.Partition)
	var document struct {
		Leaf          []byte
		CodeHash      string   `json:"code_hash"`
		InclusionPath []string `json:"inclusion_path"`
		AuditRoot     string   `json:"audit_root"`
	}
	response := cluster.callNode(t, 1, http.MethodGet, fmt.Sprintf("%sproofs/%d?tree_size=%d", prefix, receipt.LeafIndex, receipt.TreeSize), "")
	require.NoError(t, json.Unmarshal(response.body, &document))
	require.Equal(t, receipt.CodeHash, document.CodeHash, "%s", response.body)
	var path [][]byte
	for _, hash := range document.InclusionPath {
		path = append(path, decodeHex(hash))
	}
	leafHash := rfc6962.DefaultHasher.HashLeaf(document.Leaf)
	require.NoError(t, proof.VerifyInclusion(rfc6962.DefaultHasher, receipt.LeafIndex, receipt.TreeSize, leafHash, path, decodeHex(receipt.AuditRoot)))

	for index := range cluster.Nodes {
		waitUntil(t, func() error {
			if response = cluster.callNode(t, index, http.MethodGet, fmt.Sprintf("%sroot?tree_size=%d", prefix, receipt.TreeSize), ""); response.statusCode != http.StatusOK {
				return fmt.Errorf("%s", response.body)
			}
			return nil
		})
		require.Contains(t, string(response.body), receipt.AuditRoot)
	}
}

func testReversal(t *testing.T, cluster *devCluster) {
	cluster.createEntities(t, "r06/M1", "r63/P2")
	cluster.postCommand(t, "submit_claim", formatClaim("C1", "r06/M1", "r63/P2", 20_000)).requireResult(t, `{"plan_paid_cents": 8000}`)
	const reversal = `{"claim_id": "C1", "member_id": "r06/M1", "provider_id": "r63/P2"}`
	cluster.postCommand(t, "reverse_claim", reversal).requireResult(t, `{"deductible_cents": 10000, "plan_paid_cents": 8000}`)
	require.Equal(t, "already_reversed", cluster.postCommand(t, "reverse_claim", reversal).Rejection.Code)
	cluster.postQuery(t, "get_claim", `{"claim_id": "C1", "member_id": "r06/M1"}`).requireResult(t, `{"status": "reversed"}`)
	cluster.waitForLedger(t, "r63/P2", `{"claim_count": 0, "payable_cents": 0, "overpayment_cents": 8000, "payout_settled_cents": 8000}`)

	cluster.postCommand(t, "submit_claim", formatClaim("C2", "r06/M1", "r63/P2", 30_000)).requireResult(t, `{"plan_paid_cents": 16000}`)
	cluster.waitForLedger(t, "r63/P2", `{"payable_cents": 16000, "overpayment_cents": 0, "payout_issued_cents": 16000, "payout_settled_cents": 16000}`)
}

func testReissuedPayout(t *testing.T, cluster *devCluster) {
	cluster.createEntities(t, "r07/M1", "r07/P3")
	cluster.controlGateway(t, `{"decline_percent": 100}`)
	cluster.postCommand(t, "submit_claim", formatClaim("C1", "r07/M1", "r07/P3", 20_000)).requireResult(t, `{"plan_paid_cents": 8000}`)
	cluster.waitForLedger(t, "r07/P3", `{"payout_failed_cents": 8000, "payout_settled_cents": 0}`)
	cluster.controlGateway(t, `{"decline_percent": 0}`)
	cluster.postCommand(t, "update_provider", `{"provider_id": "r07/P3", "bank_account": "corrected-account"}`).requireResult(t, `{}`)
	cluster.postCommand(t, "reissue_payouts", `{"provider_id": "r07/P3"}`).requireResult(t, `{}`)
	cluster.waitForLedger(t, "r07/P3", `{"payout_failed_cents": 0, "payout_settled_cents": 8000, "payout_issued_cents": 8000}`)
	callLog, err := os.ReadFile(cluster.Gateway.CallLog)
	require.NoError(t, err)
	require.Regexp(t, `corrected-account.*"outcome":"applied"`, string(callLog))
}

func testRejections(t *testing.T, cluster *devCluster) {
	cluster.createEntities(t, "r08/M1", "r09/P4")
	claim := formatClaim("C1", "r08/M1", "r09/P4", 5_000)
	cluster.postCommand(t, "submit_claim", claim).requireResult(t, `{"plan_paid_cents": 0}`)
	for code, request := range map[string][2]string{
		"invalid_claim":    {"submit_claim", formatClaim("C2", "r08/M1", "r09/P4", -1)},
		"unknown_member":   {"submit_claim", formatClaim("C2", "r08/absent", "r09/P4", 1)},
		"unknown_provider": {"submit_claim", formatClaim("C2", "r08/M1", "r09/absent", 1)},
		"not_covered":      {"submit_claim", strings.Replace(formatClaim("C2", "r08/M1", "r09/P4", 1), "2026", "2025", 1)},
		"duplicate_claim":  {"submit_claim", claim},
		"unknown_claim":    {"reverse_claim", `{"claim_id": "C1", "member_id": "r08/M1", "provider_id": "r41/P1"}`},
		"already_exists":   {"enroll_member", formatEnrollment("r08/M1")},
	} {
		response := cluster.postCommand(t, request[0], request[1])
		require.Equal(t, code, response.Rejection.Code, "%s", response.body)
		require.Nil(t, response.Result)
		require.NotZero(t, response.Receipt)
	}
	require.Equal(t, "unknown_claim", cluster.postQuery(t, "get_claim", `{"claim_id": "C2", "member_id": "r08/M1"}`).Rejection.Code)
	cluster.postQuery(t, "check_eligibility", `{"member_id": "r08/M1", "service_date": "2026-01-01"}`).requireResult(t, `{"out_of_pocket_cents": 5000}`)
	cluster.postQuery(t, "get_ledger", `{"provider_id": "r09/P4"}`).requireResult(t, `{"claim_count": 1, "payable_cents": 0}`)
}

func testBadRequests(t *testing.T, cluster *devCluster) {
	const maxBodyBytes = 1 << 20
	cluster.createEntities(t, "r10/M1", "r10/P5")
	claim, id := formatClaim("C1", "r10/M1", "r10/P5", 700), newCommandID(time.Now())
	before := cluster.postCommand(t, "update_provider", `{"provider_id": "r10/P5", "bank_account": "A2"}`).Receipt
	for name, body := range map[string]string{
		"empty":             "",
		"truncated":         claim[:len(claim)-1],
		"trailing text":     claim + "}",
		"array":             "[" + claim + "]",
		"unknown field":     strings.Replace(claim, `"claim_id"`, `"note": 1, "claim_id"`, 1),
		"repeated field":    strings.Replace(claim, `"claim_id"`, `"claim_id": "C2", "claim_id"`, 1),
		"missing field":     strings.Replace(claim, `"member_id": "r10/M1",`, "", 1),
		"string for number": strings.Replace(claim, "700", `"700"`, 1),
		"fraction":          strings.Replace(claim, "700", "7.5", 1),
		"overflow":          strings.Replace(claim, "700", "9223372036854775808", 1),
		"number for string": strings.Replace(claim, `"C1"`, "1", 1),
		"invalid UTF-8":     strings.Replace(claim, "C1", "C\xff", 1),
		"deep nesting":      strings.Repeat("[", 100_000),
	} {
		t.Run(name, func(t *testing.T) {
			cluster.postCommand(t, "submit_claim", body, "Idempotency-Key", id).requireProblem(t, 400, "invalid_request")
		})
	}
	largestBody := claim + strings.Repeat(" ", maxBodyBytes-len(claim))
	cluster.postCommand(t, "submit_claim", largestBody+" ", "Idempotency-Key", id).requireProblem(t, 413, "too_large")
	for _, key := range []string{"", "not-a-uuid", "0b1f6c1e-5d0a-4c5e-9a53-3f6f0d8f2a11"} {
		cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", key).requireProblem(t, 400, "invalid_request")
	}
	cluster.postCommand(t, "submit_claim", claim, "Session-Token", "!").requireProblem(t, 400, "invalid_request")
	cluster.postCommand(t, "submit_claim", claim, "Authorization", "Bearer wrong").requireProblem(t, 401, "unauthenticated")
	cluster.postCommand(t, "absent_handler", claim).requireProblem(t, 404, "not_found")
	cluster.postQuery(t, "submit_claim", claim).requireProblem(t, 404, "not_found")
	cluster.postQuery(t, "get_ledger?consistency=eventual", `{"provider_id": "r10/P5"}`).requireProblem(t, 400, "invalid_request")
	cluster.callNode(t, 0, http.MethodGet, "/v1/partitions/64/root?tree_size=1", "").requireProblem(t, 404, "not_found")
	cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", newCommandID(time.Now().Add(-200*time.Hour))).requireProblem(t, 410, "too_old")
	future := sendHTTP(t, http.MethodPost, cluster.Nodes[0].URL+"/v1/commands/claims/submit_claim", claim,
		"Authorization", "Bearer "+cluster.Token, "Idempotency-Key", newCommandID(time.Now().Add(time.Hour)))
	future.requireProblem(t, 425, "clock_skew")
	require.NotEmpty(t, future.header.Get("Retry-After"))

	// The ID is unused, the claim is new, and its leaf directly follows the one before the bad requests.
	accepted := cluster.postCommand(t, "submit_claim", largestBody, "Idempotency-Key", id).requireResult(t, `{"deductible_cents": 700}`)
	require.Equal(t, before.LeafIndex+1, accepted.Receipt.LeafIndex)
	cluster.postQuery(t, "get_ledger", `{"provider_id": "r10/P5"}`).requireResult(t, `{"claim_count": 1}`)
}

func testGatewayStub(t *testing.T, cluster *devCluster) {
	const payout = `{"claim_id": "C1", "member_id": "M", "provider_id": "P", "bank_account": "A", "amount_cents": 5}`
	url := cluster.Gateway.URL + "/v1/payouts"
	postPayout := func(body string, headers ...string) *httpResponse {
		return sendHTTP(t, http.MethodPost, url, body, append(headers, "Idempotency-Key", "direct-key")...)
	}
	require.GreaterOrEqual(t, postPayout(payout, "Not-After", time.Now().Add(-time.Minute).Format(time.RFC3339)).statusCode, 400)
	require.Equal(t, http.StatusNotFound, sendHTTP(t, http.MethodGet, url+"?idempotency_key=direct-key", "").statusCode)
	first := postPayout(payout)
	require.Less(t, first.statusCode, 300)
	require.Equal(t, first.body, postPayout(payout).body)
	require.Equal(t, http.StatusUnprocessableEntity, postPayout(strings.Replace(payout, "5", "6", 1)).statusCode)
	require.Equal(t, http.StatusOK, sendHTTP(t, http.MethodGet, url+"?idempotency_key=direct-key", "").statusCode)

	callLog, err := os.ReadFile(cluster.Gateway.CallLog)
	require.NoError(t, err)
	appliedCount := 0
	for line := range strings.Lines(string(callLog)) {
		var call struct{ Key, Outcome string }
		require.NoError(t, json.Unmarshal([]byte(line), &call))
		if call.Key == "direct-key" && call.Outcome == "applied" {
			appliedCount++
		}
	}
	require.Equal(t, 1, appliedCount)
}
