package wire

import "fmt"

// traceFlagSampled is the bit of TraceContext.Flags which says that the client records the trace.
const traceFlagSampled = 1

// IsSampled reports whether spans of the trace should be recorded. t may be nil.
func (t *TraceContext) IsSampled() bool { return t.GetFlags()&traceFlagSampled != 0 }

// FormatTraceparent returns the value of the W3C header, or "" if t is nil.
func (t *TraceContext) FormatTraceparent() string {
	if t == nil {
		return ""
	}
	return fmt.Sprintf("00-%016x%016x-%016x-%02x", t.TraceIdHigh, t.TraceIdLow, t.SpanId, uint8(t.Flags))
}
