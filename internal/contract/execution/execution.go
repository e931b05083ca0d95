// Package execution is the contract between the state machine and the sandbox
// that runs handlers.
package execution

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/sdk/limits"
)

// Rejection codes of the runtime. They are committed results, like a handler's own.
const (
	RejectionPanic           = "handler_panic"
	RejectionFuelExhausted   = "fuel_exhausted"
	RejectionMemoryExhausted = "memory_exhausted"
	// RejectionHandlerError reports an error without a code, or a broken rule
	// or limit of the runtime.
	RejectionHandlerError = "handler_error"
)

// IsRuntimeRejection reports whether code is one of the runtime's, which a handler did not choose.
func IsRuntimeRejection(code string) bool {
	switch code {
	case RejectionPanic, RejectionFuelExhausted, RejectionMemoryExhausted, RejectionHandlerError:
		return true
	}
	return false
}

// MaxResultBytes bounds a handler's result.
const MaxResultBytes = limits.MaxResultBytes

// Invocation is the whole input of a handler, apart from what it reads from its Host.
type Invocation struct {
	// HandlerIndex is an index into the manifest's handlers.
	HandlerIndex int
	Request      []byte
	UnixNanos    int64
	Seed         [32]byte
	CommandID    [16]byte
	Caller       wire.Caller
	// FuelLimit, unless it is 0, lowers the module's limit for this run.
	FuelLimit uint64
	// ChecksPackageState rejects a run that changes the package state which the module lists.
	ChecksPackageState bool
	// LimitsInstructions enforces the module's instruction limit, if it has one.
	LimitsInstructions bool
	// LimitsCacheMisses counts them, and enforces the limit on them that the instruction limit implies.
	LimitsCacheMisses bool
	// IsCall is set if another invocation waits for this one. It changes no result.
	IsCall bool
	// ReferenceAccess reaches only a module that has reference tables.
	ReferenceAccess ReferenceAccess
	// ExpiryFloorUnixSeconds is 0 unless the module has a floor, and the version an expiry handler.
	ExpiryFloorUnixSeconds int64
	// ResultBuffer is empty. Outcome.Result may use its capacity.
	ResultBuffer []byte
}

// Outcome is a handler's result or, if Rejection is set, its rejection.
type Outcome struct {
	Result    []byte
	Rejection *wire.Rejection
	// ConsumedFuel is the same on every replica. It is also set beside an error of the Host.
	// It includes the cost of grown memory, which does not count toward the fuel limit.
	ConsumedFuel uint64
	// ExcessInstructionCount is what counts toward an instruction limit: the instructions of the module and
	// of its callees, beyond those that their input allows.
	ExcessInstructionCount uint64
	// CacheMissCount is that of a deterministic model, and includes callees.
	CacheMissCount uint64
	// HasReadTime is true if the handler has called time.Now, or ctx.Now of an SDK that reports it. It omits callees.
	HasReadTime bool
}

// Row is one result of Host.Scan.
type Row struct {
	Key   string
	Value []byte
}

// Host gives a handler its rows and its outbox. An entity is "type:id".
//
// Arguments alias guest memory and are valid only during the call. An error
// ends the invocation at once, without running any more guest code.
type Host interface {
	Get(entity, table, key []byte) (value []byte, found bool, err error)
	// Scan returns the first limit rows with keys in [start, end). An empty end is unbounded.
	Scan(entity, table, start, end []byte, limit int) ([]Row, error)
	Put(entity, table, key, value []byte) error
	Delete(entity, table, key []byte) error
	Emit(entity, effect, businessKey, payload []byte) error
}

// Program is a loaded module. It is safe for concurrent use.
type Program interface {
	// Invoke runs one handler from the module's initial memory image. The
	// Outcome depends only on invocation and on host's answers. An error is
	// either one that host returned, unwrapped, or a fault of this machine.
	Invoke(invocation *Invocation, host Host) (Outcome, error)
}

// Loader compiles modules and caches them by code hash. It is safe for concurrent use.
type Loader interface {
	// Preload begins loading in the background and returns at once.
	Preload(codeHash CodeHash, artifact *wire.Artifact)
	// IsLoaded reports whether Load would return without compiling.
	IsLoaded(codeHash CodeHash) bool
	// Load blocks until the program is ready. It calls readArtifact only on a cache miss.
	Load(codeHash CodeHash, readArtifact func() (*wire.Artifact, error)) (Program, error)
}
