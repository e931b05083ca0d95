package gatewaystub_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub/stubtest"
)

const payoutBody = `{"claim_id":"c1","amount_cents":100}`

type testStub struct {
	*stubtest.Stub
	t *testing.T
}

func startStub(t *testing.T, dataDirectory string) testStub {
	return testStub{stubtest.Start(t, dataDirectory), t}
}

// sendRequest returns status 0 if there is no response.
func (s testStub) sendRequest(method, path, body string, header http.Header) (int, string) {
	// A body of an unknown type keeps net/http from repeating the request.
	request, err := http.NewRequest(method, s.URL+path, io.MultiReader(strings.NewReader(body)))
	require.NoError(s.t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, string(responseBody)
}

func (s testStub) sendPayout(key, body string) int {
	status, _ := s.sendRequest(http.MethodPost, gatewaystub.PayoutsPath, body, http.Header{"Idempotency-Key": {key}})
	return status
}

func (s testStub) requireLookup(key string, expectedStatus int, expectedFields string) {
	s.t.Helper()
	status, body := s.sendRequest(http.MethodGet, gatewaystub.PayoutsPath+"?idempotency_key="+key, "", http.Header{})
	require.Equal(s.t, expectedStatus, status)
	require.JSONEq(s.t, fmt.Sprintf(`{"idempotency_key":%q,%s}`, key, expectedFields), body)
}

func (s testStub) updateSetting(name string, value any) {
	require.NoError(s.t, gatewaystub.UpdateSettings(s.t.Context(), s.URL, map[string]any{name: value}))
}

func (s testStub) readOutcomes() string {
	var outcomes []string
	require.NoError(s.t, gatewaystub.ReadCallLog(s.CallLogPath, func(call *gatewaystub.Call) error {
		outcomes = append(outcomes, string(call.Outcome))
		return nil
	}))
	return strings.Join(outcomes, " ")
}

func TestRepeatsReplayAndOtherBodiesAreRefused(t *testing.T) {
	s := startStub(t, t.TempDir())
	s.requireLookup("k", 404, `"status":"not_found"`)
	require.Equal(t, 200, s.sendPayout("k", payoutBody))
	require.Equal(t, 200, s.sendPayout("k", "{\"amount_cents\": 100,\r\n\"claim_id\": \"c1\"}"))
	require.Equal(t, 422, s.sendPayout("k", `{"claim_id":"c1","amount_cents":101}`))
	s.requireLookup("k", 200, `"status":"applied","body":`+payoutBody)
	require.Equal(t, "not_found applied replayed mismatch found", s.readOutcomes())
}

func TestStoredAnswersSurviveARestartWithATornLine(t *testing.T) {
	dataDirectory := t.TempDir()
	s := startStub(t, dataDirectory)
	statusBySetting := map[string]int{"latency_ms": 200, "decline_percent": 402, "cached_error_percent": 500, "unpaid_cached_error_percent": 500}
	for name, status := range statusBySetting {
		s.updateSetting(name, 100)
		require.Equal(t, status, s.sendPayout(name, payoutBody))
		s.updateSetting(name, 0)
	}
	s.Stop()
	content, err := os.ReadFile(s.CallLogPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(s.CallLogPath, append(content, `{"time":"2027-01-`...), 0o600))
	require.Equal(t, 2, strings.Count(s.readOutcomes(), "applied"))

	s = startStub(t, dataDirectory)
	for name, status := range statusBySetting {
		require.Equal(t, status, s.sendPayout(name, payoutBody))
	}
	s.requireLookup("decline_percent", 200, `"status":"declined","body":`+payoutBody)
	s.requireLookup("cached_error_percent", 200, `"status":"applied","body":`+payoutBody)
	s.requireLookup("unpaid_cached_error_percent", 404, `"status":"not_found"`)
	require.Equal(t, 4, strings.Count(s.readOutcomes(), "replayed"))
}

func TestCorruptLogIsRefused(t *testing.T) {
	dataDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, gatewaystub.CallLogName), []byte("{\"key\n"), 0o600))
	err := gatewaystub.Run(context.Background(), gatewaystub.Options{
		Address: "127.0.0.1:0", DataDirectory: dataDirectory, Logger: slog.New(slog.DiscardHandler),
	})
	require.ErrorContains(t, err, "line 1")
}

func TestExpiredKeyPaysAgainAndIsStillFound(t *testing.T) {
	s := startStub(t, t.TempDir())
	require.Equal(t, 200, s.sendPayout("k", payoutBody))
	s.updateSetting("key_retention_ms", 1)
	time.Sleep(2 * time.Millisecond)
	s.requireLookup("k", 200, `"status":"applied","body":`+payoutBody)
	require.Equal(t, 200, s.sendPayout("k", payoutBody))
	require.Equal(t, "applied found applied", s.readOutcomes())
}

func TestRefusedCallsAreNotRemembered(t *testing.T) {
	s := startStub(t, t.TempDir())
	for notAfter, expected := range map[string]int{"2020-01-01T00:00:00.5Z": 408, "Wed, 01 Jan 2020 00:00:00 GMT": 408, "soon": 400} {
		status, _ := s.sendRequest(http.MethodPost, gatewaystub.PayoutsPath, payoutBody, http.Header{"Idempotency-Key": {"k"}, "Not-After": {notAfter}})
		require.Equal(t, expected, status)
	}
	for _, body := range []string{"", "[]", "{", `{"a":"` + strings.Repeat("x", gatewaystub.MaxBodyBytes) + `"}`} {
		require.Equal(t, 400, s.sendPayout("k", body))
	}
	require.Equal(t, 400, s.sendPayout("", payoutBody))
	s.updateSetting("down", true)
	require.Equal(t, 503, s.sendPayout("k", payoutBody))
	s.updateSetting("down", false)
	s.updateSetting("requests_per_second", 0.001)
	s.requireLookup("k", 404, `"status":"not_found"`)
	require.Equal(t, 429, s.sendPayout("k", payoutBody))
	s.updateSetting("requests_per_second", 0)
	require.Equal(t, 200, s.sendPayout("k", payoutBody))
	require.True(t, strings.HasSuffix(s.readOutcomes(), "invalid down not_found rate_limited applied"))
}

func TestDroppedResponseIsLogged(t *testing.T) {
	s := startStub(t, t.TempDir())
	s.updateSetting("drop_response_percent", 100)
	require.Zero(t, s.sendPayout("k", payoutBody))
	require.Equal(t, "applied", s.readOutcomes())
}

func TestConcurrentRepeatsPayOnce(t *testing.T) {
	s := startStub(t, t.TempDir())
	s.updateSetting("latency_ms", 500)
	var requests sync.WaitGroup
	for index := range 100 {
		requests.Go(func() { assert.Contains(t, []int{200, 409}, s.sendPayout(fmt.Sprint(index%10), payoutBody)) })
	}
	requests.Wait()
	outcomes := s.readOutcomes()
	require.Equal(t, 10, strings.Count(outcomes, "applied"))
	require.Contains(t, outcomes, "in_flight")
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	s := startStub(t, t.TempDir())
	for name, value := range map[string]any{"decline_percent": 101, "latency_ms": -1, "latency": 5, "requests_per_second": "many"} {
		require.ErrorContains(t, gatewaystub.UpdateSettings(t.Context(), s.URL, map[string]any{"down": true, name: value}), name)
	}
	require.Equal(t, 200, s.sendPayout("k", payoutBody))
}
