//go:build long

//ci:race

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

// formatFees sets TEST to testFeeCents, and each code "C" + index below otherCount to index cents.
func formatFees(testFeeCents, otherCount int) string {
	var fees strings.Builder
	for index := range otherCount {
		fmt.Fprintf(&fees, `{"procedure_code":"C%d","fee_cents":%[1]d},`, index)
	}
	return fmt.Sprintf(`{"fees":[%s{"procedure_code":"TEST","fee_cents":%d}]}`, &fees, testFeeCents)
}

func TestSetFeesPricesLaterClaimsOnEveryPartition(t *testing.T) {
	t.Parallel()
	const partitionCount = 3
	cluster := createDevCluster(t, "--nodes", "3", "--replicas", "3", "--partitions", fmt.Sprint(partitionCount))
	for index := range partitionCount {
		cluster.createEntities(t, fmt.Sprintf("r%02d/M", index), fmt.Sprintf("r%02d/P", index))
	}
	cluster.postQuery(t, "get_fee", `{"procedure_code": "TEST"}`).requireResult(t, `{"fee_cents": 10000000}`)
	var claim *httpResponse
	for round, otherCount := range []int{0, 19_999, 0} {
		id, feeCents := newCommandID(time.Now()), 700+round
		setFees := func() string {
			response := cluster.callNode(t, round, http.MethodPost, "/v1/commands/claims/set_fees",
				formatFees(feeCents, otherCount), "Idempotency-Key", id)
			return removeSessionToken(t, response.requireResult(t, `{}`).body)
		}
		firstResponse := setFees()
		for index := range partitionCount * partitionCount {
			memberID, providerID := fmt.Sprintf("r%02d/M", index/partitionCount), fmt.Sprintf("r%02d/P", index%partitionCount)
			claim = cluster.postCommand(t, "submit_claim", formatClaim(fmt.Sprint(round, "-", index), memberID, providerID, 900))
			claim.requireResult(t, fmt.Sprintf(`{"allowed_cents": %d}`, feeCents))
		}
		require.Equal(t, firstResponse, setFees())
	}
	cluster.postQuery(t, "get_fee", `{"procedure_code": "C19998"}`).requireResult(t, `{"fee_cents": 19998}`)
	cluster.postQuery(t, "get_fee", `{"procedure_code": "99213"}`).requireResult(t, `{"fee_cents": 9200}`)

	proof := cluster.runClientCommand(t, 0, "audit", "proof", writeTemporaryFile(t, string(claim.body))).stdout
	report := runCommand(t, 0, "audit", "verify", "--trust-root", cluster.TrustRoot, writeTemporaryFile(t, proof)).stdout
	require.Contains(t, report, `"reference_version":3`)
}

func TestSetFeesOnDataOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	f, _ := unpackFormatFixture(t, releasedFixturePath)
	addresses := listLoopbackAddresses(reserveBasePort(t), 4)
	connection := f.connect(addresses[:3], f.startNodes(executable, addresses[:3], "http://"+addresses[3])[0])
	f.waitForLedgers(connection, releasedLedgers)
	f.verifyTodaysClaimsModule(connection, firstRelease)
	requireAllowedCents(t, connection, "sample", 50)
	submitAccepted(t, connection, "claims", "set_fees", formatFees(7, 0))
	requireAllowedCents(t, connection, "set", 7)
}

// requireAllowedCents submits a claim of 50 cents for TEST to each of r00/P and r01/P.
func requireAllowedCents(t *testing.T, connection *client.Client, claimIDPrefix string, expectedCents int) {
	t.Helper()
	for _, providerID := range []string{"r00/P", "r01/P"} {
		request := formatFixtureClaim(claimIDPrefix+providerID, providerID, "TEST", 50)
		result, err := connection.Submit(t.Context(), client.Command{Module: "claims", Name: "submit_claim", Request: request})
		require.NoError(t, err)
		var amounts struct {
			AllowedCents int `json:"allowed_cents"`
		}
		require.NoError(t, result.Decode(&amounts))
		require.Equal(t, expectedCents, amounts.AllowedCents)
	}
}
