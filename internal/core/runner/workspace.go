package runner

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/nivara-health/quorate/internal/core/inplace"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

const (
	maxEntityCount         = limits.MaxEntityCount
	maxUndeclaredReadCount = limits.MaxUndeclaredReadCount
	maxRowKeyBytes         = limits.MaxKeyBytes
	maxValueBytes          = limits.MaxValueBytes
	maxScanRowCount        = limits.MaxScanRowCount
	maxReadBytes           = limits.MaxReadBytes
	maxWrittenBytes        = limits.MaxWrittenBytes
	maxIntentCount         = limits.MaxIntentCount
	// EffectKeyHashBytes is the length of an idempotency key before its encoding.
	EffectKeyHashBytes = 20
)

var (
	errReadLimit  = NewRuleError("handler read more than %d bytes", maxReadBytes)
	errWriteLimit = NewRuleError("handler wrote more than %d bytes", maxWrittenBytes)
)

// touchedEntity is an entity that the handler has accessed.
type touchedEntity struct {
	name   string
	tables *schema.NameIndex[wire.Table]
	local  bool
	// owner is the version that has accessed the entity. It admits no other.
	owner *modules.Version
	// isLast is set for the last declared entity.
	isLast bool
	// isReferenceCopy is set, without name and tables, for this partition's copy of a reference table.
	isReferenceCopy bool
}

// referenceCopy stands for this partition's copy of any reference table. It never changes.
var referenceCopy = &touchedEntity{local: true, isReferenceCopy: true}

// Workspace is the execution.Host of one handler run. It buffers writes and intents. Each run reuses the memory of the last.
type Workspace struct {
	runState
	entities []touchedEntity
	// key is the store key of the current access.
	key []byte
	// buffer holds the keys, values and payloads of writes and intents.
	buffer []byte
	// writes has one element for each key, in the order of the first writes.
	writes  []*corepb.Row
	intents []*wire.Intent
	// usedReads are those of fetched that have answered a read exactly.
	usedReads []*corepb.Read
	calls     callStack
	// dependentKeys are the store keys of the accessed rows that expire only as dependents.
	dependentKeys [][]byte

	invocation execution.Invocation
	outcome    corepb.Outcome
	// shortResult spares most results an allocation.
	shortResult [256]byte
	localReads  localReads
	indexKeys   rowindex.Keys
}

// runState is the part of a workspace that each run begins afresh.
type runState struct {
	runner *Runner
	call   *Call
	// version and handler are those of call, or of the callee that is running.
	version *modules.Version
	handler *schema.Handler
	kind    wire.HandlerKind
	// fetched are the reads that other partitions made under their locks.
	fetched []*corepb.Read

	writeIndexes map[string]int
	sends        []*corepb.Send
	references   referenceUse
	// hasReadTime includes the callees.
	hasReadTime bool

	undeclaredReadCount, indexScanCount, readBytes, writtenBytes, removedEntryCount int

	// tracksRowTimes is set under an expiry floor. The others describe the rows of expiring tables that the run has accessed.
	tracksRowTimes, hasRowTime bool
	earliestRowUnixSeconds     int64

	// consumedFuel is set once the run has ended.
	consumedFuel uint64

	// The cause of errLocked or errMissingRead.
	lockedEntity string
	missingRead  *corepb.Read
}

// Reset drops what the last run has left, which must not reach a run of another partition.
func (w *Workspace) Reset() {
	if cap(w.buffer) > state.MaxReusedBufferBytes {
		w.buffer, w.writes, w.intents = nil, nil, nil
	}
	w.runState, w.entities, w.buffer, w.usedReads = runState{}, w.entities[:0], w.buffer[:0], w.usedReads[:0]
	w.writes, w.intents = w.writes[:0], w.intents[:0]
	clear(w.dependentKeys)
	w.dependentKeys = w.dependentKeys[:0]
}

// resetOutcome is Reset, and also invalidates the outcome of the last run.
func (w *Workspace) resetOutcome() {
	w.Reset()
	w.outcome = corepb.Outcome{}
}

// resetForRun invalidates the outcome of the previous run.
func (w *Workspace) resetForRun(r *Runner, c *Call, fetched []*corepb.Read) {
	w.Reset()
	w.calls = w.calls.reuseMemory()
	w.runner, w.call, w.fetched, w.outcome = r, c, fetched, corepb.Outcome{}
	w.setHandler(c.Version, c.Handler)
}

func (w *Workspace) setHandler(version *modules.Version, handler *schema.Handler) {
	w.version, w.handler, w.kind = version, handler, handler.Kind
}

func (w *Workspace) isQuery() bool { return w.kind == wire.HandlerKind_HANDLER_KIND_QUERY }

// reserveBytes replaces a large buffer that lacks byteCount bytes. Growing it would keep each of its sizes
// in memory, since the earlier writes refer to them. The new one exceeds MaxReusedBufferBytes too.
func (w *Workspace) reserveBytes(byteCount int) {
	if size := len(w.buffer) + byteCount; size > cap(w.buffer) && size > state.MaxReusedBufferBytes {
		w.buffer = make([]byte, 0, byteCount+state.MaxReusedBufferBytes)
	}
}

// copyBytes returns a copy of data in the run's buffer.
func (w *Workspace) copyBytes(data []byte) []byte {
	w.reserveBytes(len(data))
	start := len(w.buffer)
	w.buffer = append(w.buffer, data...)
	return w.buffer[start:len(w.buffer):len(w.buffer)]
}

// copyRow returns the stored form of value in the run's buffer.
func (w *Workspace) copyRow(value []byte) []byte {
	w.reserveBytes(1 + len(value))
	start := len(w.buffer)
	w.buffer = append(append(w.buffer, state.RowFormat), value...)
	return w.buffer[start:len(w.buffer):len(w.buffer)]
}

// resolveEntity fills entity, and validates its name unless the request declares it.
func (w *Workspace) resolveEntity(entity *touchedEntity, name []byte) error {
	declared := w.call.Declared
	for index := range declared {
		if declared[index].Entity != string(name) {
			continue
		}
		// The declared entities include those of other modules.
		entity.name = declared[index].Entity
		if entity.tables = w.version.GetEntityTables(entity.name); entity.tables != nil {
			entity.local = w.call.IsAllLocal || w.runner.locator.IsLocal(entity.name)
			entity.isLast = index == len(declared)-1 || entity.name == w.call.GetLastEntity()
			return nil
		}
	}
	entity.name = string(name)
	_, id := placement.ParseEntity(entity.name)
	entity.tables, entity.local = w.version.GetEntityTables(entity.name), w.runner.locator.IsLocal(entity.name)
	if err := placement.ValidateEntityID(id); err != nil {
		return ruleError(err.Error())
	}
	if entity.tables == nil {
		return NewRuleError("entity type is not in the module's manifest")
	}
	return nil
}

// openEntity admits the handler to an entity. The result is valid until the next call.
func (w *Workspace) openEntity(name []byte) (*touchedEntity, error) {
	// A handler mostly returns to the entity that it has opened last.
	for index := len(w.entities) - 1; index >= 0; index-- {
		if entity := &w.entities[index]; entity.name == string(name) && entity.owner == w.version {
			return entity, nil
		}
	}
	return w.addEntity(name)
}

func (w *Workspace) addEntity(name []byte) (*touchedEntity, error) {
	entities := append(w.entities, touchedEntity{}) //nolint:gocritic // The entity is added only once it is admitted.
	entity := &entities[len(w.entities)]
	switch err := w.resolveEntity(entity, name); {
	case err != nil:
		return nil, err
	case len(w.entities) == maxEntityCount:
		return nil, NewRuleError("handler accessed more than %d entities", maxEntityCount)
	case w.references.isWriter && !schema.IsReferenceEntity(w.version.Module, name):
		return nil, NewRuleError("a command whose home is a reference table may access no entity")
	case w.kind == wire.HandlerKind_HANDLER_KIND_CALLBACK && entity.name != w.call.Command.Home:
		return nil, NewRuleError("a callback may access only the entity of its intent")
	case entity.local && w.call.isLocked(w.runner.holds, entity.name):
		w.lockedEntity = string(name)
		return nil, errLocked
	}
	entity.owner, w.entities = w.version, entities
	return entity, nil
}

// openRow admits the handler to a row, and sets w.key.
func (w *Workspace) openRow(entityName, table, key []byte) (*touchedEntity, error) {
	if string(table) == schema.ReferenceTableName && w.usesReferenceCopy(entityName) {
		return w.openReferenceRow(entityName, key)
	}
	entity, err := w.openEntity(entityName)
	switch {
	case err != nil:
		return entity, err
	case entity.tables.GetValue(string(table)) == nil:
		entityType, _ := placement.ParseEntity(entity.name)
		return entity, NewRuleError("table is not in the manifest of entity type %s", entityType)
	case len(key) > maxRowKeyBytes:
		return entity, NewRuleError("row key has %d bytes, limit is %d", len(key), maxRowKeyBytes)
	}
	w.key = kv.AppendRowKey(w.key[:0], entityName, table, key)
	return entity, nil
}

// Get implements execution.Host.
func (w *Workspace) Get(entityName, table, key []byte) ([]byte, bool, error) {
	entity, err := w.openRow(entityName, table, key)
	if err != nil {
		return nil, false, err
	}
	var stored []byte
	if entity.isReferenceCopy { // It has no buffered writes, and needs no declaration.
		stored = w.readReferenceRow()
		err = w.countReadBytes(len(w.key) + len(stored))
	} else {
		stored, err = w.readKey(entity, entity.isLast || w.isDeclared())
	}
	if err != nil || len(stored) == 0 {
		return nil, false, err
	}
	w.recordRowAccess(entity, table, w.key, stored[1:])
	return stored[1:], true, nil
}

// isDeclared reports whether the request declares the row at w.key.
func (w *Workspace) isDeclared() bool {
	for index := range w.call.Declared {
		for _, key := range w.call.Declared[index].RowKeys {
			if string(key) == string(w.key) {
				return true
			}
		}
	}
	return false
}

// readKey returns the stored form of the row at w.key, or nothing.
func (w *Workspace) readKey(entity *touchedEntity, declared bool) ([]byte, error) {
	if index := w.findWrite(); index >= 0 {
		return w.writes[index].Value, nil
	}
	if !declared {
		if err := w.countUndeclaredRead(entity); err != nil {
			return nil, err
		}
	}
	var stored []byte
	if entity.local {
		stored = w.runner.store.Get(w.key)
	} else if rows, err := w.findFetchedRows(&corepb.Read{Key: w.key}); err != nil {
		return nil, err
	} else if len(rows) > 0 {
		stored = rows[0].Value
	}
	return stored, w.countReadBytes(len(w.key) + len(stored))
}

func (w *Workspace) countUndeclaredRead(entity *touchedEntity) error {
	if entity.isLast || entity.isReferenceCopy {
		return nil
	}
	if w.undeclaredReadCount++; w.undeclaredReadCount > maxUndeclaredReadCount {
		return NewRuleError("handler made more than %d undeclared reads outside its last declared entity",
			maxUndeclaredReadCount)
	}
	return nil
}

func (w *Workspace) countReadBytes(byteCount int) error {
	if w.readBytes += byteCount; w.readBytes > maxReadBytes {
		return errReadLimit
	}
	return nil
}

// findFetchedRows returns the rows of a read on another partition, or errMissingRead.
func (w *Workspace) findFetchedRows(read *corepb.Read) ([]*corepb.Row, error) {
	for _, fetched := range w.fetched {
		if fetched.IsLookahead {
			if rows, isCovered := readLookahead(fetched, read); isCovered {
				return rows, nil
			}
		} else if isSameRead(fetched, read) {
			if !slices.Contains(w.usedReads, fetched) {
				w.usedReads = append(w.usedReads, fetched)
			}
			return fetched.Rows, nil
		}
	}
	w.missingRead = read.CloneVT()
	return nil, errMissingRead
}

// Scan implements execution.Host.
func (w *Workspace) Scan(entityName, table, start, end []byte, limit int) ([]execution.Row, error) {
	entity, err := w.openRow(entityName, table, nil)
	if err != nil {
		return nil, err
	}
	// A cursor is the last key of a page and one more byte.
	if limit < 1 || limit > maxScanRowCount || max(len(start), len(end)) > maxRowKeyBytes+1 {
		return nil, NewRuleError(
			"scan has limit %d and bounds of %d and %d bytes, expected 1 to %d rows and at most %d bytes",
			limit, len(start), len(end), maxScanRowCount, maxRowKeyBytes+1)
	}
	read := &corepb.Read{Key: slices.Concat(w.key, start), End: slices.Concat(w.key, end), Limit: uint32(limit)}
	if len(end) == 0 {
		read.End = kv.GetPrefixEnd(w.key)
	}
	if bytes.Compare(read.Key, read.End) >= 0 {
		return nil, nil
	}
	rows, err := w.readRange(entity, read)
	if err != nil {
		return nil, err
	}
	page := make([]execution.Row, min(limit, len(rows)))
	for index := range page {
		page[index] = execution.Row{Key: string(rows[index].Key[len(w.key):]), Value: rows[index].Value[1:]}
		w.recordRowAccess(entity, table, rows[index].Key, page[index].Value)
	}
	return page, nil
}

// readRange returns at least the first read.Limit rows of a range, with the buffered writes applied.
func (w *Workspace) readRange(entity *touchedEntity, read *corepb.Read) ([]*corepb.Row, error) {
	if err := w.countUndeclaredRead(entity); err != nil {
		return nil, err
	}
	var rows []*corepb.Row
	for _, write := range w.writes {
		if bytes.Compare(write.Key, read.Key) >= 0 && bytes.Compare(write.Key, read.End) < 0 {
			rows = append(rows, write)
			if len(write.Value) == 0 {
				read.Limit++ // The deleted row may be among the stored ones.
			}
		}
	}
	var stored []*corepb.Row
	var err error
	if entity.local {
		stored = w.runner.store.ReadRange(read)
	} else if stored, err = w.findFetchedRows(read); err != nil {
		return nil, err
	}
	// The buffered writes are charged too, since each scan visits them all.
	byteCount := len(read.Key) + len(w.writes)
	rows = append(rows, stored...)
	for _, row := range rows {
		byteCount += len(row.Key) + len(row.Value)
	}
	// The stable sort keeps each write ahead of the stored row that it replaces.
	slices.SortStableFunc(rows, func(a, b *corepb.Row) int { return bytes.Compare(a.Key, b.Key) })
	rows = slices.CompactFunc(rows, func(a, b *corepb.Row) bool { return bytes.Equal(a.Key, b.Key) })
	rows = slices.DeleteFunc(rows, func(row *corepb.Row) bool { return len(row.Value) == 0 })
	return rows, w.countReadBytes(byteCount)
}

// Put implements execution.Host.
func (w *Workspace) Put(entityName, table, key, value []byte) error {
	entity, err := w.openRow(entityName, table, key)
	if err != nil {
		return err
	}
	if len(value) > maxValueBytes {
		return NewRuleError("row has %d bytes, limit is %d", len(value), maxValueBytes)
	}
	if len(w.version.ListIndexes()) > 0 {
		if err := w.checkIndexKeys(entity.name, table, key, value); err != nil {
			return err
		}
	}
	if err := w.countRemovedEntries(entity, table); err != nil {
		return err
	}
	w.recordRowAccess(entity, table, w.key, value)
	return w.writeKey(entity, w.copyRow(value))
}

// Delete implements execution.Host.
func (w *Workspace) Delete(entityName, table, key []byte) error {
	entity, err := w.openRow(entityName, table, key)
	if err != nil {
		return err
	}
	if err := w.countRemovedEntries(entity, table); err != nil {
		return err
	}
	return w.writeKey(entity, nil)
}

// MaxUnindexedWriteCount is the number of writes up to which a linear search beats a map.
const MaxUnindexedWriteCount = 16

// findWrite returns the index of the write to w.key, or -1.
func (w *Workspace) findWrite() int {
	for index, write := range w.writes[:min(len(w.writes), MaxUnindexedWriteCount)] {
		if string(write.Key) == string(w.key) {
			return index
		}
	}
	if len(w.writes) > MaxUnindexedWriteCount {
		if index, found := w.writeIndexes[string(w.key)]; found {
			return index
		}
	}
	return -1
}

// writeKey buffers stored as the value of w.key; nil deletes the row.
func (w *Workspace) writeKey(entity *touchedEntity, stored []byte) error {
	if w.isQuery() {
		return NewRuleError("a query may not write or emit")
	}
	if entity.isReferenceCopy {
		return NewRuleError("only a command whose home is a reference table may write one")
	}
	if err := w.countWrittenBytes(len(w.key) + len(stored)); err != nil {
		return err
	}
	if !entity.local && !w.isFetched(entity.name) {
		w.missingRead = &corepb.Read{Key: state.MakeLockKey(entity.name)}
		return errMissingRead
	}
	if index := w.findWrite(); index >= 0 {
		w.replaceWrite(index, stored)
		return nil
	}
	if len(w.writes) >= MaxUnindexedWriteCount {
		if w.writeIndexes == nil {
			w.writeIndexes = map[string]int{}
		}
		w.writeIndexes[string(w.key)] = len(w.writes)
	}
	write := inplace.ExtendList(&w.writes)
	write.Key, write.Value = w.copyBytes(w.key), stored
	return nil
}

// isFetched reports whether another partition has locked entity for this run.
func (w *Workspace) isFetched(entity string) bool {
	for _, read := range w.fetched {
		if string(read.Key[1:bytes.IndexByte(read.Key, 0)]) == entity {
			return true
		}
	}
	return false
}

func (w *Workspace) countWrittenBytes(byteCount int) error {
	if w.writtenBytes += byteCount; w.writtenBytes > maxWrittenBytes {
		return errWriteLimit
	}
	return nil
}

// Emit implements execution.Host. The key is remembered as a row of the
// entity, so that it is read, locked and written wherever the entity lives.
func (w *Workspace) Emit(entityName, effectName, businessKey, payload []byte) error {
	entity, err := w.openEntity(entityName)
	effect := w.version.GetEffect(string(effectName))
	switch {
	case err != nil:
		return err
	case effect == nil:
		return NewRuleError("effect is not in the module's manifest")
	case len(w.intents) == maxIntentCount:
		return NewRuleError("handler emitted more than %d intents", maxIntentCount)
	case len(payload) > maxValueBytes:
		return NewRuleError("payload has %d bytes, limit is %d", len(payload), maxValueBytes)
	}
	keyHash := w.runner.buffers.Digester.AddBytes(effectName).AddBytes(entityName).AddBytes(businessKey).Sum()
	w.key = kv.AppendRowKey(w.key[:0], entityName, []byte(state.EffectKeyTable), keyHash[:EffectKeyHashBytes])
	stored, err := w.readKey(entity, false)
	if err != nil {
		return err
	}
	if len(stored) > 0 {
		return NewRuleError("effect %s has already been emitted with this business key", effect.Name)
	}
	keyRow, err := w.makeKeyRow(entity.name, effect, businessKey)
	if err != nil {
		return err
	}
	if err := w.writeKey(entity, w.copyRow(keyRow)); err != nil {
		return err
	}
	keyOffset := len(w.buffer)
	w.buffer = audit.EffectKeyEncoding.AppendEncode(w.buffer, keyHash[:EffectKeyHashBytes])
	intent := inplace.ExtendList(&w.intents)
	*intent = wire.Intent{}
	w.setAwaitedRows(intent, entity.name)
	intent.Key = unsafe.String(&w.buffer[keyOffset], len(w.buffer)-keyOffset)
	intent.Gateway, intent.Effect, intent.Entity, intent.Payload = effect.Gateway, effect.Name, entity.name, w.copyBytes(payload)
	if effect.LookupAfterNanos > 0 && version.TrackedPayments.AppliesAt(w.runner.metadata.Version) {
		intent.LookupAfterNanos, intent.ReturnPeriodNanos = effect.LookupAfterNanos, effect.ReturnPeriodNanos
	}
	// The emitter's version converts the payload and selects the callback.
	intent.CodeHash = w.getCalleeCodeHash()
	return w.countWrittenBytes(len(payload))
}
