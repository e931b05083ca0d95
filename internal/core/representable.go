package core

import (
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/version"
)

// checkRepresentable refuses a result or a payload that JSON would change, while the handler's writes can
// still be discarded.
func (w *workspace) checkRepresentable(result []byte) error {
	if w.runner.metadata.Version < version.Second {
		return nil
	}
	if err := schema.CheckRepresentable(w.call.handler.Result, result); err != nil {
		return newRuleError("result: %v", err)
	}
	for _, intent := range w.intents {
		fields := w.call.version.GetEffect(intent.Effect).Payload
		if err := schema.CheckRepresentable(fields, intent.Payload); err != nil {
			return newRuleError("payload of effect %s: %v", intent.Effect, err)
		}
	}
	return nil
}
