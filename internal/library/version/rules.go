// The rules are the only comparisons with a protocol version; rules_test.go checks that. A direct comparison
// would say when a behavior began, but not which behavior, nor which other code must change with it.

package version

// Rule is a behavior that applies from one protocol version on. Its value is that version.
type Rule uint32

// AppliesAt reports whether protocolVersion has the rule. Version 0, that of an empty state, has none.
func (r Rule) AppliesAt(protocolVersion uint32) bool { return protocolVersion >= uint32(r) }

// BeginsBetween reports whether a change from previousVersion to nextVersion introduces the rule.
func (r Rule) BeginsBetween(previousVersion, nextVersion uint32) bool {
	return !r.AppliesAt(previousVersion) && r.AppliesAt(nextVersion)
}

// The rules of protocol 2.
const (
	// RowChecksums stores a checksum with every value.
	RowChecksums Rule = Second
	// ScrubSteps advances the scrub by items that the leader paces.
	ScrubSteps Rule = Second
	// BoundedDedupCount limits the expired dedup records that one entry counts.
	BoundedDedupCount Rule = Second
	// ForcedEpochs records whether an operator has forced an epoch.
	ForcedEpochs Rule = Second
	// PaymentMatching holds payments after a loss of history, and applies matching steps.
	PaymentMatching Rule = Second
	// ChangeFeed has the change feed and exports.
	ChangeFeed Rule = Second
	// KeyScopes logs key scopes and response bodies, and allows resending.
	KeyScopes Rule = Second
	// ReferenceTables lets handlers read and write reference tables.
	ReferenceTables Rule = Second
	// RepresentableResults refuses a result or a payload that JSON would change.
	RepresentableResults Rule = Second
	// FuelThrottle rations the fuel of long commands.
	FuelThrottle Rule = Second
	// SendSubqueues gives each module a send queue and a fuel budget, and retries a failed send.
	SendSubqueues Rule = Second
	// ArchiveOwners records the owner of the archive when the cluster is created.
	ArchiveOwners Rule = Second
)

// The rules of protocol 3.
const (
	// EntryBudgets limits the work and the memory of one entry.
	EntryBudgets Rule = Third
	// FenceCorrection corrects the fence of a cold start with slow clocks, and estimates the fence of a peer.
	FenceCorrection Rule = Third
	// RetentionDecrease raises the dedup floor when the retention is lowered.
	RetentionDecrease Rule = Third
	// RunClock keeps ctx.Now from preceding a write that the run reads.
	RunClock Rule = Third
	// StableRunInputs gives every run of a command the same random values.
	StableRunInputs Rule = Third
	// LargeRowHints omits the large hinted rows of an attempt, which the decider then requests together.
	LargeRowHints Rule = Third
	// LockPriorities lets an older attempt wait for a lock, and keep its locks across restarts.
	LockPriorities Rule = Third
	// ThrottlePriorities lets a restarted transaction finish despite the fuel debt of its module.
	ThrottlePriorities Rule = Third
	// StalledRoutes distinguishes an attempt that waits for a lock from one that waits for a partition.
	StalledRoutes Rule = Third
	// ImportChecks retries a command whose imports a restore has left incompatible.
	ImportChecks Rule = Third
	// SendBacklogLimit counts the sends to another partition toward their module's limit.
	SendBacklogLimit Rule = Third
	// SendFallback runs a send that the active version cannot take on the version that accepted it.
	SendFallback Rule = Third
	// DiscardByFailureTime discards the sends that had failed before the discard, also those in flight.
	DiscardByFailureTime Rule = Third
	// CausePeriods keeps the look-up of intents whose causes fall in an ended reconciliation.
	CausePeriods Rule = Third
	// IntentMarks has the matching steps that mark intents, reopen or replace payments, and require a statement.
	IntentMarks Rule = Third
	// PauseTimes records when a gateway was paused or resumed.
	PauseTimes Rule = Third
	// ResendLeaves records the leaf of the resend of an intent.
	ResendLeaves Rule = Third
	// OrderedActions numbers operator actions in the order of the control log.
	OrderedActions Rule = Third
	// ColdStartRecord records a cold start of the control group in the catalog.
	ColdStartRecord Rule = Third
	// ServingRecords makes a restored cluster record in the archive that it has served.
	ServingRecords Rule = Third
)

// The rules of protocol 4.
const (
	// OutputCommit sends an effect only once its causes are archived.
	OutputCommit Rule = Fourth
	// Callers logs who has sent each request, and has tenants and the roles of modules.
	Callers Rule = Fourth
	// Traces logs the trace context of a command, which its sends, intents and callbacks inherit.
	Traces Rule = Fourth
	// DedupPeriods counts dedup records by period, so that their deletion reads none.
	DedupPeriods Rule = Fourth
	// ArchiveLocations lets an archive grow from one location to three.
	ArchiveLocations Rule = Fourth
	// Packs lets an operator replace archived segments by packs, which earlier releases cannot read.
	Packs Rule = Fourth
	// DeciderReceipts lets a transaction's receipt name its decider.
	DeciderReceipts Rule = Fourth
	// AwaitedReferences makes a partition serve after a cold start only once it has every decided reference version.
	AwaitedReferences Rule = Fourth
	// LoggedGatewaySettings logs the settings and the configs of gateways.
	LoggedGatewaySettings Rule = Fourth
	// ManualHolds replaces automatic payment holds by manual ones.
	ManualHolds Rule = Fourth
	// ReviewReasons stores review reasons as enums, and checks the revision of a decision.
	ReviewReasons Rule = Fourth
	// ResultBatches logs effect results in batches, whose ordinary results share a leaf.
	ResultBatches Rule = Fourth
	// DeclaredUpdates replaces the run of a callback by its declared update, where that applies.
	DeclaredUpdates Rule = Fourth
	// KeyedLeaves keys a leaf's change digest with the entry's seed, and takes the salt from that digest.
	KeyedLeaves Rule = Fourth
	// ResendNotes stores the note of a resend with the intent.
	ResendNotes Rule = Fourth
	// StableDecisions acknowledges a pause, a resolution or a discard once it is archived.
	StableDecisions Rule = Fourth
	// SandboxChecks enforces a module's instruction limit and checks its package state.
	SandboxChecks Rule = Fourth
	// QueriesStartAtAgeZero ranks a new query below the sends that already wait.
	QueriesStartAtAgeZero Rule = Fourth
	// ZoneHealing replaces the replicas of a lost zone, and lets one replica of a group go without a vote.
	ZoneHealing Rule = Fourth
	// StateHashes lets replicas compare the hashes that their checkpoints keep, and keep earlier states and changes.
	StateHashes Rule = Fourth
	// RowExpiry lets an operator give a module an expiry floor, below which its rows and effect keys are deleted.
	RowExpiry Rule = Fourth
	// SecondaryIndexes builds and maintains the indexes that modules declare, and lets queries scan them.
	SecondaryIndexes Rule = Fourth
	// ScrubsKeysBeforeLedger extends the scrub to the keys that sort before the ledger, such as index entries.
	ScrubsKeysBeforeLedger Rule = Fourth
	// FinishedKeys stores the keys of finished intents in order of time, so that matching reads no old row.
	FinishedKeys Rule = Fourth
	// Jobs lets a module visit the rows of a table or an index.
	Jobs Rule = Fourth
	// TrackedPayments follows the intents of an effect with a settlement until they are declined, returned or final.
	TrackedPayments Rule = Fourth
)
