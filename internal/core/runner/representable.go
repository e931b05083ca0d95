package runner

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// checkRepresentable refuses a result or a payload that JSON would change, while the handler's writes can
// still be discarded. It skips the intents of callees, which have been checked on their return.
func (w *Workspace) checkRepresentable(result []byte, intents []*wire.Intent) error {
	if !version.RepresentableResults.AppliesAt(w.runner.metadata.Version) {
		return nil
	}
	if err := schema.CheckRepresentable(w.handler.Result, result); err != nil {
		return NewRuleError("result: %v", err)
	}
	for _, intent := range intents {
		if !bytes.Equal(intent.CodeHash, w.getCalleeCodeHash()) {
			continue
		}
		fields := w.version.GetEffect(intent.Effect).Payload
		if err := schema.CheckRepresentable(fields, intent.Payload); err != nil {
			return NewRuleError("payload of effect %s: %v", intent.Effect, err)
		}
	}
	return nil
}
