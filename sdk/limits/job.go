package limits

// The limits of one start of a job.
const (
	MaxJobIDBytes = 128
	// MaxJobRequestBytes is small because every visit has a copy of the request.
	MaxJobRequestBytes = 16 << 10
	// MaxJobBoundBytes bounds each end of a job's range of keys.
	MaxJobBoundBytes = 2 << 10

	DefaultJobRowsPerSecond = 1000
	MaxJobRowsPerSecond     = 1_000_000
)
