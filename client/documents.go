package client

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
)

// The types in this file are also the JSON documents of the HTTP API.

// CommandID is a UUIDv7. It identifies a command across retries.
type CommandID [16]byte

// ParseCommandID parses the 36-character form of a UUIDv7.
func ParseCommandID(text string) (CommandID, error) {
	id, err := uuid.Parse(text)
	if err != nil || len(text) != 36 || !protocol.IsUUIDv7(id[:]) {
		return CommandID{}, errors.New("expected a UUIDv7 of the form xxxxxxxx-xxxx-7xxx-yxxx-xxxxxxxxxxxx, where y is 8, 9, a or b")
	}
	return CommandID(id), nil
}

// String returns the 36-character form.
func (id CommandID) String() string { return uuid.UUID(id).String() }

// IsZero reports whether id is unset.
func (id CommandID) IsZero() bool { return id == CommandID{} }

// MarshalText implements encoding.TextMarshaler.
func (id CommandID) MarshalText() ([]byte, error) { return uuid.UUID(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *CommandID) UnmarshalText(text []byte) error { return (*uuid.UUID)(id).UnmarshalText(text) }

// Hash is a SHA-256 hash, written in hexadecimal.
type Hash [32]byte

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("hash has %d characters, expected %d", len(text), 2*len(h))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Receipt proves that a command is committed. Every retry returns an equal one.
type Receipt struct {
	CommandID CommandID `json:"command_id"`
	Partition int       `json:"partition"`
	Epoch     uint64    `json:"epoch,string"`
	LogIndex  uint64    `json:"log_index"`
	LeafIndex uint64    `json:"leaf_index"`
	TreeSize  uint64    `json:"tree_size"`
	AuditRoot Hash      `json:"audit_root"`
	CodeHash  Hash      `json:"code_hash"`
	// IsHomeUnverified is set only by FindReceipt, if the archive has lost the entry that names the command's home.
	// The receipt may then be that of another entity's command with the same ID. Its proof can confirm the request.
	IsHomeUnverified bool `json:"is_home_unverified,omitzero"`
}

// Rejection is a handler's refusal. A rejected command is committed and changes no rows.
type Rejection struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Root is the root of an audit tree at one size.
type Root struct {
	TreeSize  uint64 `json:"tree_size"`
	AuditRoot Hash   `json:"audit_root"`
}

// Status is one node's view of the cluster.
type Status struct {
	// Node is the node that answered, such as "n1".
	Node       string            `json:"node"`
	Ready      bool              `json:"ready"`
	Nodes      []NodeStatus      `json:"nodes"`
	Control    GroupStatus       `json:"control"`
	Partitions []PartitionStatus `json:"partitions"`
	// Gateways are the names in the config of the node that answered.
	Gateways []string `json:"gateways,omitempty"`
	// ModuleGateways are those that deployed versions name, as far as that node knows. Other nodes may have them in their configs.
	ModuleGateways []string `json:"module_gateways,omitempty"`
	// Activations is nil if it is unknown: the control group's leader did not answer, or the status is local.
	Activations []Activation `json:"activations"`
	// AwaitedPartitions are those whose entries effects have awaited in the archive for more than 5 s, in ascending order.
	AwaitedPartitions []int `json:"awaited_partitions,omitempty"`
	// ArchiveLocations is how the node that answered sees them, in the order of its config. It is empty if the archive has only one.
	ArchiveLocations []ArchiveLocation `json:"archive_locations,omitempty"`
	// Zones is in ascending order. It is empty if the cluster has fewer than two, or the status is local.
	Zones []ZoneStatus `json:"zones,omitempty"`
}

// ZoneStatus says what the loss of a zone would do now.
type ZoneStatus struct {
	Name string `json:"name"`
	// SurvivesLoss is true if FailingGroups, UnknownGroups and UntrustedClocks are empty, and Archive is ArchiveSurvives.
	SurvivesLoss bool `json:"survives_loss"`
	// FailingGroups have no leader, or would lack a current majority whose nodes reach each other. Each is a partition's number, or "control".
	FailingGroups []string `json:"failing_groups"`
	// UnknownGroups have a leader that has not answered.
	UnknownGroups []string `json:"unknown_groups,omitempty"`
	// UntrustedClocks are nodes outside the zone whose clocks may then outvote the correct ones.
	UntrustedClocks []string        `json:"untrusted_clocks,omitempty"`
	Archive         ArchiveSurvival `json:"archive"`
}

// ArchiveSurvival says whether the archive would keep a majority of intact locations after the loss of a zone.
type ArchiveSurvival string

// ArchiveSurvivalUnknown means that it depends on a location without a zone in the config of the node that answered.
const (
	ArchiveSurvives        ArchiveSurvival = "survives"
	ArchiveStops           ArchiveSurvival = "stops"
	ArchiveSurvivalUnknown ArchiveSurvival = "unknown"
)

// NonVoter is the replica that has no vote while a group lacks a zone.
type NonVoter struct {
	Node string `json:"node"`
	// Current is true if it is running and up to date, as the leader sees it.
	Current bool `json:"current"`
}

// ArchiveLocation is one of the locations that hold the archive.
type ArchiveLocation struct {
	// URL is empty if the node's config lacks the location.
	URL string `json:"url"`
	// State is current, behind, unreachable, joining, refused or unconfigured. Detail says why it is not current.
	State  string `json:"state"`
	Detail string `json:"detail,omitempty"`
}

// Activation is a deployment or rollback that has not completed.
type Activation struct {
	Module   string `json:"module"`
	CodeHash Hash   `json:"code_hash"`
	// WaitingPartitions have refused their last step or not answered. Reason is that of the first.
	WaitingPartitions []int  `json:"waiting_partitions"`
	Reason            string `json:"reason,omitempty"`
}

// Liveness says whether a node's heartbeats reach the node that answered, directly or through others.
type Liveness string

// The values of Liveness.
const (
	LivenessUp      Liveness = "up"
	LivenessDown    Liveness = "down"
	LivenessUnknown Liveness = "unknown"
)

// NodeStatus is a node's address and liveness.
type NodeStatus struct {
	ID       string   `json:"id"`
	URL      string   `json:"url"`
	Liveness Liveness `json:"liveness"`
}

// GroupStatus lists the nodes of a Raft group.
type GroupStatus struct {
	// Leader is empty if none is known.
	Leader string `json:"leader"`
	// Replicas are the voters. NonVoter is nil if every replica is one.
	Replicas []string  `json:"replicas"`
	NonVoter *NonVoter `json:"non_voter,omitempty"`
}

// PartitionStatus describes one partition.
type PartitionStatus struct {
	ID int `json:"id"`
	// Leader is empty if none is known.
	Leader string `json:"leader"`
	// Replicas are the voters. NonVoter is nil if every replica is one.
	Replicas []string  `json:"replicas"`
	NonVoter *NonVoter `json:"non_voter,omitempty"`
	// Serving is true if the replica that answered leads and admits commands.
	Serving bool `json:"serving"`
	// UnavailableReason says what a leader waits for before it admits commands, such as the archive after a cold start.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	// Error is set if no replica answered. The remaining fields are then unknown: zero here, and absent from JSON.
	Error string `json:"error,omitempty"`
	// HaltReason is set if the partition has stopped serving.
	HaltReason          string    `json:"halt_reason,omitempty"`
	Epoch               uint64    `json:"epoch,string"`
	AppliedIndex        uint64    `json:"applied_index"`
	ArchivedIndex       uint64    `json:"archived_index"`
	ArchivedEpoch       uint64    `json:"archived_epoch,string,omitzero"`
	TreeSize            uint64    `json:"tree_size"`
	AuditRoot           Hash      `json:"audit_root,omitzero"`
	LogTime             time.Time `json:"log_time,omitzero"`
	DedupFloor          time.Time `json:"dedup_floor,omitzero"`
	Fence               time.Time `json:"fence,omitzero"`
	DedupRecordCount    uint64    `json:"dedup_record_count"`
	LockCount           uint64    `json:"lock_count"`
	LockedEntityTypes   []string  `json:"locked_entity_types,omitempty"`
	PendingAttemptCount uint64    `json:"pending_attempt_count"`
	// LastArchivableIndex is the last entry with an output. The archive is complete once ArchivedIndex has reached it.
	LastArchivableIndex uint64 `json:"last_archivable_index"`
	// CurrentReplicas are running and up to date, as the leader sees them.
	CurrentReplicas []string `json:"current_replicas"`
	// ActiveCodeHashes is indexed by module name.
	ActiveCodeHashes map[string]Hash `json:"active_code_hashes"`
	Outboxes         []Outbox        `json:"outboxes"`
	Sends            SendQueue       `json:"sends"`
	// Expiries lists the modules that have an expiry floor.
	Expiries []Expiry `json:"expiries,omitempty"`
	Indexes  []Index  `json:"indexes,omitempty"`
	// BlockedJobRunCount counts the unpaused runs of jobs that the active version of their module cannot continue, or whose caller is held.
	BlockedJobRunCount uint32 `json:"blocked_job_run_count,omitempty"`
	// OverdueVisitCount counts the failing visits of jobs for which their runs no longer wait.
	OverdueVisitCount uint64 `json:"overdue_visit_count,omitempty"`
	// PausedJobCount is set only on the partition that stores the jobs.
	PausedJobCount uint64 `json:"paused_job_count,omitempty"`
	// Hot is set while the partition is near its limit.
	Hot *HotPartition `json:"hot,omitempty"`
	// FrontierLagSeconds is how long the leader's oldest entry that a restore could lose has been committed.
	FrontierLagSeconds float64 `json:"frontier_lag_seconds,omitempty"`
}

// Outbox counts one partition's intents for one gateway.
type Outbox struct {
	Gateway              string `json:"gateway"`
	LastSequence         uint64 `json:"last_sequence"`
	PendingCount         uint64 `json:"pending_count"`
	NeedsReviewCount     uint64 `json:"needs_review_count"`
	CallbackPendingCount uint64 `json:"callback_pending_count"`
	CallbackFailedCount  uint64 `json:"callback_failed_count"`
	AppliedCount         uint64 `json:"applied_count"`
	DeclinedCount        uint64 `json:"declined_count"`
	Paused               bool   `json:"paused"`
	// Of the payments that finish later, AcceptedCount are accepted now, ReturnableCount are applied and not final, and
	// UnconfirmedCount have look-ups that confirm nothing. ReturnedCount never falls, and AppliedCount includes those that were applied first.
	AcceptedCount    uint64 `json:"accepted_count,omitempty"`
	ReturnableCount  uint64 `json:"returnable_count,omitempty"`
	UnconfirmedCount uint64 `json:"unconfirmed_count,omitempty"`
	ReturnedCount    uint64 `json:"returned_count,omitempty"`
	// ReturnedAfterAppliedCount counts those that are in both, since protocol 5.
	ReturnedAfterAppliedCount uint64 `json:"returned_after_applied_count,omitempty"`
	// ReconcileSince is set while commands that were lost after this time may have paid.
	ReconcileSince time.Time `json:"reconcile_since,omitzero"`
	// Hold is set while no call is made because payments have not been matched.
	Hold *PaymentHold `json:"hold,omitempty"`
	// Partition 0 counts the cluster's lost payments and lost decisions that are not acknowledged, and the open ones among both.
	LostPaymentCount     uint64 `json:"lost_payment_count,omitempty"`
	LostDecisionCount    uint64 `json:"lost_decision_count,omitempty"`
	OpenLostPaymentCount uint64 `json:"open_lost_payment_count,omitempty"`
	// LastError describes the current leader's newest call that gave no definite answer.
	LastError   string    `json:"last_error,omitempty"`
	LastErrorAt time.Time `json:"last_error_at,omitzero"`
}

// Module is a deployed module.
type Module struct {
	Name string `json:"name"`
	// ActiveCodeHash is zero during the first deployment.
	ActiveCodeHash Hash `json:"active_code_hash,omitzero"`
	// Versions are ordered oldest first.
	Versions []ModuleVersion `json:"versions"`
}

// ModuleVersion is one accepted version of a module.
type ModuleVersion struct {
	CodeHash   Hash      `json:"code_hash"`
	DeployedAt time.Time `json:"deployed_at"`
	Commands   []string  `json:"commands"`
	Queries    []string  `json:"queries"`
	// Gateways are those of its effects.
	Gateways []string `json:"gateways,omitempty"`
}

// Intent is one row of a partition's outbox, without its payload.
type Intent struct {
	Partition int    `json:"partition"`
	Gateway   string `json:"gateway"`
	Sequence  uint64 `json:"sequence"`
	// Key is the idempotency key that the gateway receives.
	Key       string    `json:"key"`
	Effect    string    `json:"effect"`
	Entity    string    `json:"entity"`
	CodeHash  Hash      `json:"code_hash"`
	CreatedAt time.Time `json:"created_at"`
	LeafIndex uint64    `json:"leaf_index"`
	// State is pending, needs_review, callback_pending or callback_failed.
	State string `json:"state"`
	// Outcome is what the callback receives, in the two callback states.
	Outcome       string `json:"outcome,omitempty"`
	Detail        string `json:"detail,omitempty"`
	CallbackError string `json:"callback_error,omitempty"`
	// Reasons are the codes of what Detail says about an intent that needs review, such as "key_expired".
	Reasons []string `json:"reasons,omitempty"`
	// Revision is set unless the intent is pending. Pass it in the EffectOperation that is based on this row.
	Revision string `json:"revision,omitempty"`
	// Resent is true if an operator has made the intent pending again, so that it had another Sequence before.
	Resent bool `json:"resent,omitempty"`
	// ResendNote is the operator's note for the last resend.
	ResendNote string `json:"resend_note,omitempty"`
	// IsTracked is true for a [Payment] that finishes later. PreviousOutcome is then the last status that its module has received.
	IsTracked       bool   `json:"is_tracked,omitempty"`
	PreviousOutcome string `json:"previous_outcome,omitempty"`
}

// EffectAction is an operator's action on an outbox or on one of its intents.
type EffectAction string

// The first three actions address an outbox; the others address one intent that is not pending.
const (
	EffectPause             EffectAction = "pause"
	EffectResume            EffectAction = "resume"
	EffectEndReconciliation EffectAction = "end_reconciliation"
	EffectResolveApplied    EffectAction = "resolve_applied"
	EffectResolveDeclined   EffectAction = "resolve_declined"
	EffectResolveAccepted   EffectAction = "resolve_accepted"
	EffectRetryCallback     EffectAction = "retry_callback"
	EffectResend            EffectAction = "resend"
)

// EffectOperation is deduplicated and audited like a command.
type EffectOperation struct {
	// ID is stamped by the client if it is zero.
	ID        CommandID `json:"-"`
	Partition int       `json:"-"`
	// Gateway may be empty for EffectPause, which then covers every gateway, and in a cluster with one gateway.
	Gateway string       `json:"gateway,omitempty"`
	Action  EffectAction `json:"action"`
	// Sequence and Key identify an intent.
	Sequence uint64 `json:"sequence,omitempty"`
	Key      string `json:"key,omitempty"`
	// Revision is the Intent.Revision that the operator has read. The operation is refused if the intent has changed
	// since, or, without a Revision, if it has gained a reason since it went to review.
	Revision string `json:"revision,omitempty"`
	Note     string `json:"note,omitempty"`
}
