//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func TestClaimsArePricedByServiceDateAfterADeploymentOverTheReleasedModule(t *testing.T) {
	t.Parallel()
	const parties = `"member_id":"r00/M","provider_id":"r01/P"`
	releasedModule := filepath.Join(filepath.Dir(buildRelease(t, thirdRelease)), "examples/claims")
	cluster := createDevCluster(t, "--nodes", "3", "--replicas", "3", "--partitions", "2", "--module", releasedModule)
	changeCoverage := func(handler string, limitCents int, start, end, otherFields string) {
		t.Helper()
		cluster.postCommand(t, handler, fmt.Sprintf(`{"member_id":"r00/M","deductible_cents":%d,"coinsurance_percent":20,`+
			`"out_of_pocket_max_cents":%[1]d,"coverage_start":%q,"coverage_end":%q%s}`, limitCents, start, end, otherFields)).requireResult(t, `{}`)
	}
	postVisit := func(handler, serviceDate, otherFields string) *httpResponse {
		return cluster.postCommand(t, handler, fmt.Sprintf(
			`{"claim_id":%q,"service_date":%[1]q,%s,"lines":[{"procedure_code":"99213","billed_cents":50000%s}]}`, serviceDate, parties, otherFields))
	}

	changeCoverage("enroll_member", 5000, "2020-01-01", "2020-12-31", "")
	cluster.postCommand(t, "register_provider", `{"provider_id":"r01/P","bank_account":"A1"}`).requireResult(t, `{}`)
	cluster.postCommand(t, "set_fees", `{"fees":[{"procedure_code":"G0008","fee_cents":3000}]}`).requireResult(t, `{}`)
	cluster.controlGateway(t, `{"down":true}`)
	postVisit("submit_claim", "2020-03-01", "").requireResult(t, `{"plan_paid_cents":4200}`)

	cluster.runClientCommand(t, 0, "module", "deploy", "../examples/claims")
	changeCoverage("renew_member", 8000, "2021-07-01", "2022-06-30", `,"plan_year_start_month":7`)
	cluster.postCommand(t, "set_fees", `{"effective_date":"2021-01-01","fees":[`+
		`{"procedure_code":"99213","fee_cents":10000},{"procedure_code":"G0008","fee_cents":1}]}`).requireResult(t, `{}`)
	cluster.postCommand(t, "set_fees", `{"effective_date":"","fees":[{"procedure_code":"G0008","fee_cents":1}]}`).
		requireProblem(t, http.StatusBadRequest, "invalid_request")
	cluster.postQuery(t, "get_fee", `{"procedure_code":"G0008","service_date":"2020-12-31"}`).requireResult(t, `{"fee_cents":3000}`)
	postVisit("submit_claim", "2020-12-20", "").requireResult(t, `{"plan_paid_cents":9200}`)
	postVisit("submit_claim", "2021-12-01", "").requireResult(t, `{"plan_paid_cents":2000}`)
	postVisit("submit_claim", "2022-01-01", `,"units":0`).requireProblem(t, http.StatusBadRequest, "invalid_request")
	postVisit("submit_claim", "2022-01-01", `,"units":4`).requireResult(t, `{"plan_paid_cents":40000}`)
	postVisit("replace_claim", "2020-03-01", `,"units":2`).requireResult(t, `{"deductible_cents":5000,"plan_paid_cents":13400}`)
	cluster.controlGateway(t, `{"down":false}`)
	require.Contains(t, cluster.runClientCommand(t, 1, "module", "deploy", releasedModule).stderr, "cannot roll back")

	cluster.waitForLedger(t, "r01/P", `{"claim_count":4,"payable_cents":64600,"payout_issued_cents":64600,"payout_settled_cents":64600}`)
	var bodies []string
	require.NoError(t, gatewaystub.ReadCallLog(cluster.Gateway.CallLog, func(call *gatewaystub.Call) error {
		if call.Outcome == gatewaystub.OutcomeApplied {
			bodies = append(bodies, string(call.Body))
		}
		return nil
	}))
	require.Len(t, bodies, 5)
	require.Contains(t, bodies, `{"claim_id":"2020-12-20",`+parties+`,"bank_account":"A1","amount_cents":9200}`)
	require.Contains(t, bodies, `{"claim_id":"2020-03-01",`+parties+`,"bank_account":"A1","amount_cents":9200,"revision":1}`)
}
