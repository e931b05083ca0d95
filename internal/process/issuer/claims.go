package issuer

// One parser reads all claims, by their exact names. The usual libraries decode the registered ones with encoding/json, which takes
// a private claim "AUD" for "aud", and convert times to integers, in which a distant "nbf" overflows into the past.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

const (
	// maxClockLead is how far the issuer's clock may be ahead of the node's.
	maxClockLead = 5 * time.Minute
	// maxLifetime keeps an expiry within the range of UnixNano.
	maxLifetime = 100 * 365 * 24 * time.Hour
)

// claimSet is the payload of a token.
type claimSet map[string]any

// getUnixSeconds returns defaultValue for an absent claim, and NaN for one that is no number. Some issuers quote numbers.
func (c claimSet) getUnixSeconds(name string, defaultValue float64) float64 {
	switch value := c[name].(type) {
	case nil:
		return defaultValue
	case float64:
		return value
	case string:
		if parsed, err := strconv.ParseInt(value, 10, 64); err == nil {
			return float64(parsed)
		}
	}
	return math.NaN()
}

// checkRegisteredClaims returns the token's expiry.
func (v *Verifier) checkRegisteredClaims(claims claimSet) (expiry time.Time, _ error) {
	now := v.options.GetTime()
	audiences, _ := claims["aud"].([]any)
	_, hasSubject := claims["sub"].(string)
	expirySeconds, notBeforeSeconds := claims.getUnixSeconds("exp", 0), claims.getUnixSeconds("nbf", 0)
	switch {
	case math.IsNaN(expirySeconds) || math.IsNaN(notBeforeSeconds) || !hasSubject && claims["sub"] != nil:
		return expiry, errors.New("a standard claim has the wrong type: expected numbers in exp and nbf, and a string in sub")
	case claims["iss"] != v.options.Issuer || claims["aud"] != v.options.Audience && !slices.Contains(audiences, any(v.options.Audience)):
		return expiry, errors.New("its claim iss or aud is not the configured one")
	case math.Floor(expirySeconds) <= float64(now.Unix()):
		return expiry, errors.New("it has expired, or has no claim exp")
	case notBeforeSeconds > float64(now.Add(maxClockLead).Unix()):
		return expiry, fmt.Errorf("its claim nbf is more than %v in the future", maxClockLead)
	}
	return time.Unix(int64(min(expirySeconds, float64(now.Add(maxLifetime).Unix()))), 0), nil
}

func (v *Verifier) buildCredential(payload []byte) (*wire.Credential, error) {
	var claims claimSet
	if json.Unmarshal(payload, &claims) != nil { // The error may quote a claim.
		return nil, errors.New("its claims are not a JSON object in UTF-8 with unique names")
	}
	expiry, err := v.checkRegisteredClaims(claims)
	if err != nil {
		return nil, err
	}
	subject, _ := claims["sub"].(string)
	if err := cmp.Or(access.ValidateCallerField(subject), access.ValidateCallerField(SubjectPrefix+subject)); err != nil {
		return nil, fmt.Errorf("its claim sub, with the prefix %q, %w", SubjectPrefix, err)
	}
	tenant, _ := claims[v.options.TenantClaim].(string)
	if err := access.ValidateCallerField(tenant); err != nil {
		return nil, fmt.Errorf("its claim %s is missing, is no string, or %w", v.options.TenantClaim, err)
	}
	roles := listTenantRoles(claims[v.options.RolesClaim])
	if len(roles) == 0 || len(roles) > wire.MaxCallerRoleCount {
		return nil, fmt.Errorf("its claim %s has %d roles that a tenant can have, expected 1 to %d", v.options.RolesClaim, len(roles), wire.MaxCallerRoleCount)
	}
	return &wire.Credential{Name: SubjectPrefix + subject, Roles: access.QualifyRoles(roles, tenant), ExpiresUnixNanos: expiry.UnixNano()}, nil
}

// listTenantRoles takes an array, or a string with spaces as in the claim "scope". An issuer also lists the roles of other services.
func listTenantRoles(claim any) []string {
	text, _ := claim.(string)
	roles := strings.Fields(text)
	elements, _ := claim.([]any)
	for _, element := range elements {
		role, _ := element.(string)
		roles = append(roles, role)
	}
	slices.Sort(roles)
	return slices.DeleteFunc(slices.Compact(roles), func(role string) bool { return !access.IsTenantRole(role) })
}
