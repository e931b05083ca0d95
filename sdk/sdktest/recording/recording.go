// Package recording is the format in which sdktest hands the invocations of a
// module's tests to "quorate module build", which repeats them in the sandbox. Modules do not use it.
package recording

// DirectoryVariable names the environment variable with the directory in which
// each test process writes one file, a JSON Invocation on each line.
const DirectoryVariable = "QUORATE_SDKTEST_RECORDING"

// ManifestHashVariable names the environment variable with the hexadecimal ManifestHash of the module that is built.
const ManifestHashVariable = "QUORATE_SDKTEST_MANIFEST_HASH"

// Invocation is one run of a handler.
type Invocation struct {
	TestName string
	// ManifestHash, a SHA-256, tells the module that is built from others that a test declares.
	ManifestHash []byte
	HandlerName  string

	Request, Seed, CommandID, Caller []byte
	UnixNanos                        int64
	Calls                            []Call
	ExpiryFloorUnixSeconds           int64

	Result                          []byte
	RejectionCode, RejectionMessage string
}

// Call is one use of the host by a handler.
type Call struct {
	// Operation is the name of a method of the host.
	Operation string
	Arguments [][]byte
	// Answer is a row that Get has found, or the keys and rows of Scan in turn. For ScanIndex, the first key is the next cursor.
	// For CancelTimer, it has one element if the timer was pending.
	// For Call, it is the result, or the code and the message of a rejection.
	Answer [][]byte
}
