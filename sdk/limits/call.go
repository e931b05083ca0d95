package limits

// Calls between modules. A handler and all its callees share the other limits of one run.
const (
	// MaxCallDepth bounds the calls in progress at once.
	MaxCallDepth = 8
	// MaxCalleeModuleCount bounds the other modules that one run calls, directly or not.
	MaxCalleeModuleCount = 15
)
