// Package access decides what a bearer token may do.
package access

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Role is a set of permitted requests.
type Role string

// The roles. RoleAdmin includes all others; no other role includes another.
const (
	RoleSubmit  Role = "submit"
	RoleRead    Role = "read"
	RoleAudit   Role = "audit"
	RoleFeed    Role = "feed"
	RoleDeploy  Role = "deploy"
	RoleMonitor Role = "monitor"
	RoleAdmin   Role = "admin"
	// RoleAny is not granted: it marks a route that every valid token may use.
	RoleAny Role = "any"
)

// Roles lists the roles that a token can have.
var Roles = []Role{RoleSubmit, RoleRead, RoleAudit, RoleFeed, RoleDeploy, RoleMonitor, RoleAdmin}

const (
	maxModuleCount = 32
	tokenIDBytes   = 8
)

var validName = regexp.MustCompile(`^[A-Za-z0-9_.@-]{1,64}$`)

// GetTokenID returns the public identifier of a validated credential.
func GetTokenID(credential *wire.Credential) string {
	return hex.EncodeToString(GetBinaryTokenID(credential))
}

// GetBinaryTokenID is GetTokenID before its encoding.
func GetBinaryTokenID(credential *wire.Credential) []byte { return credential.TokenHash[:tokenIDBytes] }

// HasRole reports whether credential has role, for at least one module and for all tenants.
func HasRole(credential *wire.Credential, role Role) bool {
	return role == RoleAny || slices.Contains(credential.Roles, string(role)) || slices.Contains(credential.Roles, string(RoleAdmin))
}

// IsScoped reports whether credential is limited to some modules.
func IsScoped(credential *wire.Credential) bool { return len(credential.Modules) > 0 }

// HasModule reports whether credential's roles apply to module.
func HasModule(credential *wire.Credential, module string) bool {
	return !IsScoped(credential) || slices.Contains(credential.Modules, module)
}

// IsValidAt reports whether credential is neither revoked nor expired.
func IsValidAt(credential *wire.Credential, unixNanos int64) bool {
	return !credential.Revoked && (credential.ExpiresUnixNanos == 0 || unixNanos < credential.ExpiresUnixNanos)
}

// Validate returns an error that names the first invalid field.
func Validate(credential *wire.Credential) error {
	switch {
	case len(credential.TokenHash) != sha256.Size:
		return fmt.Errorf("token_hash has %d bytes, expected %d", len(credential.TokenHash), sha256.Size)
	case !validName.MatchString(credential.Name):
		return fmt.Errorf("name does not match %s", validName)
	case len(credential.Roles) == 0 || len(credential.Roles) > wire.MaxCallerRoleCount:
		return fmt.Errorf("roles has %d entries, expected 1 to %d", len(credential.Roles), wire.MaxCallerRoleCount)
	case len(credential.Modules) > maxModuleCount:
		return fmt.Errorf("modules has %d entries, expected at most %d", len(credential.Modules), maxModuleCount)
	case IsScoped(credential) && (HasRole(credential, RoleAdmin) || HasRole(credential, RoleMonitor)):
		return fmt.Errorf("roles %s and %s cover the whole cluster, so modules must be empty", RoleAdmin, RoleMonitor)
	}
	for index, module := range credential.Modules {
		if !validName.MatchString(module) {
			return fmt.Errorf("modules[%d] does not match %s", index, validName)
		}
	}
	return validateRoles(credential)
}
