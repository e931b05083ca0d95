package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
)

// Gateway configures the delivery of effects to one external service.
type Gateway struct {
	Name string `json:"name"`
	// URL receives each intent as a POST.
	URL string `json:"url"`
	// BulkURL receives many intents in one POST, and shares its keys with URL. It saves the nodes most of the cost
	// of a call, and is empty by default because few gateways have it (journal/bulk-gateway-calls.md).
	BulkURL string `json:"bulk_url,omitempty"`
	// IsBulkTraced adds the member traceparent to the bulk line of a traced intent, so that the gateway can continue the trace. It is off
	// by default, because any client or proxy could then make a strict gateway refuse lines. Set it if yours accepts the member (journal/tracing.md).
	IsBulkTraced bool `json:"bulk_traceparent,omitzero"`
	// LookupURL finds an intent by its idempotency_key parameter; empty if the gateway has no look-up.
	LookupURL string `json:"lookup_url,omitempty"`
	// ListURL lists the payments of a period; empty if the gateway cannot. It is matched after each cold start.
	ListURL string `json:"list_url,omitempty"`
	// AllowsPlainHTTP permits http URLs on other hosts than loopback. It is off by default, because payouts and credentials
	// then travel in the clear, and anybody on the path can forge an answer. Set it for the stub, or on an encrypted network (journal/bugs/gateway_over_plain_http.md).
	AllowsPlainHTTP bool `json:"allow_plain_http,omitzero"`
	// KeyRetention is how long the gateway remembers an idempotency key.
	KeyRetention Duration `json:"key_retention"`
	// RequestTimeout bounds one call, and sets its Not-After header.
	RequestTimeout Duration `json:"request_timeout"`
	// RequestsPerSecond and MaxConcurrency are limits for the whole cluster.
	RequestsPerSecond int `json:"requests_per_second"`
	MaxConcurrency    int `json:"max_concurrency"`

	// Outcome is nil for the defaults.
	Outcome *GatewayOutcome `json:"outcome,omitempty"`

	// BearerTokenFile holds a token, and HeadersFile holds lines of the form "Name: value".
	BearerTokenFile string `json:"bearer_token_file,omitempty"`
	HeadersFile     string `json:"headers_file,omitempty"`
	// CertificateFile holds a client certificate chain and its private key, as PEM.
	CertificateFile string `json:"certificate_file,omitempty"`
	// AuthorityFile holds the PEM certificates that replace the system's authorities.
	AuthorityFile string `json:"authority_file,omitempty"`
	// WebhookSecretFile holds the secrets that may sign the gateway's events, one on each line. Without it, none is accepted.
	WebhookSecretFile string `json:"webhook_secret_file,omitempty"`

	// KeyScope, if set, identifies the gateway's set of idempotency keys in place of the URLs and credentials,
	// so that changing those moves no intent to review. It is empty by default, because a wrong statement pays
	// twice. Set it if the gateway documents that keys belong to the account (journal/key-scope.md).
	KeyScope string `json:"key_scope,omitempty"`
	// ScopeURLs, if set, replace URL, LookupURL and BulkURL in the key scope. A restore that moves the stub sets them.
	ScopeURLs [3]string `json:"scope_urls,omitzero"`
	// SealedTargets is set by SealTargets, and is only logged.
	SealedTargets string `json:"-"`
	// LostScopes is set by a restore.
	LostScopes *LostScopes `json:"lost_scopes,omitempty"`
}

// GatewayOutcome says how a JSON answer states the outcome. Each zero field has a default.
type GatewayOutcome struct {
	// Field is a member's name, or a path of names joined by dots.
	Field string `json:"field,omitempty"`
	// A value matches a JSON string with that content, or a number or boolean with that text.
	Applied  []string `json:"applied,omitempty"`
	Declined []string `json:"declined,omitempty"`
	// NotFound counts only in the answer to a look-up.
	NotFound []string `json:"not_found,omitempty"`
	// Accepted and Returned count only for an effect whose payments finish later.
	Accepted []string `json:"accepted,omitempty"`
	Returned []string `json:"returned,omitempty"`
}

// GetOutcome returns g.Outcome with its defaults.
func (g *Gateway) GetOutcome() GatewayOutcome {
	outcome := *cmp.Or(g.Outcome, &GatewayOutcome{})
	outcome.Field = cmp.Or(outcome.Field, "status")
	setDefault := func(values *[]string, value string) {
		if len(*values) == 0 {
			*values = []string{value}
		}
	}
	setDefault(&outcome.Applied, "applied")
	setDefault(&outcome.Declined, "declined")
	setDefault(&outcome.NotFound, "not_found")
	// A config from before these lists may have their defaults in another.
	if !slices.Contains(outcome.listValues(), "accepted") {
		setDefault(&outcome.Accepted, "accepted")
	}
	if !slices.Contains(outcome.listValues(), "returned") {
		setDefault(&outcome.Returned, "returned")
	}
	return outcome
}

func (o *GatewayOutcome) listValues() []string {
	return slices.Concat(o.Applied, o.Declined, o.NotFound, o.Accepted, o.Returned)
}

// CheckEncryption refuses a URL whose calls would leave the machine unencrypted. It is
// no part of Cluster.Validate, because the backup of an earlier release may have such a URL.
func (g *Gateway) CheckEncryption() error {
	for index, rawURL := range []string{g.URL, g.BulkURL, g.LookupURL, g.ListURL} {
		if parsed, err := url.Parse(rawURL); err == nil && parsed.Scheme == "http" && !isLoopbackHost(parsed.Hostname()) && !g.AllowsPlainHTTP {
			return fmt.Errorf("%s is an http URL on another host than loopback, expected https; "+
				`if the network is encrypted, or the gateway is the stub, set "allow_plain_http": true (--gateway-allow-plain-http)`,
				[]string{"url", "bulk_url", "lookup_url", "list_url"}[index])
		}
	}
	return nil
}

// listGatewayPaths returns the fields of all gateways that name a file.
func (c *Cluster) listGatewayPaths() (paths []*string) {
	for index := range c.Gateways {
		g := &c.Gateways[index]
		paths = append(paths, &g.BearerTokenFile, &g.HeadersFile, &g.CertificateFile, &g.AuthorityFile, &g.WebhookSecretFile)
	}
	return paths
}

func (c *Cluster) validateGateways() error {
	for index, gateway := range c.Gateways {
		isDuplicate := func(other Gateway) bool { return other.Name == gateway.Name }
		switch {
		case gateway.Name == "" || slices.ContainsFunc(c.Gateways[:index], isDuplicate):
			return fmt.Errorf("gateways[%d].name is %q, expected a unique non-empty name", index, gateway.Name)
		case !isHTTPURL(gateway.URL):
			return fmt.Errorf("gateways[%d].url is not an http or https URL", index)
		case gateway.BulkURL != "" && !isHTTPURL(gateway.BulkURL):
			return fmt.Errorf("gateways[%d].bulk_url is not an http or https URL", index)
		case gateway.LookupURL != "" && !isHTTPURL(gateway.LookupURL):
			return fmt.Errorf("gateways[%d].lookup_url is not an http or https URL", index)
		case gateway.ListURL != "" && !isHTTPURL(gateway.ListURL):
			return fmt.Errorf("gateways[%d].list_url is not an http or https URL", index)
		case gateway.WebhookSecretFile != "" && gateway.LookupURL == "":
			return fmt.Errorf("gateways[%d] has a webhook_secret_file, expected a lookup_url too, which confirms each event", index)
		case gateway.KeyRetention <= 0 || gateway.RequestTimeout <= 0:
			return fmt.Errorf("gateways[%d] has key_retention %s and request_timeout %s, expected both above 0",
				index, time.Duration(gateway.KeyRetention), time.Duration(gateway.RequestTimeout))
		case gateway.RequestsPerSecond <= 0 || gateway.MaxConcurrency <= 0:
			return fmt.Errorf("gateways[%d] has requests_per_second %d and max_concurrency %d, expected both above 0",
				index, gateway.RequestsPerSecond, gateway.MaxConcurrency)
		case gateway.CertificateFile+gateway.AuthorityFile != "" && !strings.EqualFold(gateway.URL[:5], "https"):
			return fmt.Errorf("gateways[%d] has a certificate_file or authority_file, expected an https url", index)
		}
		if err := validateOutcome(gateway.GetOutcome()); err != nil {
			return fmt.Errorf("gateways[%d].%w", index, err)
		}
	}
	return nil
}

func validateOutcome(outcome GatewayOutcome) error {
	if slices.Contains(strings.Split(outcome.Field, "."), "") {
		return fmt.Errorf("outcome.field is %q, expected names joined by single dots", outcome.Field)
	}
	values := outcome.listValues()
	for index, value := range values {
		if value == "" {
			return errors.New("outcome has an empty value")
		}
		if slices.Contains(values[:index], value) {
			return fmt.Errorf("outcome has the value %q twice, defaults included, expected it once", value)
		}
	}
	return nil
}
