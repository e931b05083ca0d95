package httpgateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestUnencryptedOrIncompleteURLIsRefused(t *testing.T) {
	for expected, gateway := range map[string]config.Gateway{
		"url is an http URL":      {URL: "http://bank.invalid/payouts"},
		"list_url is an http URL": {URL: "https://bank.invalid/payouts", ListURL: "HTTP://bank.invalid/payments"},
		"lacks its path":          {URL: "https://bank.invalid" + config.OmittedTargetPrefix + "01234567"},
	} {
		_, err := newProfile(&gateway, credentialFiles{}, 1, http.ProxyURL(nil))
		require.ErrorContains(t, err, expected)
	}
	for _, gateway := range []config.Gateway{{URL: "http://localhost"}, {URL: "http://[::1]:1"}, {URL: "http://bank.invalid", AllowsPlainHTTP: true}} {
		_, err := newProfile(&gateway, credentialFiles{}, 1, http.ProxyURL(nil))
		require.NoError(t, err)
	}
}
