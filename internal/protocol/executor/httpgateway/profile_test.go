package httpgateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func encodePEM(blockType string, content []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
}

func writeAuthority(t *testing.T, server *httptest.Server) string {
	return writeFile(t, encodePEM("CERTIFICATE", server.Certificate().Raw))
}

func getScope(t *testing.T, gateway config.Gateway) uint64 {
	client, err := openClient(t, gateway)
	require.NoError(t, err)
	return client.GetScope(&gateway)
}

func TestRotatedTokenChangesTheScopeAndNoCallUsesTheWrongOne(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Header.Get("Authorization")+","+request.Header.Get("X-Account"))
	})
	gateway := config.Gateway{
		URL: url, BearerTokenFile: writeFile(t, "\uFEFFold\r\n"), HeadersFile: writeFile(t, "\r\nx-account: a 1\r\n\r\n"),
	}
	client, err := openClient(t, gateway)
	require.NoError(t, err)
	call := newSend(url, "k")
	call.Scope = client.GetScope(&gateway)
	require.Equal(t, "Bearer old,a 1", string(makeCall(client, call).Body))

	require.NoError(t, os.Rename(writeFile(t, "new"), gateway.BearerTokenFile))
	require.Eventually(t, func() bool { return client.GetScope(&gateway) != call.Scope }, time.Minute, 10*time.Millisecond)
	require.True(t, makeCall(client, call).NotSent)
	call.Scope = client.GetScope(&gateway)
	require.Equal(t, "Bearer new,a 1", string(makeCall(client, call).Body))
}

func TestClientCertificateIsPresentedAndPartOfTheScope(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write(request.TLS.PeerCertificates[0].Raw)
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	gateway := config.Gateway{URL: server.URL, AuthorityFile: writeAuthority(t, server)}
	anonymous, err := openClient(t, gateway)
	require.NoError(t, err)
	require.Error(t, makeCall(anonymous, newSend(server.URL, "k")).Err)

	gateway.CertificateFile = writeFile(t, encodePEM("CERTIFICATE", server.Certificate().Raw)+encodePEM("PRIVATE KEY", key))
	client, err := openClient(t, gateway)
	require.NoError(t, err)
	require.Equal(t, server.Certificate().Raw, makeCall(client, newSend(server.URL, "k")).Body)
	require.NotEqual(t, anonymous.GetScope(&gateway), client.GetScope(&gateway))
	expiry := server.Certificate().NotAfter
	require.Equal(t, []httpgateway.CertificateExpiry{{Field: "certificate_file", Time: expiry}, {Field: "authority_file", Time: expiry}}, client.ListCertificateExpiries())
}

func TestScopeDependsOnURLsAndCredentialsAlone(t *testing.T) {
	const url = "http://127.0.0.1/payouts"
	withHeaders := func(content string) config.Gateway {
		return config.Gateway{URL: url, HeadersFile: writeFile(t, content)}
	}
	scopes := map[uint64]bool{}
	for index, gateway := range []config.Gateway{
		{URL: url}, {URL: url + "2"}, {URL: url, LookupURL: url}, {URL: "http://user:a@127.0.0.1/payouts"},
		{URL: "http://user:b@127.0.0.1/payouts"}, withHeaders("A: 1"), withHeaders("A: 2"), {URL: url, KeyScope: "account"},
	} {
		scopes[getScope(t, gateway)] = true
		require.Len(t, scopes, index+1)
	}
	require.Equal(t, getScope(t, withHeaders("A: 1\nB: 2")), getScope(t, withHeaders("b:2\r\na: 1\r\n")))
	require.True(t, scopes[getScope(t, config.Gateway{URL: url + "3", KeyScope: "account"})])
	// Logs hold this value, so a build that computed another would move intents to review.
	require.Equal(t, uint64(0xa1ef09d501385f25), getScope(t, config.Gateway{Name: "bank", URL: url, RequestsPerSecond: 5}))
}

func TestInvalidFilesAreRefusedWithoutQuotingThem(t *testing.T) {
	for expected, gateway := range map[string]config.Gateway{
		"bearer_token_file: open":            {BearerTokenFile: filepath.Join(t.TempDir(), "missing")},
		"is empty":                           {BearerTokenFile: writeFile(t, " \n")},
		"expected one token":                 {BearerTokenFile: writeFile(t, "secret\r\nX: 1")},
		"line 2 is not":                      {HeadersFile: writeFile(t, "A: 1\nsecret")},
		"line 1 is not":                      {HeadersFile: writeFile(t, "A: secret\rB: 1")},
		"line 1 has a header that is reserv": {HeadersFile: writeFile(t, "idempotency-key: secret")},
		"line 2 has a header":                {HeadersFile: writeFile(t, "A: secret\na: secret")},
		"another Authorization":              {BearerTokenFile: writeFile(t, "secret")},
		"certificate_file: tls":              {CertificateFile: writeFile(t, "secret")},
		"authority_file has no":              {AuthorityFile: writeFile(t, "secret")},
	} {
		gateway.URL = "https://user:secret@127.0.0.1/"
		_, err := openClient(t, gateway)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestURLWithAnOmittedCredentialIsRefused(t *testing.T) {
	client := httpgateway.New()
	defer client.Close()
	gateway := config.Gateway{Name: "bank", URL: "http://" + config.OmittedUserInfo + "@127.0.0.1"}
	require.ErrorContains(t, client.AddGateways([]config.Gateway{gateway}, slog.New(slog.DiscardHandler)), config.OmittedUserInfo)
}
