package core

// A partition's part in a query that reads all partitions at one cut. Package indexquery describes the protocol.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/session"
)

// maxCutHintBytes bounds the declared rows that one partition sends before a run has missed them.
const maxCutHintBytes = 256 << 10

// CutReader reads a Machine without changing its replicated state.
type CutReader struct{ machine *Machine }

// NewCutReader returns the CutReader of m.
func NewCutReader(m *Machine) CutReader { return CutReader{m} }

func (r CutReader) getLastPosition() *wire.CutPosition {
	m := r.machine
	position := m.lineage.GetTokenPosition()
	_, logIndex := session.UnpackIndex(position.Index)
	return &wire.CutPosition{
		Epoch: position.Epoch, LogIndex: logIndex, TreeSize: m.ledger.GetTree().GetSize(), ReferenceVersion: m.metadata.References.GetVersion(),
	}
}

func (r CutReader) finishEntry() {
	if history := &r.machine.store.History; history.IsRecording() {
		history.FinishEntry(r.getLastPosition())
	}
}

// DropExpiredRows ends the retention of the positions whose expiryNanos is not after nowNanos. Both are monotonic times of the replica.
func (r CutReader) DropExpiredRows(nowNanos int64) { r.machine.store.History.DropExpired(nowNanos) }

// RetainPosition answers with the position of the last entry, and keeps the rows of that and of each later one until expiryNanos.
func (r CutReader) RetainPosition(expiryNanos int64) state.Result {
	answer := &wire.CutAnswer{Position: r.getLastPosition()}
	if r.machine.partition == 0 {
		answer.CursorKey = r.machine.indexes.GetCursorKey()
	}
	r.machine.store.History.RetainPosition(answer.Position, expiryNanos)
	return newEncodedResult(answer)
}

// FindPosition answers with all fields of position, whose entry has been executed.
func (r CutReader) FindPosition(position *wire.CutPosition) state.Result {
	if found := r.machine.store.History.FindPosition(position); found != nil {
		return newEncodedResult(&wire.CutAnswer{Position: found})
	}
	return newMissingResult(&wire.MissingIndexScan{IsCutLost: true})
}

func newEncodedResult(message wire.Message) state.Result {
	return state.Result{Record: &corepb.DedupRecord{Result: wire.Marshal(message), Receipt: &wire.Receipt{}}}
}

func newMissingResult(missing *wire.MissingIndexScan) state.Result {
	return state.Result{Record: &corepb.DedupRecord{Receipt: &wire.Receipt{}}, MissingIndexScan: missing}
}

// read is RunQuery for inputs with a CutRead. After a Conflict, LockedEntity is the prefix of the
// entities whose locks at the cut must end first: their transactions may have been decided within it.
func (r CutReader) read(inputs *wire.IndexInputs, caller wire.Caller, unixNanos int64, seed audit.Hash) (result state.Result) {
	cut, store := inputs.CutRead, &r.machine.store
	if store.History.FindPosition(cut.Position) == nil {
		return newMissingResult(&wire.MissingIndexScan{IsCutLost: true})
	}
	store.ReadAtCut(cut, func(changedKeys []string) {
		switch {
		case cut.Scan != nil:
			result = r.readPage(cut, changedKeys)
		case cut.Run != nil:
			result = r.runHandler(inputs, caller, unixNanos, seed)
		default:
			result = r.readRows(cut)
		}
	})
	return result
}

func (r CutReader) readPage(cut *wire.CutRead, changedKeys []string) state.Result {
	m := r.machine
	// No lock says which keys its writes will have.
	if prefix := m.indexes.FindEntityPrefix(cut.Scan.IndexId); prefix != "" && !m.holds.ListCommandHolds(prefix, cut.Position.LogIndex).HaveEnded(&m.holds) {
		return state.Result{Conflict: true, LockedEntity: prefix}
	}
	page, err := m.indexes.ReadEarlierPage(cut.Scan, changedKeys)
	if err != nil {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return newEncodedResult(&wire.CutAnswer{Page: page, ExpiryFloors: r.listFloors()})
}

// listFloors may return floors that have risen since the cut. A run needs only that none is too low.
func (r CutReader) listFloors() (floors []*wire.ModuleFloor) {
	for _, floor := range r.machine.floors.ListFloors() {
		floors = append(floors, &wire.ModuleFloor{Module: floor.Module, UnixNanos: floor.UnixNanos})
	}
	return floors
}

func decodeRowReads(encodedReads []*wire.RowRead) (reads []*corepb.Read, refusal *state.Result) {
	for _, encoded := range encodedReads {
		read := &corepb.Read{}
		if err := read.UnmarshalVT(encoded.Encoded); err != nil || len(read.Key) == 0 || read.Key[0] != state.RowPrefix {
			return nil, new(state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the read of a row at a cut is malformed"))
		}
		reads = append(reads, read)
	}
	return reads, nil
}

func (r CutReader) encodeRowRead(read *corepb.Read) *wire.RowRead {
	return &wire.RowRead{Partition: uint32(r.machine.locator.GetRowPartition(read.Key)), Encoded: wire.Marshal(read)}
}

func (r CutReader) readRows(cut *wire.CutRead) state.Result {
	reads, refusal := decodeRowReads(cut.Reads)
	if refusal != nil {
		return *refusal
	}
	m, answer, byteCount := r.machine, &wire.CutAnswer{ExpiryFloors: r.listFloors()}, 0
	for _, read := range reads {
		if entity := state.GetRowEntity(read.Key); m.holds.IsLockedByCommand(entity, cut.Position.LogIndex) {
			return state.Result{Conflict: true, LockedEntity: entity}
		}
		m.runner.FillRead(read)
		if byteCount += read.SizeVT(); len(answer.Reads) > 0 && byteCount > maxCutHintBytes {
			break
		}
		answer.Reads = append(answer.Reads, r.encodeRowRead(read))
	}
	return newEncodedResult(answer)
}

// resolveRun authorizes the query on its home. Another partition takes the versions that the home has named, as for an attempt.
func (r CutReader) resolveRun(c *runner.Call, inputs *wire.IndexInputs, caller wire.Caller) *state.Result {
	m, run := r.machine, inputs.CutRead.Run
	if run.Location == nil {
		return m.calls.ResolveQuery(c, &wire.Query{
			Module: run.Module, Handler: run.Handler, Payload: run.Payload, Home: run.Home, FieldPresence: run.FieldPresence, IndexInputs: inputs,
		}, caller, m.metadata.Version)
	}
	return m.calls.ResolveAttempt(c, &schema.Resolver{}, &corepb.Attempt{
		Command:  &wire.Command{Module: run.Module, Handler: run.Handler, Payload: run.Payload, Home: run.Home, FieldPresence: run.FieldPresence},
		CodeHash: run.Location.CodeHash, CalleeCodeHashes: run.Location.CalleeCodeHashes, Caller: caller, IndexInputs: inputs,
	})
}

// runHandler runs on the partition of the last declared entity, of which a handler may read any number of rows.
func (r CutReader) runHandler(inputs *wire.IndexInputs, caller wire.Caller, unixNanos int64, seed audit.Hash) state.Result {
	m, cut := r.machine, inputs.CutRead
	var c runner.Call
	refusal := r.resolveRun(&c, inputs, caller)
	if refusal == nil {
		c.CutReads, refusal = decodeRowReads(cut.Run.Reads)
	}
	if refusal != nil {
		return *refusal
	}
	if last := m.locator.GetPartition(c.GetLastEntity()); last != m.partition {
		return newMissingResult(&wire.MissingIndexScan{Location: &wire.RunLocation{
			Partition: uint32(last), CodeHash: slices.Clone(c.Version.CodeHash[:]), CalleeCodeHashes: c.Linkage.GetCalleeCodeHashes(),
		}})
	}
	c.Cut = cut
	outcome := m.runner.RunQuery(&c, max(unixNanos, state.GetRunTime(m.metadata)), seed)
	isLongRun := m.runner.GetConsumedFuel() >= runner.ShortRunFuel
	if outcome.MissingIndexScan != nil {
		outcome.MissingIndexScan.IsLongRun = isLongRun
	}
	switch {
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ:
		return newMissingResult(&wire.MissingIndexScan{Reads: r.listMissingReads(&c, outcome.MissingRead), IsLongRun: isLongRun})
	case outcome.ReferenceVersion != 0 && outcome.ReferenceVersion < cut.ReferenceVersion: // Only lost history leaves it behind the owner.
		return newMissingResult(&wire.MissingIndexScan{IsCutLost: true})
	default:
		return m.coordinator.finishLocalRun(&c, state.RequestIdentity{}, outcome, seed)
	}
}

// listMissingReads adds the declared rows of other partitions to the first read that a query misses.
func (r CutReader) listMissingReads(c *runner.Call, missing *corepb.Read) []*wire.RowRead {
	reads := []*wire.RowRead{r.encodeRowRead(missing)}
	for _, access := range c.Declared {
		if len(c.CutReads) == 0 && !r.machine.locator.IsLocal(access.Entity) {
			for _, key := range access.RowKeys {
				reads = append(reads, r.encodeRowRead(&corepb.Read{Key: key}))
			}
		}
	}
	return reads
}
