package audit

import (
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// HashCommand identifies a command's request. payload is in canonical binary form.
func (d *Digester) HashCommand(module, handler string, payload []byte) Hash {
	return d.AddString(module).AddString(handler).AddBytes(payload).Sum()
}

// DigestRequest returns the value of Leaf.RequestDigest.
func (d *Digester) DigestRequest(leaf *Leaf, requestHash *Hash) Hash {
	return d.AddBytes(leaf.Salt[:]).AddBytes(requestHash[:]).Sum()
}

// DigestResult returns the value of Leaf.ResultDigest. rejection may be nil.
func (d *Digester) DigestResult(leaf *Leaf, result []byte, rejection *wire.Rejection) Hash {
	return d.AddBytes(leaf.Salt[:]).AddBytes(result).AddString(rejection.GetCode()).AddString(rejection.GetMessage()).Sum()
}

// ConfirmRequest returns the handler that, according to the leaf, received
// requestJSON. Key order and white space make no difference.
func (v *VerifiedLeaf) ConfirmRequest(requestJSON []byte) (*wire.Handler, error) {
	if v.Manifest == nil {
		return nil, errors.New("the leaf records no command")
	}
	if _, err := schema.Compile(v.Manifest); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	var digester Digester
	for _, handler := range v.Manifest.Handlers {
		payload, err := schema.EncodeJSON(handler.Request, requestJSON)
		if err != nil {
			continue
		}
		if requestHash := digester.HashCommand(v.Manifest.Module, handler.Name, payload); digester.DigestRequest(v.Leaf, &requestHash) == v.RequestDigest {
			return handler, nil
		}
	}
	return nil, errors.New("the request is not the one in the leaf")
}

// ConfirmResult checks that handler, which ConfirmRequest has returned, answered
// with rejection or, if that is nil, with resultJSON.
func (v *VerifiedLeaf) ConfirmResult(handler *wire.Handler, resultJSON []byte, rejection *wire.Rejection) error {
	var result []byte
	if rejection == nil {
		var err error
		if result, err = schema.EncodeJSON(handler.Result, resultJSON); err != nil {
			return fmt.Errorf("the result is not one of %s: %w", handler.Name, err)
		}
	} else if rejection.Code == "" {
		return errors.New("the rejection has no code") // Its digest would equal that of an empty result.
	}
	if new(Digester).DigestResult(v.Leaf, result, rejection) != v.ResultDigest {
		return errors.New("the result is not the one in the leaf")
	}
	return nil
}
