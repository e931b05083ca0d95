package execution

// CallHost is a Host whose handlers can also call the handlers of other modules.
type CallHost interface {
	Host
	// Call runs the import "module/handler" with at most fuelLimit, which is not 0. The Outcome's ConsumedFuel
	// is also set beside an error. A rejection has discarded the callee's changes, and the caller continues.
	Call(importName, request []byte, fuelLimit uint64) (Outcome, error)
}
