package server_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/webhook"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const eventKey = "cfwix7ynz4zcbuhe4hjchcrzgtasky6u"

// bankWebhook has the secrets of the gateway "bank".
type bankWebhook struct{ secrets webhook.Secrets }

func (b bankWebhook) FindWebhook(name string) (*config.Gateway, webhook.Secrets) {
	if name != "bank" {
		return nil, nil
	}
	return &config.Gateway{Name: name, Outcome: &config.GatewayOutcome{Field: "data.state", Returned: []string{"R01"}}}, b.secrets
}

// startEventNode returns a node, and a function that posts a signed event to it and returns the status.
func startEventNode(t *testing.T) (*servertest.Node, func(gateway, body string) int) {
	secretPath, secret := filepath.Join(t.TempDir(), "secret"), gatewaystub.GenerateWebhookSecret()
	require.NoError(t, os.WriteFile(secretPath, []byte(secret), 0o600))
	secrets, err := webhook.ParseSecrets(secret)
	require.NoError(t, err)
	node := servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.Webhooks = bankWebhook{secrets} }).Nodes[0]
	return node, func(gateway, body string) int {
		request, err := gatewaystub.NewWebhookRequest(t.Context(), node.URL+"/v1/gateways/"+gateway+"/events", secretPath, []byte(body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
}

func formatEvent(key, state string) string {
	return fmt.Sprintf(`{"idempotency_key": %q, "data": {"state": %q}}`, key, state)
}

func TestInvalidEventReachesNoPartition(t *testing.T) {
	node, postEvent := startEventNode(t)
	require.Equal(t, http.StatusUnauthorized, postEvent("card", formatEvent(eventKey, "R01")))
	require.Equal(t, http.StatusUnauthorized, sendRequest(t, node, "POST /v1/gateways/bank/events", formatEvent(eventKey, "R01")).status, "a token is no signature")
	for body, expectedStatus := range map[string]int{
		formatEvent(eventKey, "R01") + strings.Repeat(" ", webhook.MaxBodyBytes): http.StatusRequestEntityTooLarge,
		formatEvent(eventKey, "returned"):                                        http.StatusBadRequest,
		formatEvent(eventKey, "not_found"):                                       http.StatusBadRequest,
		formatEvent("", "R01"):                                                   http.StatusBadRequest,
		formatEvent("foreign", "R01"):                                            http.StatusNotFound,
		"[" + formatEvent(eventKey, "R01") + "]":                                 http.StatusBadRequest,
	} {
		require.Equal(t, expectedStatus, postEvent("bank", body), "%.80s", body)
	}
	require.Zero(t, node.RequestCount.Load())
}

func TestEventIsAcknowledgedOnlyByItsPartition(t *testing.T) {
	const notFound, noAnswer = wire.Code_CODE_NOT_FOUND, wire.Code(-1)
	node, postEvent := startEventNode(t)
	for codes, expectedStatus := range map[[servertest.PartitionCount]wire.Code]int{
		{noAnswer, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OK}:              http.StatusNoContent,
		{notFound, wire.Code_CODE_UNAVAILABLE, notFound}:                       http.StatusServiceUnavailable,
		{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OUTCOME_UNKNOWN, notFound}: http.StatusGatewayTimeout,
	} {
		node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			if code := codes[request.Group]; code != noAnswer {
				respond(&wire.Response{Code: code})
			}
		})
		require.Equal(t, expectedStatus, postEvent("bank", "\uFEFF"+formatEvent(eventKey, "R01")), codes)
		operation := node.LastRequest.Load().GetEffectOperation()
		require.Equal(t, "bank "+eventKey+" returned", operation.Gateway+" "+operation.Key+" "+operation.AnnouncedOutcome.FormatName())
	}
}

func TestEventIsNotEscalatedWhileAPartitionMayHaveItsPayment(t *testing.T) {
	node, postEvent := startEventNode(t)
	for failedPartition := range uint32(servertest.PartitionCount) {
		node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			switch {
			case request.GetEffectOperation().Action == wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT:
				respond(&wire.Response{})
			case request.Group == failedPartition:
				respond(&wire.Response{Code: wire.Code_CODE_UNAVAILABLE})
			default:
				respond(&wire.Response{Code: wire.Code_CODE_NOT_FOUND})
			}
		})
		require.Equal(t, http.StatusServiceUnavailable, postEvent("bank", formatEvent(eventKey, "R01")), "partition %d", failedPartition)
	}
}

func TestEventThatNoModuleCanTakeIsEscalated(t *testing.T) {
	node, postEvent := startEventNode(t)
	for _, test := range []struct {
		state             string
		code              wire.Code
		expectedStatus    int
		expectedPartition uint32
	}{
		{"R01", wire.Code_CODE_NOT_FOUND, http.StatusNoContent, 0},
		{"declined", wire.Code_CODE_NOT_FOUND, http.StatusNoContent, 0},
		{"applied", wire.Code_CODE_TOO_OLD, http.StatusNoContent, 2},
		{"applied", wire.Code_CODE_NOT_FOUND, http.StatusNotFound, 0},
	} {
		node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			switch isEscalation := request.GetEffectOperation().Action == wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT; {
			case isEscalation && request.Group == test.expectedPartition:
				respond(&wire.Response{})
			case request.Group == 2:
				respond(&wire.Response{Code: test.code})
			default:
				respond(&wire.Response{Code: wire.Code_CODE_NOT_FOUND})
			}
		})
		require.Equal(t, test.expectedStatus, postEvent("bank", formatEvent(eventKey, test.state)), "%+v", test)
	}
}

func TestRequestsWithoutABodyKeepNoSignedEventOut(t *testing.T) {
	node, postEvent := startEventNode(t)
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) { respond(&wire.Response{}) })
	for range 300 {
		connection, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", strings.TrimPrefix(node.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprint(connection, "POST /v1/gateways/bank/events HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1)) // The node has begun to read the body, or has refused it.
		require.NoError(t, err)
	}
	require.Equal(t, http.StatusNoContent, postEvent("bank", formatEvent(eventKey, "R01")))
}
