package webhook_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/webhook"
)

// These are the test vector of the Standard Webhooks libraries.
const (
	vectorSecret    = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"
	vectorBody      = `{"test": 2432232314}`
	vectorSignature = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
	otherSecret     = "whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
)

func TestEventNeedsACurrentSignatureOfAnySecret(t *testing.T) {
	verify := func(secretText, body, name, value string, clockOffset time.Duration) error {
		secrets, err := webhook.ParseSecrets(secretText)
		require.NoError(t, err)
		header := http.Header{"Webhook-Id": {"msg_p5jXN8AQM9LWM0D4loKWxJek"}, "Webhook-Timestamp": {"1614265330"}, "Webhook-Signature": {vectorSignature}}
		header.Set(name, value)
		return secrets.VerifyEvent(header, []byte(body), time.Unix(1614265330, 0).Add(clockOffset))
	}
	require.NoError(t, verify(vectorSecret, vectorBody, "Other", "", webhook.MaxClockDifference))
	require.NoError(t, verify(otherSecret+"\r\n\r\n"+vectorSecret, vectorBody, "Webhook-Signature", "v1a,AAAA v1,AAAA "+vectorSignature, 0))
	for name, err := range map[string]error{
		"old":             verify(vectorSecret, vectorBody, "Other", "", webhook.MaxClockDifference+time.Second),
		"future":          verify(vectorSecret, vectorBody, "Other", "", -webhook.MaxClockDifference-time.Second),
		"other secret":    verify(otherSecret, vectorBody, "Other", "", 0),
		"no secret":       verify("", vectorBody, "Other", "", 0),
		"other body":      verify(vectorSecret, vectorBody+" ", "Other", "", 0),
		"other ID":        verify(vectorSecret, vectorBody, "Webhook-Id", "msg_2", 0),
		"other timestamp": verify(vectorSecret, vectorBody, "Webhook-Timestamp", "1614265331", 0),
		"no signature":    verify(vectorSecret, vectorBody, "Webhook-Signature", "", 0),
	} {
		require.Error(t, err, name)
	}
}

func TestInvalidSecretIsNotQuoted(t *testing.T) {
	for _, text := range []string{"MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw", "whsec_MfKQ", vectorSecret + "!"} {
		_, err := webhook.ParseSecrets(otherSecret + "\n" + text)
		require.ErrorContains(t, err, "secret 2")
		require.NotContains(t, err.Error(), "MfKQ")
	}
}
