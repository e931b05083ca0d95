//go:build long

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// nightlyTest has a provider with claims of $50 and $30, which one transfer pays.
type nightlyTest struct {
	*testing.T
	// old, if it is set, owns directory and callLogPath.
	old                    *localcluster.Cluster
	directory, callLogPath string
	// clusterFilePath is that of the current cluster.
	clusterFilePath string
	// dev is set if the current cluster runs under "quorate dev".
	dev *devCluster
	// rollsForward lets a restore take history from the archive.
	rollsForward bool
	// restored is the node of the last restoreToOwnNodes, or nil.
	restored *backgroundProcess
}

func startNightlyTest(t *testing.T, canList bool) *nightlyTest {
	return startNightlyTestWithConfig(t, func(node *config.Node) {
		if !canList {
			node.Cluster.Gateways[0].ListURL = ""
		}
	})
}

func startNightlyTestWithConfig(t *testing.T, configureNode func(*config.Node)) *nightlyTest {
	return startNightlyTestWithBinary(t, executable, configureNode)
}

func startNightlyTestWithBinary(t *testing.T, binaryPath string, configureNode func(*config.Node)) *nightlyTest {
	t.Parallel()
	n := &nightlyTest{T: t, old: startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 2, Gateway: config.Gateway{RequestTimeout: config.Duration(2 * time.Second)},
		ConfigureNode: configureNode, Executable: binaryPath,
	})}
	n.directory, n.callLogPath = n.old.Directory, n.old.GetClusterFile().Gateway.CallLog
	n.clusterFilePath = n.old.GetClusterFilePath()
	n.run(0, "module", "deploy", "../internal/testmodules/nightly")
	n.addClaim("A", 5000)
	n.addClaim("B", 3000)
	return n
}

func (n *nightlyTest) run(expectedExitCode int, arguments ...string) commandResult {
	n.Helper()
	return runCommand(n.T, expectedExitCode, append(arguments, "--cluster", n.clusterFilePath)...)
}

func (n *nightlyTest) addClaim(claimID string, cents int) {
	n.run(
		0,
		"submit",
		"nightly",
		"add_claim",
		fmt.Sprintf(`{"provider_id": "r01/P", "claim_id": %q, "amount_cents": %d}`, claimID, cents),
	)
}

func (n *nightlyTest) runTransfer(date string) {
	n.run(0, "submit", "nightly", "run_transfer", fmt.Sprintf(`{"provider_id": "r01/P", "date": %q}`, date))
}

// listPayments returns what the bank has paid, as a statement lists it.
func (n *nightlyTest) listPayments() (payments []map[string]any, totalCents int) {
	require.NoError(n, gatewaystub.ReadCallLog(n.callLogPath, func(call *gatewaystub.Call) error {
		if call.Outcome != gatewaystub.OutcomeApplied {
			return nil
		}
		var body struct {
			AmountCents int `json:"amount_cents"`
		}
		err := json.Unmarshal(call.Body, &body)
		payments, totalCents = append(
			payments,
			map[string]any{"idempotency_key": call.Key, "body": call.Body},
		), totalCents+body.AmountCents
		return err
	}))
	return payments, totalCents
}

// writeStatement returns the path of a statement that ends now.
func (n *nightlyTest) writeStatement(since time.Time, paymentCount int, payments []map[string]any) string {
	path := filepath.Join(n.directory, "statement.json")
	statement := map[string]any{"since": since, "until": time.Now(), "payment_count": paymentCount, "payments": payments}
	require.NoError(n, config.WriteJSONFile(path, statement))
	return path
}

func (n *nightlyTest) supplyStatement() {
	n.matchPayments(func() []map[string]any {
		payments, _ := n.listPayments()
		return payments
	})
}

// matchPayments retries, because a statement is refused until the calls of the lost history have expired.
func (n *nightlyTest) matchPayments(listPayments func() []map[string]any) {
	waitUntil(n.T, func() error {
		payments := listPayments()
		path := n.writeStatement(time.Now().Add(-time.Hour), len(payments), payments)
		return newCommand(n.T, "effects", "match", path, "--cluster", n.clusterFilePath).Run()
	})
}

// requirePaid waits until no transfer is pending. The bank and the module must then agree on expectedCents.
func (n *nightlyTest) requirePaid(expectedCents int) {
	n.Helper()
	var totals struct {
		PaidCents    int `json:"paid_cents"`
		PendingCount int `json:"pending_count"`
	}
	waitUntil(n.T, func() error {
		answer := struct{ Result any }{&totals}
		require.NoError(
			n,
			json.Unmarshal(
				[]byte(n.run(0, "query", "nightly", "get_totals", `{"provider_id": "r01/P"}`).stdout),
				&answer,
			),
		)
		if totals.PendingCount > 0 {
			return errors.New("a transfer is pending")
		}
		return nil
	})
	_, bankCents := n.listPayments()
	require.Equal(n, expectedCents, bankCents, "paid by the bank")
	require.Equal(n, expectedCents, totals.PaidCents, "booked by the module")
}

func (n *nightlyTest) getBackupFlags() []string {
	return []string{
		"--url",
		filepath.Join(n.directory, "backups"),
		"--key-file",
		filepath.Join(n.directory, "backup-keys"),
	}
}

func (n *nightlyTest) createBackup() {
	n.run(0, append([]string{"backup", "create", "--new-key"}, n.getBackupFlags()...)...)
}

// restoreBackup loses the current cluster and, unless rollsForward is set, whatever followed the newest backup.
func (n *nightlyTest) restoreBackup(flags ...string) string {
	nodeConfig, err := config.LoadNode(provision.GetConfigPath(n.directory, 1))
	require.NoError(n, err)
	if n.old != nil {
		localcluster.KillNodes(n.old.Nodes...)
	}
	if n.dev != nil {
		require.Zero(n, n.dev.stopWithSignal(syscall.SIGTERM))
	}
	if n.restored != nil { // A segment that it wrote after the restore has read the archive would make that restore stale.
		n.restored.stopWithSignal(syscall.SIGKILL)
		n.restored = nil
	}
	directory := filepath.Join(n.TempDir(), "restored")
	if !n.rollsForward {
		flags = append(flags, "--no-roll-forward")
	}
	runCommand(n.T, 0, append(append([]string{"backup", "restore", directory,
		"--archive", nodeConfig.Archive.URL, "--archive-keys", nodeConfig.Archive.KeyFile,
		"--audit-authority-key", provision.GetAuditAuthorityKeyPath(n.directory)}, n.getBackupFlags()...), flags...)...)
	n.clusterFilePath = filepath.Join(directory, localcluster.ClusterFileName)
	return directory
}

func (n *nightlyTest) restoreToDevCluster() {
	if n.old != nil {
		n.old.Gateway.Kill()
	}
	directory := n.restoreBackup("--dev-gateway-dir", filepath.Join(n.directory, "gateway"), "--nodes", "3",
		"--base-port", strconv.Itoa(reserveBasePort(n.T)))
	n.dev = startDevCluster(n.T, directory)
}

// restoreToOwnNodes keeps the old stub and the old gateway config.
func (n *nightlyTest) restoreToOwnNodes(flags ...string) {
	n.restoreBackup(append(flags, "--node-url", fmt.Sprintf("http://127.0.0.1:%d", reserveBasePort(n.T)))...)
	file, err := client.LoadClusterFile(n.clusterFilePath)
	require.NoError(n, err)
	n.restored = startInBackground(n.T, newCommand(n.T, file.Nodes[0].Command[1:]...))
	n.waitUntilServing()
}

func (n *nightlyTest) waitUntilServing() {
	waitUntil(n.T, func() error {
		output, err := newCommand(n.T, "status", "--cluster", n.clusterFilePath).Output()
		if err == nil &&
			(strings.Count(string(output), "serving") != n.old.PartitionCount || strings.Contains(string(output), "not serving")) {
			err = fmt.Errorf("the status is %s", output)
		}
		return err
	})
}

// requireLostTransfer requires that the operator sees the transfer of $80, and acknowledges it.
func (n *nightlyTest) requireLostTransfer(hasOtherBody bool) {
	var lost client.LostPayment
	require.NoError(n, json.Unmarshal([]byte(n.run(0, "effects", "lost", "--json").stdout), &lost))
	require.JSONEq(n, `{"provider_id": "r01/P", "claim_ids": ["A", "B"], "amount_cents": 8000}`, string(lost.Body))
	require.Equal(n, "accepted", lost.State)
	require.Equal(n, hasOtherBody, lost.HasOtherBody)
	require.Contains(n, n.run(0, "status").stdout, "1 lost payments and 0 lost decisions need an operator")
	n.run(0, "effects", "acknowledge", lost.Key)
	require.Empty(n, n.run(0, "effects", "lost", "--json").stdout)
}

// resolveAll applies resolution to every intent that needs review.
func (n *nightlyTest) resolveAll(resolution string) {
	path := filepath.Join(n.TempDir(), "reviews.jsonl")
	require.NoError(n, os.WriteFile(path, []byte(n.waitForReviews()), 0o600))
	n.run(0, "effects", "resolve-list", path, resolution)
}

// releaseAndDecline ends a manual hold, and declines the intents that the bank has not applied.
func (n *nightlyTest) releaseAndDecline() {
	require.Contains(n, n.run(0, "effects", "release").stdout, "Released")
	n.resolveAll("declined")
}

func TestRestoreDoesNotRepeatALostTransfer(t *testing.T) {
	n := startNightlyTest(t, true)
	n.createBackup()
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)

	n.restoreToDevCluster()
	n.runTransfer("2027-01-02")
	n.releaseAndDecline()
	n.requirePaid(8000)
	n.runTransfer("2027-01-03")
	n.requirePaid(8000)
	n.requireLostTransfer(false)

	n.run(0, "effects", "end-reconciliation")
	n.addClaim("C", 500)
	n.runTransfer("2027-01-04")
	n.requirePaid(8500)

	// This backup records the scope of its payments, which moving the stub to another port must keep.
	n.createBackup()
	n.restoreToDevCluster()
	n.run(0, "effects", "release")
	n.addClaim("D", 1)
	n.runTransfer("2027-01-05")
	n.requirePaid(8501)
}

func TestSecondRestoreMatchesTheFirstLoss(t *testing.T) {
	n := startNightlyTest(t, false)
	n.createBackup()
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
	n.restoreToOwnNodes()
	// The same key as the lost transfer, with another amount.
	n.addClaim("C", 500)
	n.runTransfer("2027-01-01")
	require.Contains(t, n.run(0, "status").stdout, "bank is held")
	n.createBackup()

	n.restoreToDevCluster()
	n.releaseAndDecline()
	n.requirePaid(8000)
	n.requireLostTransfer(true)
	n.runTransfer("2027-01-02")
	n.requirePaid(8500)
}

func TestRestoreWithoutListURLNeedsACompleteStatement(t *testing.T) {
	n := startNightlyTest(t, false)
	n.createBackup()
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
	n.restoreToOwnNodes()
	n.runTransfer("2027-01-02")
	require.Contains(t, n.run(1, "effects", "end-reconciliation").stderr, "needs the gateway's statement")

	payments, _ := n.listPayments()
	path := n.writeStatement(time.Now().Add(-time.Hour), 1, nil)
	require.Contains(t, n.run(1, "effects", "match", path).stderr, "the listing has 0 payments, but payment_count is 1")
	path = n.writeStatement(time.Now(), 1, payments)
	require.Contains(t, n.run(1, "effects", "match", path).stderr, "expected at least")
	n.supplyStatement()
	n.releaseAndDecline()
	n.requirePaid(8000)
	n.requireLostTransfer(false)
}

func TestOldDataDirectoriesDoNotRepeatALostTransfer(t *testing.T) { testOldDataDirectories(t, true) }

func TestOldDisksAndArchiveDoNotRepeatALostTransferWithoutListURL(t *testing.T) {
	testOldDataDirectories(t, false)
}

// testOldDataDirectories also rolls the archive back unless canList, so that only a statement shows the loss.
func testOldDataDirectories(t *testing.T, canList bool) {
	n := startNightlyTest(t, canList)
	copies := t.TempDir()
	archiveSource, archiveTarget := filepath.Join(n.directory, "archive"), filepath.Join(copies, "archive")
	restartNodes := func(action func(node *localcluster.Node, copyPath string) error) {
		localcluster.KillNodes(n.old.Nodes...)
		for _, node := range n.old.Nodes {
			require.NoError(t, action(node, filepath.Join(copies, node.Name)))
		}
		if !canList {
			require.NoError(t, errors.Join(os.RemoveAll(archiveTarget), os.CopyFS(archiveTarget, os.DirFS(archiveSource))))
			archiveSource, archiveTarget = archiveTarget, archiveSource
		}
		require.NoError(t, errors.Join(localcluster.StartNodes(n.old.Nodes...), n.old.WaitUntilServingAfterLoss(t.Context())))
	}
	settleTransfer := func(date string) {
		n.runTransfer(date)
		if !canList && strings.Contains(n.run(0, "status").stdout, "bank is held") {
			n.supplyStatement()
		}
	}
	restartNodes((*localcluster.Node).CopyData)
	settleTransfer("2027-01-01")
	n.requirePaid(8000)
	restartNodes((*localcluster.Node).RollBackData)
	settleTransfer("2027-01-02")
	n.releaseAndDecline()
	n.requirePaid(8000)
	n.requireLostTransfer(false)
}

func TestForcedRecoveryHoldsPaymentsWithoutListURL(t *testing.T) {
	n := startNightlyTest(t, false)
	localcluster.KillNodes(n.old.Nodes...)
	require.NoError(t, localcluster.StartNodes(n.old.Nodes[:2]...))
	for _, groupName := range []string{"control", "0", "1"} {
		waitUntil(t, func() error {
			return newCommand(
				t,
				"cluster",
				"recover",
				groupName,
				"--node",
				"n1",
				"--accept-data-loss",
				"--cluster",
				n.clusterFilePath,
			).Run()
		})
	}
	n.waitUntilServing()
	require.Contains(t, n.run(0, "effects", "lost").stderr, "held on 2 partitions: 'quorate effects match' needs")
}

// The released claims module has no lost-payment handler, and the released config no list_url.
func TestRestoreOfAReleasedBackupHoldsPayments(t *testing.T) {
	t.Parallel()
	released, directory := buildReleasedCommit(t), t.TempDir()
	old, _ := startDevBinary(
		t,
		released,
		directory,
		"--nodes",
		"3",
		"--partitions",
		"2",
		"--base-port",
		strconv.Itoa(reserveBasePort(t)),
	)
	n := &nightlyTest{
		T:               t,
		directory:       directory,
		callLogPath:     old.Gateway.CallLog,
		clusterFilePath: old.clusterFilePath,
	}
	submitClaim := func(claimID string) {
		n.run(
			0,
			"submit",
			"claims",
			"submit_claim",
			fmt.Sprintf(`{"claim_id": %q, "member_id": "r00/M", "provider_id": "r01/P",
			"service_date": "2027-01-01", "lines": [{"procedure_code": "TEST", "billed_cents": 100}]}`, claimID),
		)
	}
	waitForBankTotal := func(expectedCents int) {
		waitUntil(t, func() error {
			if _, cents := n.listPayments(); cents != expectedCents {
				return fmt.Errorf("the bank has paid %d cents, expected %d", cents, expectedCents)
			}
			return nil
		})
	}
	n.run(0, "submit", "claims", "register_provider", `{"provider_id": "r01/P", "bank_account": "A"}`)
	n.run(
		0,
		"submit",
		"claims",
		"enroll_member",
		`{"member_id": "r00/M", "deductible_cents": 0, "coinsurance_percent": 0,
		"out_of_pocket_max_cents": 0, "coverage_start": "2027-01-01", "coverage_end": "2027-12-31"}`,
	)
	submitClaim("kept")
	waitForBankTotal(100)
	output, err := exec.CommandContext(
		t.Context(),
		released,
		append(
			[]string{"backup", "create", "--new-key", "--cluster", n.clusterFilePath},
			n.getBackupFlags()...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	submitClaim("lost")
	submitClaim("resubmitted")
	waitForBankTotal(300)

	// The released build's archive has no identity, so a restore needs its partitions' records.
	waitUntil(t, func() error {
		epochs, err := filepath.Glob(filepath.Join(directory, "archive", "ledger", "*", "epochs", "*"))
		if err == nil && len(epochs) < 2 {
			err = fmt.Errorf("%d partitions are archived, expected 2", len(epochs))
		}
		return err
	})
	n.dev = old
	n.restoreToDevCluster()
	submitClaim("new")
	submitClaim("resubmitted")
	n.supplyStatement() // That release has recorded no key scope, so a listing may lack its payments.
	require.Contains(t, n.run(1, "effects", "release").stderr, "1 lost payments or decisions are open")
	require.Contains(t, n.run(0, "effects", "lost").stdout, "has no lost-payment handler")
	require.Contains(t, n.run(1, "effects", "acknowledge", "--all").stderr, "acknowledge it as booked")
	waitForBankTotal(300)
	n.run(0, "effects", "acknowledge", "--all", "--booked")
	n.resolveAll("resend")
	waitUntil(t, func() error {
		if ledger := n.run(
			0,
			"query",
			"claims",
			"get_ledger",
			`{"provider_id": "r01/P"}`,
		).stdout; !settledPattern.MatchString(
			ledger,
		) {
			return fmt.Errorf("the ledger is %s", ledger)
		}
		return nil
	})
	waitForBankTotal(400)
}

var settledPattern = regexp.MustCompile(`"payout_settled_cents": ?300\b`)
