package version

// The rules of protocol 5 that bound the work of one entry.
const (
	// BoundedUnlocks leaves the callbacks that have waited for a lock to later entries, once the budget is spent.
	BoundedUnlocks Rule = Fifth
	// IndexWriteBudgets limits the index entries that one run removes, and charges all changed ones to the entry's budget.
	IndexWriteBudgets Rule = Fifth
)

// CallbacksAlwaysRun ends DeclaredUpdates: an update only names the rows to prefetch, so it cannot differ from its callback.
const CallbacksAlwaysRun Rule = Fifth

// CacheMissLimits ends a run after a number of modelled cache misses that does not grow with its input.
const CacheMissLimits Rule = Fifth

// OrderedReferenceWriters means that no replica has run a command ahead of a reference writer, so that an entry has one result.
const OrderedReferenceWriters Rule = Fifth
