package release

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/state"
)

// Commit is an observed leaf of a committed entry.
type Commit struct {
	state.ObservedLeaf
	Partition group.ID
	Module    string
	// Duration is the time from the start of the entry's execution on the leader to its commit.
	Duration time.Duration
}
