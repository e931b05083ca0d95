package sdk

import (
	"errors"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Caller is the authenticated client that has caused a run. Calls, sends, timers and callbacks inherit it.
// A lost payment has the subject "quorate:lost-payment" and no role.
// It is zero if neither has caused the run, or if the client's command was logged below protocol version 4.
type Caller struct {
	// Subject is the name of the token, or "oidc:" and the subject of an OIDC token.
	Subject string
	// Tenant is empty unless the token is limited to one tenant.
	Tenant string
	// Roles are those of the token when the client sent its request.
	Roles []string
}

// HasRole reports whether the caller has role, or "admin", which includes every role.
func (c Caller) HasRole(role string) bool {
	return slices.Contains(c.Roles, role) || slices.Contains(c.Roles, "admin")
}

// GetCaller returns the identity that the leader has logged with the request. It is equal on every replica.
// A module that uses it needs protocol version 4.
func (c *Context) GetCaller() Caller {
	fields := c.call.ReadCaller()
	if len(fields) < 2 {
		return Caller{}
	}
	return Caller{Subject: fields[0], Tenant: fields[1], Roles: fields[2:]}
}

// RequireTenant opens the handler to clients with a tenant, which must equal a required string field of the request.
// field is its name, or a dotted path, optionally in braces as in a template: "provider_id" or "{provider_id}".
// Callers without a tenant are not affected. The handler must itself keep from revealing or changing other tenants' rows.
func (h Handler) RequireTenant(field string) Handler {
	if strings.HasPrefix(field, "{") && strings.HasSuffix(field, "}") {
		field = field[1 : len(field)-1]
	}
	if h.err == nil && (field == "" || h.compiled.TenantField != "") {
		h.err = errors.New("RequireTenant has an empty field or is called twice")
	}
	h.compiled.TenantField = field
	return h.refuseCallback()
}

// RequireRole refuses every caller that has neither role nor "admin". After several calls, a caller needs each role.
// A module's own roles have the form "NAMESPACE:NAME", such as "claims:approver". It needs protocol version 4.
func (h Handler) RequireRole(role string) Handler {
	h.compiled.RequiredRoles = append(slices.Clip(h.compiled.RequiredRoles), role)
	// A release that would ignore the roles cannot load a module that imports the host's function for the caller.
	h.compiled.ReadCaller = (*guest.Call).ReadCaller
	return h.refuseCallback()
}

func (h Handler) refuseCallback() Handler {
	if h.err == nil && h.compiled.Kind == guest.KindCallback {
		h.err = errors.New("a callback can require neither a tenant nor a role")
	}
	return h
}
