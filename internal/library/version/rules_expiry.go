package version

// The rules of protocol 5 for expiry and for changes of a module's version.
const (
	// CheckedExpiry deletes a dependent only under its mark, keeps the rows of unfinished payments and the effect keys without
	// a date, and runs no version that ignores the expiry of one of its tables.
	CheckedExpiry Rule = Fifth
	// CompletionFallback delivers the completion of a job's run to the starting version if the active one has no handler for it.
	CompletionFallback Rule = Fifth
)
