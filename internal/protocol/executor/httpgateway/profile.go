package httpgateway

// No error here quotes a file or a URL, since either may hold a credential.

import (
	"cmp"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/webhook"
)

const (
	maxFileBytes = 1 << 20
	// scopeIterations makes it slow to guess a password from its fingerprint, which the log holds.
	// A change to it, or to the rest of computeScope, changes the scope of every gateway.
	scopeIterations = 100_000
)

var (
	headerPattern = regexp.MustCompile(`^([\w!#$%&'*+.^|~-]+):[ \t]*([!-~][\t -~]*)$`)
	tokenPattern  = regexp.MustCompile(`^[!-~]+$`)
	// reservedHeaders are set by the client, or would change the framing of a request.
	reservedHeaders = []string{
		"Connection", "Content-Length", "Content-Type", "Expect", "Host",
		"Idempotency-Key", "Not-After", "Transfer-Encoding", "Upgrade", "User-Agent",
	}
)

// credentialFiles holds the contents of a gateway's files. A field is empty exactly if the gateway has no such file.
type credentialFiles struct{ bearerToken, headers, certificate, authority, webhookSecrets string }

// profile is a gateway with one version of its files. Only the idle lists of its endpoints change.
type profile struct {
	files                                                    credentialFiles
	gateway                                                  *config.Gateway
	webhookSecrets                                           webhook.Secrets
	scope                                                    uint64
	sendEndpoint, lookupEndpoint, listEndpoint, bulkEndpoint *endpoint
}

func readCredentialFiles(gateway *config.Gateway) (credentialFiles, error) {
	var errs []error
	readField := func(field, path string) string {
		if path == "" {
			return ""
		}
		content, err := readTextFile(path)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", field, err))
		}
		return content
	}
	files := credentialFiles{
		readField("bearer_token_file", gateway.BearerTokenFile), readField("headers_file", gateway.HeadersFile),
		readField("certificate_file", gateway.CertificateFile), readField("authority_file", gateway.AuthorityFile),
		readField("webhook_secret_file", gateway.WebhookSecretFile),
	}
	return files, errors.Join(errs...)
}

// readTextFile returns the content of path without a byte-order mark or trailing white space.
func readTextFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	text := strings.TrimRight(strings.TrimPrefix(string(content), "\uFEFF"), " \t\r\n")
	if err == nil && (text == "" || len(content) > maxFileBytes) {
		err = fmt.Errorf("%s is empty or too large, expected 1 to %d bytes of text", path, maxFileBytes)
	}
	return text, err
}

func newProfile(gateway *config.Gateway, files credentialFiles, maxConnectionCount int, selectProxy proxySelector) (*profile, error) {
	headers, err := files.formatHeaders()
	if err = cmp.Or(err, gateway.CheckEncryption()); err != nil {
		return nil, err
	}
	tlsConfig, err := files.buildTLSConfig()
	if err != nil {
		return nil, err
	}
	created := &profile{files: files, gateway: gateway}
	if created.webhookSecrets, err = webhook.ParseSecrets(files.webhookSecrets); err != nil {
		return nil, fmt.Errorf("webhook_secret_file: %w", err)
	}
	// Calls to equal URLs share their connections.
	endpoints := map[string]*endpoint{}
	for _, rawURL := range []string{gateway.URL, gateway.LookupURL, gateway.ListURL, gateway.BulkURL} {
		rawURL = cmp.Or(rawURL, gateway.URL)
		if endpoints[rawURL], err = parseEndpoint(rawURL, headers, tlsConfig, selectProxy); err != nil {
			return nil, err
		}
	}
	hasIrregularQuery := false
	for _, target := range endpoints {
		target.maxWorkerCount = max(maxConnectionCount/len(endpoints), 1)
		hasIrregularQuery = hasIrregularQuery || target.hasIrregularQuery
	}
	if hasIrregularQuery {
		// Earlier releases dropped such parameters, so their calls had another scope.
		headers += "\n"
	}
	endpoints[""] = endpoints[gateway.URL]
	created.sendEndpoint, created.lookupEndpoint = endpoints[gateway.URL], endpoints[gateway.LookupURL]
	created.listEndpoint, created.bulkEndpoint = endpoints[gateway.ListURL], endpoints[gateway.BulkURL]
	created.scope, err = computeScope(gateway, headers, tlsConfig)
	return created, err
}

// formatHeaders returns lines that each end in CRLF. They are sorted, so that their order is no part of the scope.
func (f *credentialFiles) formatHeaders() (string, error) {
	values := http.Header{}
	if token := strings.TrimSpace(f.bearerToken); tokenPattern.MatchString(token) {
		values.Set("Authorization", "Bearer "+token)
	} else if token != "" {
		return "", errors.New("bearer_token_file has a space or a character outside ASCII, expected one token")
	}
	for index, line := range strings.Split(f.headers, "\n") {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		match := headerPattern.FindStringSubmatch(line)
		if match == nil {
			return "", fmt.Errorf(`headers_file: line %d is not "Name: value" in ASCII`, index+1)
		}
		name := http.CanonicalHeaderKey(match[1])
		if values.Get(name) != "" || slices.Contains(reservedHeaders, name) {
			return "", fmt.Errorf("headers_file: line %d has a header that is reserved or already set", index+1)
		}
		values.Set(name, match[2])
	}
	var lines strings.Builder
	err := values.Write(&lines)
	return lines.String(), err
}

func (f *credentialFiles) buildTLSConfig() (*tls.Config, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.certificate != "" {
		certificate, err := tls.X509KeyPair([]byte(f.certificate), []byte(f.certificate))
		if err != nil {
			return nil, fmt.Errorf("certificate_file: %w", err)
		}
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	if f.authority != "" {
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM([]byte(f.authority)) {
			return nil, errors.New("authority_file has no PEM certificate")
		}
	}
	return tlsConfig, nil
}

// ComputeScopeWithoutFiles returns the scope of gateway, or wire.ScopeUnknown if it depends on a credential file.
func ComputeScopeWithoutFiles(gateway *config.Gateway) (uint64, error) {
	if gateway.KeyScope == "" && gateway.BearerTokenFile+gateway.HeadersFile+gateway.CertificateFile != "" {
		return wire.ScopeUnknown, nil
	}
	return computeScope(gateway, "", &tls.Config{})
}

// computeScope returns a fingerprint of all by which a gateway can tell callers apart. Its top bit is set.
func computeScope(gateway *config.Gateway, headers string, tlsConfig *tls.Config) (uint64, error) {
	urls := cmp.Or(gateway.ScopeURLs, [3]string{gateway.URL, gateway.LookupURL, gateway.BulkURL})
	parts := []string{urls[0], urls[1], headers}
	for _, certificate := range tlsConfig.Certificates {
		parts = append(parts, string(certificate.Certificate[0]))
	}
	if bulkURL := urls[2]; bulkURL != "" {
		parts = append(parts, bulkURL)
	}
	if gateway.KeyScope != "" {
		parts = []string{gateway.KeyScope}
	}
	var identity []byte
	for _, part := range parts {
		identity = append(binary.AppendUvarint(identity, uint64(len(part))), part...)
	}
	key, err := pbkdf2.Key(sha256.New, string(identity), []byte("quorate key scope "+gateway.Name), scopeIterations, 16)
	if err != nil {
		return 0, fmt.Errorf("derive the key scope: %w", err)
	}
	return binary.BigEndian.Uint64(key) | 1<<63, nil
}
