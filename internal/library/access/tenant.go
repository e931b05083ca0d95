package access

// A tenant's credential stores each role as "ROLE@TENANT", and has no field for its tenant. Code that knows no tenants,
// in this release or an earlier one, then finds no role in it. An earlier release would ignore a separate
// field, and even drop it from its file of tokens, which would leave the token unrestricted for good.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const tenantSeparator = "@"

// TenantRoles lists the roles of the cluster that a tenant can have.
var TenantRoles = []Role{RoleSubmit, RoleRead, RoleAudit, RoleFeed}

var moduleRolePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,31}:[A-Za-z0-9_.-]{1,32}$`)

// IsModuleRole reports whether role has the form NAMESPACE:NAME. Only handlers give such a role a meaning.
func IsModuleRole(role string) bool { return moduleRolePattern.MatchString(role) }

// IsTenantRole reports whether a tenant can have role.
func IsTenantRole(role string) bool {
	return slices.Contains(TenantRoles, Role(role)) || IsModuleRole(role)
}

// ValidateRole returns an error unless a token can have role.
func ValidateRole(role string) error {
	if slices.Contains(Roles, Role(role)) || IsModuleRole(role) {
		return nil
	}
	return fmt.Errorf("is unknown, expected one of %v, or a module's role of the form NAMESPACE:NAME", Roles)
}

// ValidateCallerField returns an error unless text can be a subject or a tenant.
func ValidateCallerField(text string) error {
	if text == "" || len(text) > wire.MaxCallerFieldBytes {
		return fmt.Errorf("has %d bytes, expected 1 to %d", len(text), wire.MaxCallerFieldBytes)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) || strings.TrimSpace(text) != text {
		return errors.New("is not UTF-8, has a control character, or begins or ends with a space")
	}
	return nil
}

// QualifyRoles returns Credential.roles for roles that ValidateRole accepts. tenant may be empty.
func QualifyRoles(roles []string, tenant string) []string {
	if tenant == "" {
		return roles
	}
	qualified := make([]string, len(roles))
	for index, role := range roles {
		qualified[index] = role + tenantSeparator + tenant
	}
	return qualified
}

// GetTenant returns the tenant of a validated credential, or "".
func GetTenant(credential *wire.Credential) string {
	if len(credential.Roles) == 0 {
		return ""
	}
	_, tenant, _ := strings.Cut(credential.Roles[0], tenantSeparator)
	return tenant
}

// ListRoles returns the roles of credential without its tenant.
func ListRoles(credential *wire.Credential) []string {
	roles := make([]string, len(credential.Roles))
	for index, qualified := range credential.Roles {
		roles[index], _, _ = strings.Cut(qualified, tenantSeparator)
	}
	return roles
}

// HasRoleForTenant is HasRole for a request that confines a tenant to its own data.
func HasRoleForTenant(credential *wire.Credential, role Role) bool {
	return HasRole(credential, role) || slices.ContainsFunc(credential.Roles, func(qualified string) bool {
		name, _, _ := strings.Cut(qualified, tenantSeparator)
		return name == string(role)
	})
}

// MakeCaller returns the identity that the requests of a validated credential have.
func MakeCaller(credential *wire.Credential) wire.Caller {
	return wire.NewCaller(credential.Name, GetTenant(credential), ListRoles(credential))
}

// GetCallerKey returns the wire.FormatCallerKey of a validated credential.
func GetCallerKey(credential *wire.Credential) string {
	return wire.FormatCallerKey(credential.Name, GetTenant(credential))
}

func validateRoles(credential *wire.Credential) error {
	tenant := GetTenant(credential)
	if err := ValidateCallerField(tenant); err != nil && tenant != "" {
		return fmt.Errorf("tenant %w", err)
	}
	for index, qualified := range credential.Roles {
		role, roleTenant, isQualified := strings.Cut(qualified, tenantSeparator)
		switch err := ValidateRole(role); {
		case err != nil:
			return fmt.Errorf("roles[%d] %w", index, err)
		case roleTenant != tenant || isQualified && tenant == "":
			return fmt.Errorf("roles[%d] has an empty tenant, or another one than roles[0]", index)
		case isQualified && !IsTenantRole(role):
			return fmt.Errorf("roles[%d] is %s, which covers all tenants; a token with a tenant can have %v and the roles of modules", index, role, TenantRoles)
		}
	}
	return nil
}
