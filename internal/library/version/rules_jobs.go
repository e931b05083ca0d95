package version

// These rules keep deferred work from being dropped, and from running without a right.
const (
	// OverdueVisitsStay lets a run end without a visit that keeps failing, and retries that visit until it commits or is discarded.
	// It replaces OverdueVisitsFail.
	OverdueVisitsStay Rule = Sixth
	// PausedJobsAreCounted keeps JobOwnerState.paused_job_count.
	PausedJobsAreCounted Rule = Sixth
	// CallerHolds keeps the deferred work of a revoked token from running until an operator releases it.
	CallerHolds Rule = Sixth
)
