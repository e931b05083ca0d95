package schema

// A handler's tenant field and roles are checked on its home, against the version that would run. A check on the node
// that has authenticated the client would use its catalog, which may precede a rollback to a version without them.

import (
	"errors"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/protofield"
	"github.com/nivara-health/quorate/internal/library/version"
)

// compileRequirements leaves a handler with an invalid tenant field closed to every tenant.
func (h *Handler) compileRequirements() error {
	if h.Kind == wire.HandlerKind_HANDLER_KIND_CALLBACK && h.hasRequirements() {
		return errors.New("a callback can require neither a tenant nor a role")
	}
	for _, role := range h.RequiredRoles {
		if err := access.ValidateRole(role); err != nil {
			return fmt.Errorf("required role %.64q %w", role, err)
		}
	}
	if h.TenantField == "" {
		return nil
	}
	if field := findRequiredField(h.request, h.TenantField); field == nil || field.Kind != wire.FieldKind_FIELD_KIND_STRING {
		return fmt.Errorf("tenant field %.64q is not a required string field of the request", h.TenantField)
	}
	fields := h.request
	for name := range strings.SplitSeq(h.TenantField, ".") {
		field := findRequiredField(fields, name)
		h.tenantTags, fields = append(h.tenantTags, field.tag), field.children
	}
	return nil
}

func (h *Handler) hasRequirements() bool { return h.TenantField != "" || len(h.RequiredRoles) > 0 }

// readTenant returns the tenant field of a canonical request, or nothing.
func (h *Handler) readTenant(payload []byte) (tenant []byte) {
	for _, tag := range h.tenantTags {
		tenant = findBytesField(payload, tag)
		payload = tenant
	}
	return tenant
}

func findBytesField(message []byte, expectedTag uint64) []byte {
	for offset := 0; 0 <= offset && offset < len(message); {
		tag, length, end := protofield.Read(message, offset)
		if offset = end; tag == expectedTag && end >= 0 {
			return protofield.GetBytes(message, length, end)
		}
	}
	return nil
}

// AuthorizeClient returns an error unless a client that is caller may run h with the canonical request payload.
func (h *Handler) AuthorizeClient(caller wire.Caller, payload []byte) error {
	if h.TenantField == "" && caller.HasTenant() {
		return fmt.Errorf("handler %s declares no tenant, so a caller with a tenant cannot run it", h.Name)
	}
	return h.checkRequirements(caller, payload)
}

// AuthorizeInherited is AuthorizeClient for a call or a send. The module's code has chosen the handler,
// so only what that declares applies. An empty caller has no role, and below protocol 5 needs none.
func (h *Handler) AuthorizeInherited(caller wire.Caller, payload []byte, protocolVersion uint32) error {
	if isExemptCaller(caller, protocolVersion) {
		return nil
	}
	return h.checkRequirements(caller, payload)
}

func isExemptCaller(caller wire.Caller, protocolVersion uint32) bool {
	return len(caller) == 0 && !version.EmptyCallersHaveNoRole.AppliesAt(protocolVersion)
}

// ForeignTenantMessage is part of the one refusal as forbidden that depends on the request. The command line looks for it, so it must not change.
const ForeignTenantMessage = "is not the caller's tenant"

func (h *Handler) checkRequirements(caller wire.Caller, payload []byte) error {
	if h.TenantField != "" && caller.HasTenant() && !caller.BelongsTo(h.readTenant(payload)) {
		return fmt.Errorf("field %s %s", h.TenantField, ForeignTenantMessage)
	}
	return h.checkRoles(caller)
}

func (h *Handler) checkRoles(caller wire.Caller) error {
	for _, role := range h.RequiredRoles {
		if !caller.HasRole(role) && !caller.HasRole(string(access.RoleAdmin)) {
			return fmt.Errorf("handler %s requires the role %s", h.Name, role)
		}
	}
	return nil
}
