//go:build long

//ci:race

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// readRecords returns the records of all partitions that ran handler.
func (c feedCluster) readRecords(handler string) []client.ChangeRecord {
	records := parseJSONLines[client.ChangeRecord](c.t, c.runCommand(0, "feed", "read").stdout)
	return slices.DeleteFunc(records, func(record client.ChangeRecord) bool { return record.Handler != handler })
}

func (c feedCluster) waitForRecord(handler string) (record client.ChangeRecord) {
	waitUntil(c.t, func() error {
		records := c.readRecords(handler)
		if len(records) == 0 {
			return fmt.Errorf("the feed has no record of %s", handler)
		}
		record = records[0]
		return nil
	})
	return record
}

func describeChanges(records ...client.ChangeRecord) (lines []string) {
	for _, record := range records {
		for _, change := range record.Changes {
			lines = append(lines, fmt.Sprintf("%s on %d: %s %s/%s", record.Kind, record.Partition, change.Module, change.EntityType, change.Table))
		}
	}
	return lines
}

func TestFeedHasTheRowsOfCalledModulesAndReferenceTables(t *testing.T) {
	t.Parallel()
	const directory = "../examples/claims/modules/"
	c := startFeedCluster(t, localcluster.Options{NodeCount: 1, ReplicaCount: 1, PartitionCount: 2, ModuleDirectory: directory + "payout"})
	c.runCommand(0, "feed", "enable")
	c.runCommand(0, "module", "deploy", directory+"eligibility")
	c.runCommand(0, "module", "deploy", directory+"adjudication")
	c.runCommand(0, "submit", "adjudication", "set_fees", `{"fees": [{"procedure_code": "TEST", "fee_cents": 30000}]}`)
	c.runCommand(0, "submit", "eligibility", "enroll_member", formatEnrollment("r00/M1"))
	c.runCommand(0, "submit", "payout", "register_provider", `{"provider_id": "r01/P1", "bank_account": "A"}`)
	c.runCommand(0, "submit", "adjudication", "submit_claim", formatClaim("C1", "r00/M1", "r01/P1", 50000))

	claimRecords, callback := c.readRecords("submit_claim"), c.waitForRecord("record_payout_result")
	require.Subset(t, describeChanges(claimRecords...), []string{"participant on 0: eligibility member/member", "command on 1: payout provider/provider"})
	for _, record := range claimRecords {
		require.Len(t, record.Callees, 2)
		require.EqualValues(t, 1, record.ReferenceVersion)
		if record.Kind == "command" {
			require.Equal(t, record.Effects[0].Key, callback.EffectResult.Key)
		}
	}
	require.Equal(t, []string{"payout", "applied"}, []string{callback.Module, callback.EffectResult.Outcome})

	var feeChanges []client.RowChange
	for _, record := range c.readRecords("set_fees") {
		feeChanges = append(feeChanges, record.Changes...)
	}
	require.Len(t, feeChanges, 1)
	require.Equal(t, feeChanges, parseJSONLines[client.RowChange](t, c.runCommand(0, "feed", "export", "fees/_rows").stdout))

	_, payoutRecords := c.fetchPath(t.Context(), c.createToken("--role", "feed", "--module", "payout"), "0/feed?from=start")
	require.False(t, strings.Contains(payoutRecords, "M1") || strings.Contains(payoutRecords, "_cents"), payoutRecords)
}

func TestFeedLinksSendsAndTimersToTheirRuns(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, localcluster.Options{NodeCount: 1, ReplicaCount: 1, PartitionCount: 2, ModuleDirectory: "../examples/transfers"})
	c.runCommand(0, "feed", "enable")
	c.runCommand(0, "module", "deploy", "../examples/transfers/statements")
	c.runCommand(0, "submit", "transfers", "open_account", `{"account_id": "r01/A", "amount_cents": 1000}`)
	send := c.readRecords("open_account")[0].Sends[0]
	require.Equal(t, send.CommandID, c.waitForRecord(send.Handler).CommandID)

	const holdFormat = `{"account_id": "r01/A", "hold_id": %q, "amount_cents": 5, "duration_ms": %d}`
	c.runCommand(0, "submit", "transfers", "place_hold", fmt.Sprintf(holdFormat, "expired", 1))
	c.runCommand(0, "submit", "transfers", "place_hold", fmt.Sprintf(holdFormat, "released", 3_600_000))
	c.runCommand(0, "submit", "transfers", "release_hold", `{"account_id": "r01/A", "hold_id": "released"}`)
	timer, expiry := c.readRecords("place_hold")[0].Timers[0], c.waitForRecord("expire_hold")
	require.True(t, expiry.IsSent && expiry.CommandID == timer.CommandID && !expiry.Time.Before(timer.DueAt), "%+v", expiry)
	require.Contains(t, describeChanges(expiry), "command on 1: transfers account/holds")
	require.Equal(t, []client.FeedTimer{{EntityType: "account", EntityID: "r01/A", Timer: "hold_expiry", Key: "released", IsCancelled: true}},
		c.readRecords("release_hold")[0].Timers)
}
