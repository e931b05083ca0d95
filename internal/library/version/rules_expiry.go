package version

// The rules of protocol 5 for expiry and for changes of a module's version.
const (
	// CheckedExpiry deletes a dependent only under its mark, keeps the rows of unfinished payments and the effect keys without
	// a date, and runs no version that ignores the expiry of one of its tables.
	CheckedExpiry Rule = Fifth
	// CompletionFallback delivers the completion of a job's run to the starting version if the active one has no handler for it.
	CompletionFallback Rule = Fifth
)

// AtomicExpiry deletes an owner with all its dependents in one transaction, or nothing. An intent lists the dependents
// that its run has accessed, and no record of protocol 4 deletes a row.
const AtomicExpiry Rule = Sixth
