package executor

import (
	"fmt"
	"net/http"
)

const archiveLeaseError = "no call is made without the archive lease: no node has read the archive recently"

// CallError describes a call that gave no definite answer. Text never quotes the
// gateway's response, which may contain patient data, nor a credential.
type CallError struct {
	UnixNanos int64
	Text      string
}

// GetLastError returns the newest failed call of this executor to gateway, or the zero value.
func (e *Executor) GetLastError(gateway string) CallError {
	if w := e.windows[gateway]; w != nil {
		if !e.hasArchiveLease() {
			return CallError{UnixNanos: e.loop.GetUnixNanos(), Text: archiveLeaseError}
		}
		return w.lastError
	}
	return CallError{}
}

// describeFailure returns the Text of a CallError.
func describeFailure(reply *Reply, isLookup bool) string {
	kind := "send"
	if isLookup {
		kind = "look-up"
	}
	switch {
	case reply.Status == 0:
		return fmt.Sprintf("%s: no response: %v", kind, reply.Err)
	case reply.IsUnattributed && reply.Status < http.StatusInternalServerError:
		return fmt.Sprintf("%s: status %d in a response that lacks the call's idempotency key, and may belong to another call", kind, reply.Status)
	case reply.Status/100 == 2 || reply.Status == http.StatusPaymentRequired:
		return fmt.Sprintf("%s: status %d with a body that does not settle the intent", kind, reply.Status)
	default:
		return fmt.Sprintf("%s: status %d", kind, reply.Status)
	}
}
