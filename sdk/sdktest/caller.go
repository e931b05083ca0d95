package sdktest

import (
	"fmt"
	"reflect"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

const (
	codeForbidden       = "forbidden"
	maxCallerFieldBytes = 255
)

// SetCaller sets the client of the following calls. A new harness has the subject "test" and the role "admin".
// Sends, timers and intents keep the caller that has caused them.
func (h *Harness) SetCaller(caller sdk.Caller) {
	h.t.Helper()
	for _, field := range append([]string{caller.Subject, caller.Tenant}, caller.Roles...) {
		if len(field) > maxCallerFieldBytes || caller.Subject == "" {
			h.t.Fatalf("sdktest: the caller has no subject, or a field of more than %d bytes", maxCallerFieldBytes)
		}
	}
	caller.Roles = append([]string{}, caller.Roles...)
	h.caller = &caller
}

// encodeCaller returns what the sandbox gives to guest.Call.ReadCaller. caller is nil if no client has caused the run.
func encodeCaller(caller *sdk.Caller) (encoded []byte) {
	if caller == nil {
		return nil
	}
	for _, field := range append([]string{caller.Subject, caller.Tenant}, caller.Roles...) {
		encoded = append(append(encoded, byte(len(field))), field...)
	}
	return encoded
}

func (t *transaction) GetCaller(buffer []byte) int {
	return t.sendAnswer(string(encodeCaller(t.caller)), buffer)
}

func checkTenantField(handler *guest.Handler) error {
	if _, found := newFieldReader(handler.Request, nil)(handler.TenantField); !found && handler.TenantField != "" {
		return fmt.Errorf("tenant field %q is not a required string field of the request", handler.TenantField)
	}
	return nil
}

// authorizeClient applies a cluster's rules for the request of a client.
func authorizeClient(handler *guest.Handler, caller *sdk.Caller, encodedRequest []byte) error {
	if caller.Tenant != "" && handler.TenantField == "" {
		return fmt.Errorf("handler %s declares no tenant, so a caller with a tenant cannot run it", handler.Name)
	}
	return authorizeInherited(handler, caller, encodedRequest)
}

// authorizeInherited applies a cluster's rules for a call or a send.
func authorizeInherited(handler *guest.Handler, caller *sdk.Caller, encodedRequest []byte) error {
	if caller == nil {
		return nil
	}
	if caller.Tenant != "" && handler.TenantField != "" {
		request := reflect.New(handler.Request.Type).UnsafePointer()
		handler.Request.Decode(encodedRequest, request)
		if tenant, _ := readStringField(handler.Request, request, handler.TenantField); tenant != caller.Tenant {
			return fmt.Errorf("field %s is not the caller's tenant", handler.TenantField)
		}
	}
	for _, role := range handler.RequiredRoles {
		if !caller.HasRole(role) {
			return fmt.Errorf("handler %s requires the role %s", handler.Name, role)
		}
	}
	return nil
}
