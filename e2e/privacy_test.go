package e2e

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// patientMarker is part of every identifier and account in the test.
const patientMarker = "Zq7Patient"

// failingProviderCount exceeds the 128 entities whose failed intents open a node's circuit breaker.
const failingProviderCount = 160

func TestNoPatientDataOrTokenReachesLogsOrMetrics(t *testing.T) {
	t.Setenv("QUORATE_LOG_LEVEL", "debug")
	t.Setenv("QUORATE_LOG_FORMAT", "json")
	cluster := createDevCluster(t, "--nodes", "3", "--zones", "3", "--partitions", "2", "--gateway-timeout", "1s", "--archive-locations", "3")
	memberID, providerID := "r00/"+patientMarker, "r01/"+patientMarker
	const billedCents = 987654321
	var responses []*httpResponse
	expectRefusal := func(response *httpResponse) {
		require.GreaterOrEqual(t, response.statusCode, 400, "%s", response.body)
		responses = append(responses, response)
	}

	cluster.postCommand(t, "enroll_member", formatEnrollment(memberID)).requireResult(t, `{}`)
	registerProvider := func(id string) {
		fields := fmt.Sprintf(`{"provider_id": %q, "bank_account": %q}`, id, patientMarker)
		cluster.postCommand(t, "register_provider", fields).requireResult(t, `{}`)
	}
	registerProvider(providerID)
	// The gateway fails first, so that the paths of retries and of the circuit breaker run.
	cluster.controlGateway(t, `{"down": true}`)
	for index := range failingProviderCount {
		payeeID := providerID + strconv.Itoa(index)
		registerProvider(payeeID)
		claim := formatClaim(patientMarker+"-"+strconv.Itoa(index), memberID, payeeID, billedCents)
		cluster.postCommand(t, "submit_claim", claim).requireResult(t, `{}`)
	}
	claim := formatClaim(patientMarker+"0", memberID, providerID, billedCents)
	cluster.postCommand(t, "submit_claim", claim).requireResult(t, `{}`)
	require.Equal(t, "duplicate_claim", cluster.postCommand(t, "submit_claim", claim).Rejection.Code)
	cluster.postQuery(t, "list_claims", fmt.Sprintf(`{"provider_id": %q}`, providerID)).requireResult(t, `{}`)
	expectRefusal(cluster.postCommand(t, "submit_claim", claim[:len(claim)-9]))
	expectRefusal(cluster.postCommand(t, "submit_claim", strings.Replace(claim, strconv.Itoa(billedCents), strconv.Quote(patientMarker), 1)))
	expectRefusal(cluster.postCommand(t, "submit_claim", claim, "Session-Token", patientMarker+"!"))
	expectRefusal(cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", patientMarker))
	expectRefusal(cluster.postCommand(t, "submit_claim", claim, "Authorization", "Bearer "+patientMarker))
	expectRefusal(cluster.callNode(t, 0, http.MethodGet, "/v1/members/"+patientMarker+"?id="+patientMarker, ""))
	cluster.postCommand(t, patientMarker, claim).requireProblem(t, http.StatusNotFound, "not_found")
	// A token that may only submit cannot run a query as a command.
	token := strings.TrimSpace(cluster.runClientCommand(t, 0, "token", "create", "intake", "--role", "submit", "--module", "claims").stdout)
	expectRefusal(cluster.postCommand(t, "get_ledger", fmt.Sprintf(`{"provider_id": %q}`, providerID), "Authorization", "Bearer "+token))
	expectRefusal(cluster.postQuery(t, "get_ledger", fmt.Sprintf(`{"provider_id": %q}`, providerID), "Authorization", "Bearer "+token))
	cluster.runClientCommand(t, 3, "submit", "claims", "submit_claim", claim)
	cluster.runClientCommand(t, 0, "effects", "pause", "--note", patientMarker)
	cluster.runClientCommand(t, 0, "effects", "resume")
	readLogs := func() (logs string) {
		paths, _ := filepath.Glob(filepath.Join(cluster.directory, "logs", "n*.log"))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			logs += string(content)
		}
		return logs
	}
	waitUntil(t, func() error { return checkContains(readLogs(), "circuit breaker opened") })
	cluster.runClientCommand(t, 0, "cluster", "restart", "--node", "n2")
	cluster.controlGateway(t, `{"down": false, "decline_percent": 50}`)

	var metrics, actions string
	waitUntil(t, func() error {
		metrics, actions = "", cluster.runClientCommand(t, 0, "cluster", "actions", "--json").stdout
		for index := range cluster.Nodes {
			metrics += string(cluster.callNode(t, index, http.MethodGet, "/metrics", "").body)
		}
		completed := fmt.Sprintf(`quorate_effects_completed_total{gateway="bank",group="1"} %d`, failingProviderCount+1)
		return errors.Join(checkContains(metrics, completed), checkContains(actions, "/restart"), checkAlertSeries(metrics))
	})
	outputs := map[string]string{
		"logs": readLogs(), "metrics": metrics, "operator actions": actions, "status": cluster.runClientCommand(t, 0, "status", "--json").stdout,
	}
	for index, response := range responses {
		outputs[fmt.Sprint("error ", index)] = string(response.body)
	}
	require.Contains(t, outputs["logs"], `"level":"DEBUG"`)
	for name, output := range outputs {
		for _, secret := range append(listEncodings(patientMarker), token, cluster.Token, fmt.Sprint(billedCents)) {
			require.NotContains(t, strings.ToLower(output), strings.ToLower(secret), name)
		}
	}
}

// checkAlertSeries requires every series that an alert rule reads, apart from those of TLS and of a missing leader.
// Only a leader has some of them, so one reading of all nodes can lack them while a leader changes.
func checkAlertSeries(metrics string) error {
	rules, err := os.ReadFile("../deploy/alerts.yml")
	for _, name := range regexp.MustCompile(`quorate_\w+`).FindAllString(string(rules), -1) {
		isExempt := strings.HasPrefix(name, "quorate_certificate_") || name == "quorate_group_without_leader"
		if !isExempt && !regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(metrics) {
			return fmt.Errorf("the metrics lack the series %s", name)
		}
	}
	return err
}

func checkContains(text, expected string) error {
	if !strings.Contains(text, expected) {
		return fmt.Errorf("the text lacks %q", expected)
	}
	return nil
}

// listEncodings returns what text looks like inside a hexadecimal dump, a list of bytes and, at each alignment, base64.
func listEncodings(text string) []string {
	encodings := []string{text, hex.EncodeToString([]byte(text)), strings.Trim(fmt.Sprintf("%d", []byte(text)), "[]")}
	for offset := range 3 {
		encodings = append(encodings, base64.StdEncoding.EncodeToString([]byte(text[offset:offset+6])))
	}
	return encodings
}
