package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// ErrAmbiguousResult means that a result has the bytes that the leaf binds, but that another handler gives them another meaning.
var ErrAmbiguousResult = errors.New("several handlers have a result with this binary form; the request identifies the handler")

// ConfirmOutcome checks that the leaf's command was answered with rejection or, if that is nil,
// with resultJSON. Without requestJSON it considers every handler that can have run.
func (v *VerifiedLeaf) ConfirmOutcome(requestJSON, resultJSON []byte, rejection *wire.Rejection) error {
	if requestJSON != nil {
		handler, err := v.ConfirmRequest(requestJSON)
		if err != nil {
			return err
		}
		return v.ConfirmResult(handler, resultJSON, rejection)
	}
	if _, err := schema.Compile(v.Manifest); err != nil {
		return fmt.Errorf("the leaf records no command: %w", err)
	}
	handlers := slices.DeleteFunc(slices.Clone(v.Manifest.Handlers), func(handler *wire.Handler) bool {
		return handler.Kind == wire.HandlerKind_HANDLER_KIND_QUERY
	})
	index := slices.IndexFunc(handlers, func(handler *wire.Handler) bool { return v.ConfirmResult(handler, resultJSON, rejection) == nil })
	switch {
	case index < 0:
		return errors.New("the result or rejection is not the one in the leaf")
	case rejection == nil && isResultAmbiguous(handlers, handlers[index], resultJSON):
		return ErrAmbiguousResult
	}
	return nil
}

// isResultAmbiguous reports whether one of handlers encodes other JSON to the bytes to which matched encodes resultJSON.
func isResultAmbiguous(handlers []*wire.Handler, matched *wire.Handler, resultJSON []byte) bool {
	encoded, _ := schema.EncodeJSON(matched.Result, resultJSON) // ConfirmResult has accepted it.
	expectedJSON, _ := schema.DecodeToJSON(matched.Result, encoded)
	return slices.ContainsFunc(handlers, func(other *wire.Handler) bool {
		otherJSON, err := schema.DecodeToJSON(other.Result, encoded)
		if err != nil || bytes.Equal(otherJSON, expectedJSON) {
			return false
		}
		reencoded, err := schema.EncodeJSON(other.Result, otherJSON)
		return err == nil && bytes.Equal(reencoded, encoded)
	})
}
