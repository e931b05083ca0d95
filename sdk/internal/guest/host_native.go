//go:build !wasip1

package guest

// Host mirrors the sandbox's imports, with encoded values instead of structs. Arguments are valid only during a call.
type Host interface {
	// Get returns -1 if the row is absent, else the value's length. It copies
	// the value to buffer if it fits, and otherwise keeps it for ReadPending.
	Get(entity, table, key string, buffer []byte) int
	// Scan answers like Get, with rows in the format of CutRow.
	Scan(entity, table, start, end string, limit int, buffer []byte) int
	// ScanIndex answers like Scan, with the rows of Call.ScanIndex.
	ScanIndex(name, start, end, cursor string, limit int, buffer []byte) int
	ReadPending(destination []byte)
	Put(entity, table, key, value string)
	Delete(entity, table, key string)
	Emit(entity, effect, businessKey, payload string)
	Send(target, request string)
	SetTimer(entity, key, target, request string, delayNanos int64)
	CancelTimer(entity, key string) bool
	// Call returns a result that stays valid.
	Call(importName, request string) ([]byte, *Rejection)
	// GetCaller answers like Get, in the format of ReadCaller.
	GetCaller(buffer []byte) int
	Log(message string)
}

// nativeArenaBytes is small so that tests also reach the paths for answers that do not fit.
const nativeArenaBytes = 512

// NewCall returns the state of one invocation against host.
func NewCall(host Host, input *Input) *Call {
	return &Call{Host: host, Input: input, ReferenceAccess: ReferenceAccessFull, free: make([]byte, nativeArenaBytes)}
}

// Register does nothing in a native build: sdktest receives its module as an argument.
func Register(func() (*Program, error)) {}
