package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
)

// DefaultTenantRequestsPerSecond is the value of a zero Cluster.TenantRequestsPerSecond.
const DefaultTenantRequestsPerSecond = 1000

const maxTenantRequestsPerSecond = 1_000_000

// OIDC names the issuer whose tokens the nodes accept for tenants.
type OIDC struct {
	// Issuer must equal a token's claim "iss". Its discovery document names the signing keys.
	Issuer string `json:"issuer"`
	// Audience must be in a token's claim "aud".
	Audience string `json:"audience"`
	// TenantClaim and RolesClaim name claims at the top level of a token. Empty selects "tenant" and "roles".
	TenantClaim string `json:"tenant_claim,omitempty"`
	RolesClaim  string `json:"roles_claim,omitempty"`
}

// GetTenantRequestsPerSecond returns the rate that one tenant may send to one node.
func (c *Cluster) GetTenantRequestsPerSecond() int {
	return cmp.Or(c.TenantRequestsPerSecond, DefaultTenantRequestsPerSecond)
}

func (c *Cluster) validateTenants() error {
	if rate := c.TenantRequestsPerSecond; rate < 0 || rate > maxTenantRequestsPerSecond {
		return fmt.Errorf("tenant_requests_per_second is %d, expected 1 to %d", rate, maxTenantRequestsPerSecond)
	}
	if c.OIDC == (OIDC{}) {
		return nil
	}
	if err := ValidateIssuerURL(c.OIDC.Issuer); err != nil {
		return fmt.Errorf("oidc.issuer %w", err)
	}
	if c.OIDC.Audience == "" {
		return errors.New("oidc.audience is empty")
	}
	return nil
}

func isLoopbackHost(host string) bool {
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || host == "localhost"
}

// ValidateIssuerURL returns an error unless signing keys that come from address cannot have been replaced on their way.
func ValidateIssuerURL(address string) error {
	parsed, err := url.Parse(address)
	if err == nil && parsed.Hostname() != "" && parsed.User == nil {
		if parsed.Scheme == "https" || parsed.Scheme == "http" && isLoopbackHost(parsed.Hostname()) {
			return nil
		}
	}
	return errors.New("is not an https URL, or an http URL on loopback, without a user name")
}
