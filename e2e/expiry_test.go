package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// submitDatedClaim returns the command's output. The member is on partition 0, and the provider on partition 1.
func (c feedCluster) submitDatedClaim(expectedExitCode int, claimID, serviceDate string) string {
	c.t.Helper()
	return c.runCommand(expectedExitCode, "submit", "claims", "submit_claim", fmt.Sprintf(`{"claim_id": %q, "member_id": "r00/M1",
		"provider_id": "r01/P1", "service_date": %q, "lines": [{"procedure_code": "TEST", "billed_cents": 100}]}`, claimID, serviceDate)).stdout
}

func (c feedCluster) waitForSettledCents(expectedCents int) {
	waitUntil(c.t, func() error {
		ledger := c.runCommand(0, "query", "claims", "get_ledger", `{"provider_id": "r01/P1"}`).stdout
		if !strings.Contains(ledger, fmt.Sprintf(`"payout_settled_cents":%d,`, expectedCents)) {
			return fmt.Errorf("the ledger is %s", ledger)
		}
		return nil
	})
}

func (c feedCluster) waitForExpiredRows(expectedCount uint64) {
	waitUntil(c.t, func() error {
		var rowCount uint64
		for _, expiry := range parseJSONLines[client.Expiry](c.t, c.runCommand(0, "expiry", "status", "--json").stdout) {
			rowCount += expiry.ExpiredRowCount
		}
		if rowCount != expectedCount {
			return fmt.Errorf("%d rows have expired, expected %d", rowCount, expectedCount)
		}
		return nil
	})
}

func TestExpiredClaimIsRefusedAndItsIDIsPaidUnderANewKey(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, localcluster.Options{NodeCount: 1, ReplicaCount: 1, PartitionCount: 2})
	oldDate, newDate := time.Now().AddDate(0, 0, -100).Format(time.DateOnly), time.Now().AddDate(0, 0, -2).Format(time.DateOnly)
	c.runCommand(0, "submit", "claims", "register_provider", `{"provider_id": "r01/P1", "bank_account": "A"}`)
	c.runCommand(0, "submit", "claims", "enroll_member", `{"member_id": "r00/M1", "deductible_cents": 0, "coinsurance_percent": 0,
		"out_of_pocket_max_cents": 0, "coverage_start": "2000-01-01", "coverage_end": "2199-12-31"}`)
	c.submitDatedClaim(0, "old", oldDate)
	c.submitDatedClaim(0, "new", newDate)
	c.waitForSettledCents(200)
	c.runCommand(0, "feed", "enable")

	require.Contains(t, c.runCommand(2, "expiry", "set", "claims", "30").stderr, "such as 400d")
	require.Contains(t, c.runCommand(2, "expiry", "set", "claims", "30d").stderr, "--yes")
	require.Contains(t, c.runCommand(1, "expiry", "set", "other", "30d", "--yes").stderr, "is not deployed")
	require.Contains(t, c.runCommand(0, "expiry", "status").stdout, "no row expires")
	c.runCommand(0, "expiry", "set", "claims", "30d", "--yes")
	c.waitForExpiredRows(2)
	require.Contains(t, c.runCommand(0, "expiry", "status").stdout, "30d")

	var deletions []string
	waitUntil(t, func() error {
		deletions = nil
		for _, record := range parseJSONLines[client.ChangeRecord](t, c.runCommand(0, "feed", "read").stdout) {
			for _, change := range record.Changes {
				deletions = append(deletions, fmt.Sprint(record.Kind, " ", change.EntityType, " ", change.IsDeleted))
			}
		}
		if len(deletions) < 2 {
			return fmt.Errorf("the feed has the changes %q", deletions)
		}
		return nil
	})
	require.ElementsMatch(t, []string{"expiry member true", "expiry provider true"}, deletions)
	require.Len(t, parseJSONLines[client.RowChange](t, c.runCommand(0, "feed", "export", "member/claims", "provider/claims").stdout), 2)

	c.runCommand(0, "expiry", "stop", "claims")
	require.Contains(t, c.submitDatedClaim(3, "old", oldDate), "filing_limit")
	require.Contains(t, c.submitDatedClaim(3, "new", newDate), "duplicate_claim")
	c.submitDatedClaim(0, "old", newDate)
	c.waitForSettledCents(300)
	callLog, err := os.ReadFile(c.GetClusterFile().Gateway.CallLog)
	require.NoError(t, err)
	paidKeys := map[string]bool{}
	for _, call := range parseJSONLines[struct {
		Key, Outcome string
		Body         json.RawMessage
	}](t, string(callLog)) {
		if call.Outcome == "applied" {
			paidKeys[call.Key] = true
		}
	}
	require.Len(t, paidKeys, 3)
}
