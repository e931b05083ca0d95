package core

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// checkRepresentable refuses a result or a payload that JSON would change, while the handler's writes can
// still be discarded. It skips the intents of callees, which have been checked on their return.
func (w *workspace) checkRepresentable(result []byte, intents []*wire.Intent) error {
	if !version.RepresentableResults.AppliesAt(w.runner.metadata.Version) {
		return nil
	}
	if err := schema.CheckRepresentable(w.call.handler.Result, result); err != nil {
		return newRuleError("result: %v", err)
	}
	for _, intent := range intents {
		if !bytes.Equal(intent.CodeHash, w.getCalleeCodeHash()) {
			continue
		}
		fields := w.call.version.GetEffect(intent.Effect).Payload
		if err := schema.CheckRepresentable(fields, intent.Payload); err != nil {
			return newRuleError("payload of effect %s: %v", intent.Effect, err)
		}
	}
	return nil
}
