package feed

// Limits of one request.
const (
	// MaxWaitMillis leaves time to confirm an empty page within a partition's request timeout.
	MaxWaitMillis      = 1000
	DefaultRecordCount = 1000
	MaxRecordCount     = 10_000
	MaxTableCount      = 64
)
