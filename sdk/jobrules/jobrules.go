// Package jobrules has the rules of a job's options and schedule. The runtime and package sdktest both apply them; modules do not import it.
package jobrules

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/nivara-health/quorate/sdk/limits"
)

// These describe the failure of a start whose job ID is used by another request. The format takes that ID.
const (
	CodeIDConflict   = "job_id_conflict"
	IDConflictFormat = "job ID %s was started with another request or other options, so this start has no effect"
)

var idPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.:-]*$`)

// ValidateID checks the ID of a started job. It is a segment of a URL's path.
func ValidateID(jobID string) error {
	if len(jobID) > limits.MaxJobIDBytes || !idPattern.MatchString(jobID) {
		return fmt.Errorf("job ID is invalid, expected 1 to %d letters, digits and _.:-, starting with a letter or digit", limits.MaxJobIDBytes)
	}
	return nil
}

// Start describes one call of sdk.Job.Start.
type Start struct {
	RequestBytes, BoundBytes                       int
	RowsPerSecond, StartUnixSeconds, IntervalNanos int64
	HasEntityID, HasIndex                          bool
}

// Validate takes the time of the handler that starts the job.
func (s Start) Validate(nowUnixNanos int64) error {
	switch {
	case s.RequestBytes > limits.MaxJobRequestBytes:
		return fmt.Errorf("request has %d bytes, limit is %d", s.RequestBytes, limits.MaxJobRequestBytes)
	case s.BoundBytes > limits.MaxJobBoundBytes:
		return fmt.Errorf("JobOptions.Keys has a bound of %d bytes, limit is %d", s.BoundBytes, limits.MaxJobBoundBytes)
	case s.HasEntityID && s.HasIndex:
		return errors.New("JobOptions.EntityID is set, but the job's source is an index")
	case s.RowsPerSecond < 0 || s.RowsPerSecond > limits.MaxJobRowsPerSecond:
		return fmt.Errorf("JobOptions.RowsPerSecond is %d, expected 0 to %d", s.RowsPerSecond, limits.MaxJobRowsPerSecond)
	case s.StartUnixSeconds < 0 || s.StartUnixSeconds > (nowUnixNanos+limits.MaxTimerDelayNanos)/int64(time.Second):
		return errors.New("JobOptions.StartTime is before 1970 or more than 100 years ahead")
	case s.IntervalNanos < 0 || s.IntervalNanos > limits.MaxTimerDelayNanos/10 || s.IntervalNanos%int64(time.Second) != 0:
		return fmt.Errorf("JobOptions.Interval is %v, expected whole seconds from 0 to 10 years", time.Duration(s.IntervalNanos))
	case s.IntervalNanos > 0 && s.StartUnixSeconds == 0:
		// The time of the command would give a resubmitted one other run IDs, and so other business keys.
		return errors.New("JobOptions.Interval is set, but StartTime is not")
	}
	return nil
}

// FormatRunID depends on no time at which anything ran, so a run that a restore repeats has the same ID.
func FormatRunID(jobID string, dueUnixNanos, intervalNanos int64) string {
	if intervalNanos == 0 {
		return jobID
	}
	return jobID + "@" + time.Unix(0, dueUnixNanos).UTC().Format(time.RFC3339)
}

// GetNextDueTime returns the first time of the schedule after beginUnixNanos, at which the run that was due at
// dueUnixNanos begins. That run thus stands for all that were missed. It returns 0 if the job does not recur.
func GetNextDueTime(dueUnixNanos, beginUnixNanos, intervalNanos int64) int64 {
	if intervalNanos == 0 {
		return 0
	}
	return dueUnixNanos + (max(beginUnixNanos-dueUnixNanos, 0)/intervalNanos+1)*intervalNanos
}

// MaxVisitWaitNanos is the longest time for which a run waits for a failing visit.
const MaxVisitWaitNanos = int64(time.Hour)

// GetVisitDeadline returns the time from which another failure makes a visit overdue, so that its run no longer waits for it.
// nextDueUnixNanos is that of the job's next run, or 0 if none follows.
func GetVisitDeadline(firstFailureUnixNanos, nextDueUnixNanos int64) int64 {
	return min(firstFailureUnixNanos+MaxVisitWaitNanos, cmp.Or(nextDueUnixNanos, math.MaxInt64))
}
