//go:build long

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// scopedBank keeps the keys of each Authorization header apart.
type scopedBank struct {
	mutex sync.Mutex
	// bodies holds each applied payout by credential and key.
	bodies map[[2]string]json.RawMessage
	// sendCounts and paymentCounts are by claim ID.
	sendCounts, paymentCounts map[string]int
	// isMute executes sends, but answers no call.
	isMute bool
	// fixedAnswers replace the answers to the sends of a provider.
	fixedAnswers map[string]fixedAnswer
}

type fixedAnswer struct {
	status int
	body   string
}

func (b *scopedBank) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	var payout struct {
		ClaimID    string `json:"claim_id"`
		ProviderID string `json:"provider_id"`
	}
	_ = json.Unmarshal(body, &payout) // A look-up has no body.
	key := request.Header.Get("Idempotency-Key") + request.URL.Query().Get("idempotency_key")
	scopedKey := [2]string{request.Header.Get("Authorization"), key}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sendCounts[payout.ClaimID]++
	answer, isFixed := b.fixedAnswers[payout.ProviderID]
	if !isFixed && request.Method == http.MethodPost && b.bodies[scopedKey] == nil {
		b.bodies[scopedKey] = body
		b.paymentCounts[payout.ClaimID]++
	}
	switch {
	case b.isMute:
		panic(http.ErrAbortHandler)
	case isFixed:
	case b.bodies[scopedKey] == nil:
		answer = fixedAnswer{404, fmt.Sprintf(`{"idempotency_key":%q,"status":"not_found"}`, key)}
	default:
		answer = fixedAnswer{200, fmt.Sprintf(`{"idempotency_key":%q,"status":"applied","body":%s}`, key, b.bodies[scopedKey])}
	}
	writer.WriteHeader(answer.status)
	_, _ = io.WriteString(writer, answer.body)
}

// bankFixture is a cluster of three nodes and one partition that pays through a scopedBank.
type bankFixture struct {
	*testing.T
	bank    *scopedBank
	cluster *localcluster.Cluster
}

func startBankFixture(t *testing.T, configure func(*config.Gateway)) *bankFixture {
	bank := &scopedBank{
		bodies: map[[2]string]json.RawMessage{}, sendCounts: map[string]int{}, paymentCounts: map[string]int{},
		fixedAnswers: map[string]fixedAnswer{},
	}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	configureNode := func(node *config.Node) {
		gateway := &node.Cluster.Gateways[0]
		gateway.URL, gateway.LookupURL = server.URL, server.URL
		configure(gateway)
	}
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 3, PartitionCount: 1, ConfigureNode: configureNode})
	submitAccepted(t, cluster.Client, "claims", "enroll_member", formatEnrollment("r00/M"))
	return &bankFixture{t, bank, cluster}
}

func (f *bankFixture) useBank(use func(*scopedBank)) {
	f.bank.mutex.Lock()
	defer f.bank.mutex.Unlock()
	use(f.bank)
}

// submitPayout emits one payout to a new provider, whose sends get answer unless it is zero.
func (f *bankFixture) submitPayout(claimID string, answer fixedAnswer) {
	providerID := "r00/" + claimID
	if answer.status != 0 {
		f.useBank(func(b *scopedBank) { b.fixedAnswers[providerID] = answer })
	}
	submitAccepted(f.T, f.cluster.Client, "claims", "register_provider",
		fmt.Sprintf(`{"provider_id": %q, "bank_account": "ACCT-1"}`, providerID))
	submitAccepted(f.T, f.cluster.Client, "claims", "submit_claim", formatClaim(claimID, "r00/M", providerID, 20_000))
}

func (f *bankFixture) getCounts(claimID string) (sendCount, paymentCount int) {
	f.useBank(func(b *scopedBank) { sendCount, paymentCount = b.sendCounts[claimID], b.paymentCounts[claimID] })
	return sendCount, paymentCount
}

func (f *bankFixture) waitForSends(claimID string, minCount int) {
	waitUntil(f.T, func() error {
		if sendCount, _ := f.getCounts(claimID); sendCount < minCount {
			return fmt.Errorf("claim %s has %d sends, expected %d", claimID, sendCount, minCount)
		}
		return nil
	})
}

func (f *bankFixture) waitForOutbox(isExpected func(client.Outbox) bool) (outbox client.Outbox) {
	waitUntil(f.T, func() error {
		status, err := f.cluster.Client.GetStatus(f.Context())
		if err != nil || len(status.Partitions[0].Outboxes) == 0 {
			return errors.Join(err, errors.New("the partition reports no outbox"))
		}
		if outbox = status.Partitions[0].Outboxes[0]; !isExpected(outbox) {
			return fmt.Errorf("the outbox is %+v", outbox)
		}
		return nil
	})
	return outbox
}

func hasNoPendingIntent(outbox client.Outbox) bool { return outbox.PendingCount == 0 }

// requireReviewAfterChange loses the reply to one payout, and then has changeScope give the nodes another scope.
func (f *bankFixture) requireReviewAfterChange(changeScope func()) {
	f.useBank(func(b *scopedBank) { b.isMute = true })
	f.submitPayout("lost", fixedAnswer{})
	f.waitForSends("lost", 1)
	changeScope()
	f.useBank(func(b *scopedBank) { b.isMute = false })
	f.submitPayout("next", fixedAnswer{})
	outbox := f.waitForOutbox(hasNoPendingIntent)
	_, paymentCount := f.getCounts("lost")
	require.Equal(f, 1, paymentCount)
	require.Equal(f, []uint64{1, 1}, []uint64{outbox.NeedsReviewCount, outbox.AppliedCount})
}

func TestPayoutIsNotRepeatedAfterThePasswordInTheURLChanges(t *testing.T) {
	f := startBankFixture(t, func(gateway *config.Gateway) {
		gateway.URL = strings.Replace(gateway.URL, "://", "://user:old-password@", 1)
		gateway.LookupURL = gateway.URL
	})
	f.requireReviewAfterChange(func() {
		for _, node := range f.cluster.Nodes {
			node.Stop()
			content, err := os.ReadFile(node.ConfigPath)
			content = bytes.ReplaceAll(content, []byte("old-password"), []byte("new-password"))
			require.NoError(t, errors.Join(err, os.WriteFile(node.ConfigPath, content, 0o600), node.Start()))
			require.NoError(t, f.cluster.WaitUntilServing(t.Context()))
		}
	})
}

func TestOnlyAnswersThatSaySoAreSettled(t *testing.T) {
	f := startBankFixture(t, func(*config.Gateway) {})
	f.submitPayout("page", fixedAnswer{200, "<html>Down for maintenance</html>"})
	f.submitPayout("refusal", fixedAnswer{200, `{"status": "refused"}`})
	f.submitPayout("decline", fixedAnswer{200, `{"status": "declined"}`})
	f.submitPayout("paid", fixedAnswer{})
	outbox := f.waitForOutbox(func(outbox client.Outbox) bool { return outbox.PendingCount <= 2 })
	require.Equal(t, []uint64{1, 1}, []uint64{outbox.AppliedCount, outbox.DeclinedCount})
	f.waitForSends("page", 3)
	f.waitForSends("refusal", 3)

	f.useBank(func(b *scopedBank) { clear(b.fixedAnswers) })
	require.EqualValues(t, 3, f.waitForOutbox(hasNoPendingIntent).AppliedCount)
	f.useBank(func(b *scopedBank) {
		require.Equal(t, map[string]int{"page": 1, "refusal": 1, "paid": 1}, b.paymentCounts)
	})
}

func TestFailingPayoutsDelayNoOther(t *testing.T) {
	const failingCount = 100
	for _, status := range []int{http.StatusBadRequest, http.StatusInternalServerError} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			f := startBankFixture(t, func(*config.Gateway) {})
			for index := range failingCount {
				f.submitPayout(fmt.Sprint("failing", index), fixedAnswer{status: status})
			}
			f.submitPayout("paid", fixedAnswer{})
			f.waitForOutbox(func(outbox client.Outbox) bool { return outbox.AppliedCount == 1 })
			for _, node := range f.cluster.Nodes {
				log, err := os.ReadFile(node.LogPath)
				require.NoError(t, err)
				require.NotContains(t, string(log), "circuit breaker opened")
			}
			if status == http.StatusBadRequest {
				require.EqualValues(t, failingCount, f.waitForOutbox(hasNoPendingIntent).NeedsReviewCount)
			}
		})
	}
}

func TestPayoutIsNotRepeatedAfterTheTokenFileChanges(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, config.WriteFileAtomically(tokenPath, []byte("private-token-1\n")))
	f := startBankFixture(t, func(gateway *config.Gateway) { gateway.BearerTokenFile = tokenPath })
	f.requireReviewAfterChange(func() {
		require.NoError(t, config.WriteFileAtomically(tokenPath, []byte("private-token-2\n")))
		for _, node := range f.cluster.Nodes {
			(&backgroundProcess{logPath: node.LogPath}).waitForOutput(t, "loaded new credentials")
		}
	})
	f.useBank(func(b *scopedBank) {
		credentials := map[string]bool{}
		for scopedKey := range b.bodies {
			credentials[scopedKey[0]] = true
		}
		require.Equal(t, map[string]bool{"Bearer private-token-1": true, "Bearer private-token-2": true}, credentials)
	})
	f.cluster.KillAll()
	require.NoError(t, filepath.WalkDir(f.cluster.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		require.False(t, bytes.Contains(content, []byte("private-token")), "%s holds the token", path)
		return err
	}))
}

func TestOperatorResendsARefusedPayout(t *testing.T) {
	f := startBankFixture(t, func(*config.Gateway) {})
	f.submitPayout("refused", fixedAnswer{status: http.StatusBadRequest})
	f.waitForOutbox(hasNoPendingIntent)
	intents, err := f.cluster.Client.ListEffects(t.Context(), client.EffectFilter{Gateway: "bank"})
	require.NoError(t, err)
	f.useBank(func(b *scopedBank) { clear(b.fixedAnswers) })
	runCommand(t, 0, "effects", "resolve", intents[0].Key, "resend", "--cluster", f.cluster.GetClusterFilePath())
	f.waitForOutbox(func(outbox client.Outbox) bool { return outbox.AppliedCount == 1 && outbox.NeedsReviewCount == 0 })
	_, paymentCount := f.getCounts("refused")
	require.Equal(t, 1, paymentCount)
}

func TestCallbackGetsTheGatewaysAnswer(t *testing.T) {
	f := startBankFixture(t, func(gateway *config.Gateway) {
		gateway.Outcome = &config.GatewayOutcome{Field: "state", Applied: []string{"sent"}}
	})
	runCommand(t, 0, "module", "deploy", "testdata/answers", "--cluster", f.cluster.GetClusterFilePath())
	const body = `{"state":"sent","reference":"R-7"}`
	f.useBank(func(b *scopedBank) { b.fixedAnswers[""] = fixedAnswer{201, body} })
	submitAccepted(t, f.cluster.Client, "answers", "emit_payment", `{"id": "1"}`)
	require.EqualValues(t, 1, f.waitForOutbox(hasNoPendingIntent).AppliedCount)
	require.JSONEq(t, fmt.Sprintf(`{"body":%q}`, body), queryJSON(t, f.cluster, "answers", "get_answer", `{"id": "1"}`))
}
