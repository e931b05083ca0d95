package version

// The rules of protocol 5 about payment matching.
const (
	// StoredListings stores the period and the pages of a gateway's listing until the hold ends.
	StoredListings Rule = Fifth
	// ReleaseLimitsReconciliation lets a gateway that is added after an unaided release start without a hold.
	ReleaseLimitsReconciliation Rule = Fifth
	// RetainedFinishedKeys keeps the finished keys for the period of an ordinary hold, whatever the dedup retention.
	RetainedFinishedKeys Rule = Fifth
)
