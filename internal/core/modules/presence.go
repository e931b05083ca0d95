package modules

import (
	"errors"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const maxUnknownFieldCount = 256

type unknownFieldKey struct{ module, handler, fieldNumbers string }

// CheckActiveHandler applies the rules that only the home's active version can:
// the sender may have encoded command with a catalog of any age. It returns nil or the refusal.
func (t *Table) CheckActiveHandler(command *wire.Command, handler *schema.Handler) *state.Result {
	if handler.HiddenFromClients {
		return new(state.NewRefusal(wire.Code_CODE_NOT_FOUND, "only a module can send command %s", handler.Name))
	}
	err := handler.CheckPresence(command.FieldPresence)
	if err == nil {
		return nil
	}
	if unknown, isUnknown := errors.AsType[*schema.UnknownFieldError](err); isUnknown {
		err = t.describeUnknownField(command, unknown)
	}
	return new(state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", err))
}

// describeUnknownField names the field as the first staged version does that has it. It compiles and retains no manifest.
func (t *Table) describeUnknownField(command *wire.Command, unknown *schema.UnknownFieldError) error {
	key := unknownFieldKey{strings.Clone(command.Module), strings.Clone(command.Handler), unknown.Error()}
	described := t.unknownFields[key]
	if described != nil {
		return described
	}
	t.store.Scan([]byte{state.ManifestPrefix}, []byte{state.ManifestPrefix + 1}, func(storeKey, encoded []byte) bool {
		manifest := &wire.Manifest{}
		if err := manifest.UnmarshalVT(encoded); err != nil {
			t.store.RecordFault(fmt.Errorf("decode the stored manifest of version %x: %w", storeKey[1:], err))
			return false
		}
		for _, handler := range manifest.Handlers {
			if manifest.Module == key.module && handler.Name == key.handler {
				described = unknown.Describe(handler)
			}
		}
		return described == nil
	})
	if described == nil {
		described = unknown
	}
	if len(t.unknownFields) == maxUnknownFieldCount {
		clear(t.unknownFields)
	}
	t.unknownFields[key] = described
	return described
}
