package wire

// A caller has one encoding, from the node that authenticates a request to its leaf, so no step converts it, and equal
// bytes mean an equal caller. A message would be decoded, and allocate, at each of those steps.

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
)

// Limits of a Caller.
const (
	// MaxCallerFieldBytes bounds the subject, the tenant and each role.
	MaxCallerFieldBytes = 255
	MaxCallerRoleCount  = 24
)

// Caller is an authenticated identity: its subject, its tenant and each of its roles, each after its length in one byte.
// Only the tenant may be empty. The Caller of work that was logged below protocol 4, or that neither a client nor a lost payment has caused, is empty.
type Caller []byte

// LostPaymentCaller replaces the unknown caller of a lost payment. It has no role.
var LostPaymentCaller = NewCaller("quorate:lost-payment", "", nil)

// NewCaller requires arguments within the limits.
func NewCaller(subject, tenant string, roles []string) Caller {
	var caller Caller
	for _, field := range append([]string{subject, tenant}, roles...) {
		caller = append(append(caller, byte(len(field))), field...)
	}
	return caller[:len(caller):len(caller)]
}

// cutField returns nothing for a truncated field.
func cutField(encoded []byte) (field, remaining []byte) {
	if len(encoded) == 0 || int(encoded[0]) >= len(encoded) {
		return nil, nil
	}
	end := 1 + int(encoded[0])
	return encoded[1:end], encoded[end:]
}

// IsClient is false for an empty Caller and for LostPaymentCaller.
func (c Caller) IsClient() bool { return len(c) > 0 && !bytes.Equal(c, LostPaymentCaller) }

// GetSubject returns a slice of c.
func (c Caller) GetSubject() []byte {
	subject, _ := cutField(c)
	return subject
}

// GetTenant returns a slice of c, which is empty unless the caller is limited to one tenant.
func (c Caller) GetTenant() []byte {
	_, remaining := cutField(c)
	tenant, _ := cutField(remaining)
	return tenant
}

// FormatCallerKey identifies the callers with subject and tenant, whatever their roles.
func FormatCallerKey(subject, tenant string) string {
	if tenant == "" {
		return subject
	}
	return subject + " of " + tenant
}

// HasTenant reports whether the caller is limited to one tenant.
func (c Caller) HasTenant() bool { return len(c.GetTenant()) > 0 }

// BelongsTo reports whether the caller is limited to tenant.
func (c Caller) BelongsTo(tenant []byte) bool {
	return len(tenant) > 0 && bytes.Equal(c.GetTenant(), tenant)
}

// ListRoles yields slices of c.
func (c Caller) ListRoles() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		_, remaining := cutField(c)
		_, remaining = cutField(remaining)
		for len(remaining) > 0 {
			var role []byte
			if role, remaining = cutField(remaining); !yield(role) {
				return
			}
		}
	}
}

// HasRole reports whether the caller has exactly that role.
func (c Caller) HasRole(role string) bool {
	for candidate := range c.ListRoles() {
		if string(candidate) == role {
			return true
		}
	}
	return false
}

// Validate returns an error unless c is a result of NewCaller.
func (c Caller) Validate() error {
	fieldCount := 0
	for remaining := []byte(c); len(remaining) > 0; fieldCount++ {
		var field []byte
		if field, remaining = cutField(remaining); field == nil || len(field) == 0 && fieldCount != 1 {
			return fmt.Errorf("field %d of the caller is truncated or empty", fieldCount)
		}
	}
	if fieldCount < 2 {
		return errors.New("the caller lacks its subject or its tenant")
	}
	return nil
}
