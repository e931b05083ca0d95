package execution

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// RejectionForbidden is the code with which a callee refuses the caller that it has inherited.
const RejectionForbidden = "forbidden"

// callerImport is the encoded import of the host function quorate.get_caller: two names, and the kind of a function.
const callerImport = "\x07quorate\x0aget_caller\x00"

// ReadsCaller reports whether the module reads its caller or requires a role. Releases without version.Callers cannot load it.
func ReadsCaller(artifact *wire.Artifact) bool {
	return bytes.Contains(artifact.Wasm, []byte(callerImport))
}
