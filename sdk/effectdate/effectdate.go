// Package effectdate reads the date of a business key. The runtime and sdktest share it.
package effectdate

import "time"

// ParseEnd returns the last second of the UTC date, YYYY-MM-DD, with which businessKey ends, and whether there is one.
func ParseEnd(businessKey string) (unixSeconds int64, isDated bool) {
	start := len(businessKey) - len(time.DateOnly)
	if start < 0 || businessKey[start+len("2006")] != '-' {
		return 0, false
	}
	date, err := time.Parse(time.DateOnly, businessKey[start:])
	if err != nil {
		return 0, false
	}
	return date.AddDate(0, 0, 1).Unix() - 1, true
}
