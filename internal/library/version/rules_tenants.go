package version

// These rules keep one caller from stopping the others, and secrets out of the log.
const (
	// JobWaitLists keeps the runs that exceed a limit in lists, from which the end or the pause of a run takes the next, instead of polling for each.
	JobWaitLists Rule = Fifth
	// OverdueVisitsFail ends the retries of a visit that delays the next run of its job.
	OverdueVisitsFail Rule = Fifth
	// PacedVisits charges a job's rate again for a visit that has waited, and staggers the first visits of its partitions.
	PacedVisits Rule = Fifth
	// RetriesForgetTheirAttempt queues a failed send without the versions of its attempt, so a deployment shortens only one backoff.
	RetriesForgetTheirAttempt Rule = Fifth
	// CallerRunDebts charges an aborted run to its caller, and to all callers of its handler only if several have such a debt.
	CallerRunDebts Rule = Fifth
	// LostPaymentsHaveACaller runs a lost-payment handler as a caller without roles, so each RequireRole applies to the work that it causes.
	LostPaymentsHaveACaller Rule = Fifth
	// EmptyCallersHaveNoRole applies each RequireRole to the calls and sends of work that an earlier protocol has logged without a caller.
	EmptyCallersHaveNoRole Rule = Fifth
	// ArchivedRevocations means that every node records its revocations and rotations of tokens in the archive.
	ArchivedRevocations Rule = Fifth
)
