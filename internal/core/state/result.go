package state

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// Result is what became of one item, attempt or query. With CODE_OK, exactly
// one of Record, PendingAttempt and Conflict is set, except for items without an answer.
type Result struct {
	Code    wire.Code
	Message string
	// Record is the answer. Its receipt is complete once Apply has returned.
	Record *corepb.DedupRecord
	// MissingIndexScan is set beside the Record, which is then empty, of a query that lacks a page.
	MissingIndexScan *wire.MissingIndexScan
	// HasReadTime is that of the Outcome of a query.
	HasReadTime bool
	// OtherEntities is Response.other_entities, beside the Record of a query.
	OtherEntities []string
	// RequestID is the ID of the command or operation that Record answers. A query has none.
	RequestID [CommandIDBytes]byte
	Replayed  bool
	// IsResultOmitted marks a replay whose Record lacks its Result, which has the xxHash OmittedResultHash. It must not be returned.
	IsResultOmitted   bool
	OmittedResultHash uint64
	// PendingAttempt is the number under which a later Completion reports the result.
	PendingAttempt uint64
	// Conflict means that nothing was executed and that another try may succeed.
	Conflict bool
	// IsUndecided marks a refusal whose cause is another request's attempt, which may yet end without a record.
	// The leader treats it as a Conflict. Code stays, since it is part of the output digest.
	IsUndecided bool
	// IsFenced marks an id_conflict, below version.FencedIDs, with a request that a fence has ended without a receipt.
	// The leader answers too_old. Code stays here too.
	IsFenced bool
	// LockedEntity is the cause of a Conflict, if it is on this partition.
	LockedEntity string
	// IsLockBusy and IsLockStalled are those of the Outcome of a Conflict.
	IsLockBusy, IsLockStalled bool
	// IsAtCapacity marks a refusal that fewer requests to this partition would have avoided.
	IsAtCapacity bool
	// IsPeerAtCapacity is the same for another partition of the route.
	IsPeerAtCapacity bool
	// FullRoute identifies the route of a refusal whose only cause is that route's limit of attempts.
	FullRoute string
	// SendFailure is why the run of a sent command has not committed.
	SendFailure *wire.Rejection
}

// Completion ends an attempt whose home is this partition.
type Completion struct {
	Attempt uint64
	Result  Result
	// QueryAttempt is the attempt, for reading, if it is that of a query and has discovered reads.
	QueryAttempt *corepb.Attempt
}

// Applied describes one entry. It is valid until the next Apply.
type Applied struct {
	// Results has one element for each item.
	Results     []Result
	Completions []Completion
	// ChangedChannels are the peers whose channel has changed.
	ChangedChannels []group.ID
	OutboxesChanged bool
	ObservedLeaves  []ObservedLeaf
	Load            EntryLoad
}

// NewRefusal returns the Result of an item that was not executed.
func NewRefusal(code wire.Code, format string, arguments ...any) Result {
	return Result{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
