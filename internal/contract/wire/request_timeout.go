package wire

import "time"

// GetLongestRequestTimeout returns for how long after unixNanos a call that started by then can be in flight,
// by the settings that were logged. It is 0 if there are none, or if s is nil.
func (s *OutboxState) GetLongestRequestTimeout(unixNanos int64) time.Duration {
	elapsedNanos := max(unixNanos-s.GetSettingsChangedUnixNanos(), 0)
	return time.Duration(max(s.GetRequestTimeoutNanos(), s.GetLongestRequestTimeoutNanos()-elapsedNanos))
}
