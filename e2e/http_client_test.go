package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

// httpResponse is a response with its JSON body, if it has one, decoded into the fields of the public API.
type httpResponse struct {
	statusCode int
	header     http.Header
	body       []byte

	Result       json.RawMessage
	Rejection    struct{ Code, Message string }
	SessionToken string `json:"session_token"`
	Receipt      httpReceipt
	// Code and Detail belong to a problem document.
	Code, Detail string
}

type httpReceipt struct {
	CommandID string `json:"command_id"`
	Partition int
	Epoch     string
	LogIndex  uint64 `json:"log_index"`
	LeafIndex uint64 `json:"leaf_index"`
	TreeSize  uint64 `json:"tree_size"`
	AuditRoot string `json:"audit_root"`
	CodeHash  string `json:"code_hash"`
}

// sendHTTP sends one request. headers alternate between names and values; a later value replaces an earlier one.
func sendHTTP(t *testing.T, method, url, body string, headers ...string) *httpResponse {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Close = true
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	decoded := &httpResponse{statusCode: response.StatusCode, header: response.Header}
	decoded.body, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	_ = json.Unmarshal(decoded.body, decoded)
	return decoded
}

// callNode sends an authorized request, and repeats it while the answer says to retry.
func (c *devCluster) callNode(t *testing.T, nodeIndex int, method, path, body string, headers ...string) (response *httpResponse) {
	t.Helper()
	waitUntil(t, func() error {
		response = sendHTTP(t, method, c.Nodes[nodeIndex].URL+path, body, append([]string{"Authorization", "Bearer " + c.Token}, headers...)...)
		if slices.Contains([]int{425, 429, 503, 504}, response.statusCode) {
			return fmt.Errorf("%s %s: %s", method, path, response.body)
		}
		return nil
	})
	return response
}

// newCommandID returns a UUIDv7 with the given time.
func newCommandID(stamp time.Time) string {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(stamp.UnixMilli()))[2:])
	return id.String()
}

func (c *devCluster) postCommand(t *testing.T, handler, body string, headers ...string) *httpResponse {
	t.Helper()
	return c.callNode(t, 0, http.MethodPost, "/v1/commands/claims/"+handler, body, append([]string{"Idempotency-Key", newCommandID(time.Now())}, headers...)...)
}

func (c *devCluster) postQuery(t *testing.T, handler, body string, headers ...string) *httpResponse {
	t.Helper()
	return c.callNode(t, len(c.Nodes)-1, http.MethodPost, "/v1/queries/claims/"+handler, body, headers...)
}

// requireResult checks that the result has at least the fields of expectedJSON.
func (r *httpResponse) requireResult(t *testing.T, expectedJSON string) *httpResponse {
	t.Helper()
	require.Equal(t, http.StatusOK, r.statusCode, "%s", r.body)
	require.NoError(t, r.checkResult(expectedJSON))
	return r
}

func (r *httpResponse) checkResult(expectedJSON string) error {
	var expected, actual map[string]any
	if err := json.Unmarshal([]byte(expectedJSON), &expected); err != nil {
		return err
	}
	matches := json.Unmarshal(r.Result, &actual) == nil
	for name, value := range expected {
		matches = matches && fmt.Sprint(value) == fmt.Sprint(actual[name])
	}
	if !matches {
		return fmt.Errorf("the response is %s, expected a result with %s", r.body, expectedJSON)
	}
	return nil
}

func (r *httpResponse) requireProblem(t *testing.T, statusCode int, code string) {
	t.Helper()
	require.Equal(t, statusCode, r.statusCode, "%s", r.body)
	require.Equal(t, code, r.Code)
	require.Equal(t, "application/problem+json", r.header.Get("Content-Type"))
	require.Zero(t, r.Receipt)
}

// removeSessionToken returns the part of a response that every retry must repeat.
func removeSessionToken(t *testing.T, document []byte) string {
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(document, &fields))
	delete(fields, "session_token")
	encoded, err := json.Marshal(fields)
	require.NoError(t, err)
	return string(encoded)
}

func formatEnrollment(memberID string) string {
	return fmt.Sprintf(`{"member_id": %q, "deductible_cents": 10000, "coinsurance_percent": 20, "out_of_pocket_max_cents": 500000,`+
		` "coverage_start": "2026-01-01", "coverage_end": "2026-12-31"}`, memberID)
}

func formatClaim(claimID, memberID, providerID string, billedCents int) string {
	return fmt.Sprintf(`{"claim_id": %q, "member_id": %q, "provider_id": %q, "service_date": "2026-03-01",`+
		` "lines": [{"procedure_code": "TEST", "billed_cents": %d}]}`, claimID, memberID, providerID, billedCents)
}

func (c *devCluster) createEntities(t *testing.T, memberID, providerID string) {
	t.Helper()
	c.postCommand(t, "enroll_member", formatEnrollment(memberID)).requireResult(t, `{}`)
	c.postCommand(t, "register_provider", fmt.Sprintf(`{"provider_id": %q, "bank_account": "A1"}`, providerID)).requireResult(t, `{}`)
}

func (c *devCluster) waitForLedger(t *testing.T, providerID, expectedJSON string) {
	t.Helper()
	waitUntil(t, func() error {
		return c.postQuery(t, "get_ledger", fmt.Sprintf(`{"provider_id": %q}`, providerID)).checkResult(expectedJSON)
	})
}

func (c *devCluster) controlGateway(t *testing.T, settings string) {
	t.Helper()
	response := sendHTTP(t, http.MethodPost, c.Gateway.URL+"/control", settings)
	require.Less(t, response.statusCode, 300, "%s", response.body)
}
