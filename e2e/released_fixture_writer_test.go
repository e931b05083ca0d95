//go:build fixture

package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

var releaseDirectory = flag.String("release", "", "a checkout of the release that -run selects, with its binary as ./quorate")

// startGatewayProxy selects each payout's outcome by its claim ID. It removes Not-After, which log time puts in the past.
func startGatewayProxy(t *testing.T, stubAddress string, isLostReplyPaid *atomic.Bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: stubAddress})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		request.Header.Del("Not-After")
		switch {
		case isLostReplyPaid.Load():
			panic(http.ErrAbortHandler)
		case bytes.Contains(body, []byte("LOST_REPLY")):
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			isLostReplyPaid.Store(true)
			panic(http.ErrAbortHandler)
		case bytes.Contains(body, []byte("REVIEW")):
			writer.WriteHeader(http.StatusUnprocessableEntity)
		default:
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// fixtureWriter drives the release's binary.
type fixtureWriter struct {
	fixtureCluster
	source     release
	binaryPath string
	connection *client.Client
	receipts   []fixtureReceipt
}

func (w *fixtureWriter) runRelease(arguments ...string) {
	command := exec.CommandContext(w.Context(), w.binaryPath, arguments...)
	command.Env = append(os.Environ(), "QUORATE_CLUSTER="+w.getPath("cluster.json"))
	output, err := command.CombinedOutput()
	require.NoError(w, err, "%v: %s", arguments, output)
}

func (w *fixtureWriter) submitCommand(home, module, name, request string) {
	w.receipts = append(w.receipts, fixtureReceipt{home, submitAccepted(w.T, w.connection, module, name, request).Receipt})
}

func (w *fixtureWriter) submitClaim(claimID, providerID, procedureCode string, billedCents int) {
	w.submitCommand("member:r00/M", "claims", "submit_claim", formatFixtureClaim(claimID, providerID, procedureCode, billedCents))
}

// writeAnsweredPayouts leaves three payouts settled, one failed and one in review.
func (w *fixtureWriter) writeAnsweredPayouts(stubURL string) {
	w.runRelease("module", "deploy", filepath.Join(*releaseDirectory, "examples/claims"))
	w.submitCommand("member:r00/M", "claims", "enroll_member", `{"member_id": "r00/M", "deductible_cents": 1000,
		"coinsurance_percent": 0, "out_of_pocket_max_cents": 5000, "coverage_start": "2020-01-01", "coverage_end": "2020-12-31"}`)
	for _, id := range []string{"r00/P", "r01/P"} {
		w.submitCommand("provider:"+id, "claims", "register_provider", fmt.Sprintf(`{"provider_id": %q, "bank_account": "A"}`, id))
	}
	w.submitClaim("aB1", "r00/P", "TEST", 3000)
	w.submitClaim(w.source.largeClaimID, "r01/P", w.source.largeClaimCode, 50000)
	w.submitClaim("R1", "r01/P", "TEST", 700)
	ledgers := [2]model.Ledger{
		{ClaimCount: 1, PayableCents: 2000, PayoutIssuedCents: 2000, PayoutSettledCents: 2000},
		{ClaimCount: 2, PayableCents: 50700, PayoutIssuedCents: 50700, PayoutSettledCents: 50700},
	}
	w.waitForLedgers(w.connection, ledgers)
	if w.source.hasDecisionRecords() {
		w.submitClaim("DECLINED_IN_REVIEW", "r01/P", "TEST", 400)
		intent := w.waitForReview(w.connection)
		w.runRelease("effects", "resolve", intent.Key, "declined")
	} else {
		require.NoError(w, gatewaystub.UpdateSettings(w.Context(), stubURL, map[string]any{"decline_percent": 100}))
		w.submitClaim("DECLINED", "r01/P", "TEST", 400)
	}
	ledgers[1] = model.Ledger{ClaimCount: 3, PayableCents: 51100, PayoutIssuedCents: 51100, PayoutSettledCents: 50700, PayoutFailedCents: 400}
	w.waitForLedgers(w.connection, ledgers)
	require.NoError(w, gatewaystub.UpdateSettings(w.Context(), stubURL, map[string]any{"decline_percent": 0}))
	w.submitClaim("REVIEW", "r01/P", "TEST", 500)
	w.waitForReview(w.connection)
}

// hasDecisionRecords reports whether the release keeps pauses, resolutions and key scopes in the archive.
func (r release) hasDecisionRecords() bool { return r.protocolVersion >= thirdRelease.protocolVersion }

func (w *fixtureWriter) writeTokens() {
	for _, name := range []string{"reader", "revoked"} {
		secret, token, err := w.connection.CreateToken(w.Context(), client.TokenRequest{Name: name, Roles: []string{"read"}})
		require.NoError(w, err)
		require.NoError(w, os.WriteFile(w.getPath(name+".token"), []byte(secret), 0o600))
		if name == "revoked" {
			w.runRelease("token", "revoke", token.ID)
		}
	}
}

// writeTransfers leaves sends without a receiver, and a timer.
func (w *fixtureWriter) writeTransfers() {
	w.runRelease("module", "deploy", filepath.Join(*releaseDirectory, "examples/transfers"))
	w.submitCommand("account:r00/A", "transfers", "open_account", `{"account_id": "r00/A", "amount_cents": 1000}`)
	w.submitCommand("account:r01/B", "transfers", "open_account", `{"account_id": "r01/B", "amount_cents": 1}`)
	for _, id := range []string{"T1", "T2"} {
		w.submitCommand("account:r00/A", "transfers", "transfer",
			fmt.Sprintf(`{"account_id": "r00/A", "transfer_id": %q, "payments": [{"payee_id": "r01/B", "amount_cents": 300}]}`, id))
	}
	w.submitCommand("account:r00/A", "transfers", "place_hold", `{"account_id": "r00/A", "hold_id": "H", "amount_cents": 10, "duration_ms": 86400000}`)
}

func TestWriteReleasedFixture(t *testing.T) {
	require.NotEmpty(t, *releaseDirectory, "-release is not set")
	runForEachRelease(t, writeReleasedFixture)
}

func writeReleasedFixture(t *testing.T, source release) {
	require.NoFileExists(t, source.getFixturePath(), "a fixture is never replaced")
	w := &fixtureWriter{fixtureCluster: fixtureCluster{t, t.TempDir()}, source: source, binaryPath: filepath.Join(*releaseDirectory, "quorate")}
	addresses := listLoopbackAddresses(reserveBasePort(t), 4)
	nodeAddresses, stubAddress := addresses[:3], addresses[3]
	var isLostReplyPaid atomic.Bool
	gatewayURL := startGatewayProxy(t, stubAddress, &isLostReplyPaid)
	w.runRelease("cluster", "create", w.directory, "--partitions=2", "--node-url=http://"+strings.Join(nodeAddresses, ",http://"),
		"--gateway-url="+gatewayURL, "--gateway-key-retention=24h")
	w.writeClockOffset()
	stub := w.startBinary(w.binaryPath, "gateway-stub", "--listen", stubAddress, "--data-dir", w.getPath("gateway"))
	nodes := w.startNodes(w.binaryPath, nodeAddresses, gatewayURL)
	w.connection = w.connect(nodeAddresses, nodes[0])
	w.writeAnsweredPayouts("http://" + stubAddress)
	w.writeTokens()
	// Each module adds encrypted copies of its code to a backup, so the second one is only in the archive.
	w.runRelease(append([]string{"backup", "create", "--new-key"}, w.listBackupFlags()...)...)

	// The restart flushes the state, and the kill leaves a log to replay.
	w.runRelease("cluster", "restart")
	w.writeTransfers()
	if source.hasDecisionRecords() {
		w.runRelease("effects", "pause")
		w.runRelease("effects", "resume")
	}
	w.submitCommand("member:r00/M", "claims", "reverse_claim", `{"claim_id": "R1", "member_id": "r00/M", "provider_id": "r01/P"}`)
	w.submitClaim("LOST_REPLY", "r01/P", "TEST", 1000)
	waitUntil(t, func() error {
		if !isLostReplyPaid.Load() {
			return errors.New("the gateway has no call for LOST_REPLY")
		}
		return nil
	})
	w.submitClaim("UNSENT", "r00/P", "TEST", 300)
	w.waitForLedgers(w.connection, releasedLedgers)
	roots := w.waitForArchive(w.connection)
	for _, process := range append(nodes, stub) {
		process.stopWithSignal(syscall.SIGKILL)
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(source.getFixturePath()), 0o755))
	w.packFixture(source.getFixturePath(), w.receipts, roots)
}
