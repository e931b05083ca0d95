package schema

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

// CheckProtocolFeatures refuses a manifest with a handler that protocolVersion would never run.
func CheckProtocolFeatures(manifest *wire.Manifest, readsCaller bool, protocolVersion uint32) error {
	if len(manifest.Imports) > 0 && !version.ModuleImports.AppliesAt(protocolVersion) {
		return fmt.Errorf("module %s calls other modules, which needs protocol version %d; "+
			"run 'quorate cluster finalize-upgrade' first", manifest.Module, version.Second)
	}
	hasRoles := slices.ContainsFunc(manifest.Handlers, func(handler *wire.Handler) bool { return len(handler.RequiredRoles) > 0 })
	if (readsCaller || hasRoles) && !version.Callers.AppliesAt(protocolVersion) {
		return fmt.Errorf("module %s uses GetCaller or RequireRole, which need protocol version %d; "+
			"run 'quorate cluster finalize-upgrade' first", manifest.Module, version.Fourth)
	}
	if len(manifest.Indexes) > 0 && !version.SecondaryIndexes.AppliesAt(protocolVersion) {
		return fmt.Errorf("module %s has an index, which needs protocol version %d; "+
			"run 'quorate cluster finalize-upgrade' first", manifest.Module, version.Fourth)
	}
	if len(manifest.Jobs) > 0 && !version.Jobs.AppliesAt(protocolVersion) {
		return fmt.Errorf("module %s has jobs, which need protocol version %d; run 'quorate cluster finalize-upgrade' first", manifest.Module, version.Fourth)
	}
	for _, effect := range manifest.Effects {
		if effect.LookupAfterNanos > 0 && !version.TrackedPayments.AppliesAt(protocolVersion) {
			return fmt.Errorf("effect %s uses OnUpdate, which needs protocol version %d; run 'quorate cluster finalize-upgrade' first", effect.Name, version.Fourth)
		}
	}
	for _, handler := range manifest.Handlers {
		if handler.RejectedTarget != "" && !version.RejectionHandlers.AppliesAt(protocolVersion) {
			return fmt.Errorf("handler %s uses OnRejection, which needs protocol version %d; "+
				"run 'quorate cluster finalize-upgrade' first", handler.Name, version.Second)
		}
	}
	return nil
}
