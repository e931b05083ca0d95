package core

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/limits"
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
	effectKeyHashBytes     = 20
)

// touchedEntity is an entity that the handler has accessed.
type touchedEntity struct {
	name   string
	tables *schema.NameIndex[wire.Table]
	local  bool
	// owner is the version that has accessed the entity. It admits no other.
	owner *modules.Version
	// isReferenceCopy is set, without name and tables, for this partition's copy of a reference table.
	isReferenceCopy bool
}

// workspace is the execution.Host of one handler run. It buffers writes and intents.
type workspace struct {
	runner     *handlerRunner
	call       call
	invocation execution.Invocation
	// fetched are the reads that other partitions made under their locks.
	fetched []*corepb.Read
	// usedReads are those of fetched that have answered a read exactly.
	usedReads []*corepb.Read

	entities []touchedEntity
	// writes has one element for each key, in the order of the first writes.
	writes       []*corepb.Row
	writeIndexes map[string]int
	intents      []*wire.Intent
	sends        []*corepb.Send

	references referenceUse
	calls      callStack

	undeclaredReadCount, readBytes, writtenBytes int

	// consumedFuel is set once the run has ended.
	consumedFuel uint64

	// The cause of errLocked or errMissingRead.
	lockedEntity string
	missingRead  *corepb.Read

	// key is the store key of the current access.
	key []byte
	// buffer holds the keys, values and payloads of writes and intents.
	buffer  []byte
	outcome corepb.Outcome
}

// resetForRun reuses the memory of the previous run, whose outcome it therefore invalidates.
func (w *workspace) resetForRun(r *handlerRunner, c *call, fetched []*corepb.Read) {
	if cap(w.buffer) > state.MaxReusedBufferBytes {
		w.buffer, w.writes, w.intents = nil, nil, nil
	}
	clear(w.usedReads)
	*w = workspace{
		runner: r, call: *c, fetched: fetched, usedReads: w.usedReads[:0], calls: w.calls.reuseMemory(),
		entities: w.entities[:0], writes: w.writes[:0], intents: w.intents[:0], key: w.key, buffer: w.buffer[:0],
	}
}

// copyBytes concatenates prefix and data in the run's buffer.
func (w *workspace) copyBytes(data []byte, prefix ...byte) []byte {
	start := len(w.buffer)
	w.buffer = append(append(w.buffer, prefix...), data...)
	return w.buffer[start:len(w.buffer):len(w.buffer)]
}

// extendList adds an element to list, reusing one from an earlier run. The caller overwrites it.
func extendList[T any](list *[]*T) *T {
	*list = slices.Grow(*list, 1)[:len(*list)+1]
	last := &(*list)[len(*list)-1]
	if *last == nil {
		*last = new(T)
	}
	return *last
}

// resolveEntity validates an entity's name, unless the request declares it.
func (w *workspace) resolveEntity(name []byte) (entity touchedEntity, err error) {
	for _, access := range w.call.declared {
		if access.Entity != string(name) {
			continue
		}
		// The declared entities include those of other modules.
		entityType, _ := placement.ParseEntity(access.Entity)
		if tables := w.call.version.GetTableIndex(entityType); tables != nil {
			isLocal := w.call.isAllLocal || w.runner.locator.IsLocal(access.Entity)
			return touchedEntity{name: access.Entity, tables: tables, local: isLocal}, nil
		}
	}
	entity.name = string(name)
	entityType, id := placement.ParseEntity(entity.name)
	entity.tables, entity.local = w.call.version.GetTableIndex(entityType), w.runner.locator.IsLocal(entity.name)
	if err := placement.ValidateEntityID(id); err != nil {
		return entity, ruleError(err.Error())
	}
	if entity.tables == nil {
		return entity, newRuleError("entity type is not in the module's manifest")
	}
	return entity, nil
}

// openEntity admits the handler to an entity.
func (w *workspace) openEntity(name []byte) (touchedEntity, error) {
	for _, entity := range w.entities {
		if entity.name == string(name) && entity.owner == w.call.version {
			return entity, nil
		}
	}
	entity, err := w.resolveEntity(name)
	switch {
	case err != nil:
		return entity, err
	case len(w.entities) == maxEntityCount:
		return entity, newRuleError("handler accessed more than %d entities", maxEntityCount)
	case w.references.isWriter && !schema.IsReferenceEntity(w.call.version.Module, name):
		return entity, newRuleError("a command whose home is a reference table may access no entity")
	case w.call.handler.Kind == wire.HandlerKind_HANDLER_KIND_CALLBACK && entity.name != w.call.command.Home:
		return entity, newRuleError("a callback may access only the entity of its intent")
	}
	if entity.local && w.runner.holds.IsLocked(entity.name) {
		w.lockedEntity = entity.name
		return entity, errLocked
	}
	entity.owner = w.call.version
	w.entities = append(w.entities, entity)
	return entity, nil
}

// openRow admits the handler to a row, and sets w.key.
func (w *workspace) openRow(entityName, table, key []byte) (touchedEntity, error) {
	if w.usesReferenceCopy(entityName, table) {
		return w.openReferenceRow(entityName, key)
	}
	entity, err := w.openEntity(entityName)
	switch {
	case err != nil:
		return entity, err
	case entity.tables.GetValue(string(table)) == nil:
		entityType, _ := placement.ParseEntity(entity.name)
		return entity, newRuleError("table is not in the manifest of entity type %s", entityType)
	case len(key) > maxRowKeyBytes:
		return entity, newRuleError("row key has %d bytes, limit is %d", len(key), maxRowKeyBytes)
	}
	w.key = state.AppendRowKey(w.key[:0], entityName, table, key)
	return entity, nil
}

// Get implements execution.Host.
func (w *workspace) Get(entityName, table, key []byte) ([]byte, bool, error) {
	entity, err := w.openRow(entityName, table, key)
	if err != nil {
		return nil, false, err
	}
	var stored []byte
	if entity.isReferenceCopy { // It has no buffered writes, and needs no declaration.
		stored = w.readLocalRow(entity)
		err = w.countReadBytes(len(w.key) + len(stored))
	} else {
		stored, err = w.readKey(entity, w.isDeclared(entity.name, table, key))
	}
	if err != nil || len(stored) == 0 {
		return nil, false, err
	}
	return stored[1:], true, nil
}

func (w *workspace) isDeclared(entity string, table, key []byte) bool {
	return slices.ContainsFunc(w.call.declared, func(access schema.Access) bool {
		return access.Entity == entity && slices.ContainsFunc(access.Rows, func(row schema.RowKey) bool {
			return row.Table == string(table) && row.Key == string(key)
		})
	})
}

// readKey returns the stored form of the row at w.key, or nothing.
func (w *workspace) readKey(entity touchedEntity, declared bool) ([]byte, error) {
	if index := w.findWrite(); index >= 0 {
		return w.writes[index].Value, nil
	}
	if err := w.countRead(entity, declared); err != nil {
		return nil, err
	}
	var stored []byte
	if entity.local {
		stored = w.readLocalRow(entity)
	} else if rows, err := w.findFetchedRows(&corepb.Read{Key: w.key}); err != nil {
		return nil, err
	} else if len(rows) > 0 {
		stored = rows[0].Value
	}
	return stored, w.countReadBytes(len(w.key) + len(stored))
}

func (w *workspace) countRead(entity touchedEntity, declared bool) error {
	if declared || entity.isReferenceCopy || entity.name == w.call.getLastEntity() {
		return nil
	}
	if w.undeclaredReadCount++; w.undeclaredReadCount > maxUndeclaredReadCount {
		return newRuleError("handler made more than %d undeclared reads outside its last declared entity",
			maxUndeclaredReadCount)
	}
	return nil
}

func (w *workspace) countReadBytes(byteCount int) error {
	if w.readBytes += byteCount; w.readBytes > maxReadBytes {
		return newRuleError("handler read more than %d bytes", maxReadBytes)
	}
	return nil
}

// findFetchedRows returns the rows of a read on another partition, or errMissingRead.
func (w *workspace) findFetchedRows(read *corepb.Read) ([]*corepb.Row, error) {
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
func (w *workspace) Scan(entityName, table, start, end []byte, limit int) ([]execution.Row, error) {
	entity, err := w.openRow(entityName, table, nil)
	if err != nil {
		return nil, err
	}
	// A cursor is the last key of a page and one more byte.
	if limit < 1 || limit > maxScanRowCount || max(len(start), len(end)) > maxRowKeyBytes+1 {
		return nil, newRuleError(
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
	}
	return page, nil
}

// readRange returns at least the first read.Limit rows of a range, with the buffered writes applied.
func (w *workspace) readRange(entity touchedEntity, read *corepb.Read) ([]*corepb.Row, error) {
	if err := w.countRead(entity, false); err != nil {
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
		stored = w.runner.store.PerformRead(read)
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
func (w *workspace) Put(entityName, table, key, value []byte) error {
	entity, err := w.openRow(entityName, table, key)
	if err != nil {
		return err
	}
	if len(value) > maxValueBytes {
		return newRuleError("row has %d bytes, limit is %d", len(value), maxValueBytes)
	}
	return w.writeKey(entity, w.copyBytes(value, state.RowFormat))
}

// Delete implements execution.Host.
func (w *workspace) Delete(entityName, table, key []byte) error {
	entity, err := w.openRow(entityName, table, key)
	if err != nil {
		return err
	}
	return w.writeKey(entity, nil)
}

// maxUnindexedWriteCount is the number of writes up to which a linear search beats a map.
const maxUnindexedWriteCount = 16

// findWrite returns the index of the write to w.key, or -1.
func (w *workspace) findWrite() int {
	if index, found := w.writeIndexes[string(w.key)]; found {
		return index
	}
	unindexed := w.writes[:min(len(w.writes), maxUnindexedWriteCount)]
	return slices.IndexFunc(unindexed, func(write *corepb.Row) bool { return bytes.Equal(write.Key, w.key) })
}

// writeKey buffers stored as the value of w.key; nil deletes the row.
func (w *workspace) writeKey(entity touchedEntity, stored []byte) error {
	if w.call.isQuery() {
		return newRuleError("a query may not write or emit")
	}
	if entity.isReferenceCopy {
		return newRuleError("only a command whose home is a reference table may write one")
	}
	if err := w.countWrittenBytes(len(w.key) + len(stored)); err != nil {
		return err
	}
	isOfEntity := func(read *corepb.Read) bool { return state.GetRowEntity(read.Key) == entity.name }
	if !entity.local && !slices.ContainsFunc(w.fetched, isOfEntity) {
		w.missingRead = &corepb.Read{Key: state.MakeLockKey(entity.name)}
		return errMissingRead
	}
	if index := w.findWrite(); index >= 0 {
		w.replaceWrite(index, stored)
		return nil
	}
	if len(w.writes) >= maxUnindexedWriteCount {
		if w.writeIndexes == nil {
			w.writeIndexes = map[string]int{}
		}
		w.writeIndexes[string(w.key)] = len(w.writes)
	}
	*extendList(&w.writes) = corepb.Row{Key: w.copyBytes(w.key), Value: stored}
	return nil
}

func (w *workspace) countWrittenBytes(byteCount int) error {
	if w.writtenBytes += byteCount; w.writtenBytes > maxWrittenBytes {
		return newRuleError("handler wrote more than %d bytes", maxWrittenBytes)
	}
	return nil
}

// Emit implements execution.Host. The key is remembered as a row of the
// entity, so that it is read, locked and written wherever the entity lives.
func (w *workspace) Emit(entityName, effectName, businessKey, payload []byte) error {
	entity, err := w.openEntity(entityName)
	effect := w.call.version.GetEffect(string(effectName))
	switch {
	case err != nil:
		return err
	case effect == nil:
		return newRuleError("effect is not in the module's manifest")
	case len(w.intents) == maxIntentCount:
		return newRuleError("handler emitted more than %d intents", maxIntentCount)
	case len(payload) > maxValueBytes:
		return newRuleError("payload has %d bytes, limit is %d", len(payload), maxValueBytes)
	}
	keyHash := w.runner.scratch.Digester.AddBytes(effectName).AddBytes(entityName).AddBytes(businessKey).Sum()
	w.key = state.AppendRowKey(w.key[:0], entityName, []byte(state.EffectKeyTable), keyHash[:effectKeyHashBytes])
	stored, err := w.readKey(entity, false)
	if err != nil {
		return err
	}
	if len(stored) > 0 {
		return newRuleError("effect %s has already been emitted with this business key", effect.Name)
	}
	if err := w.writeKey(entity, w.copyBytes(nil, state.RowFormat)); err != nil {
		return err
	}
	*extendList(&w.intents) = wire.Intent{
		Gateway: effect.Gateway,
		Key:     audit.EffectKeyEncoding.EncodeToString(keyHash[:effectKeyHashBytes]),
		Effect:  effect.Name,
		Entity:  entity.name,
		Payload: w.copyBytes(payload),
		// The emitter's version converts the payload and selects the callback.
		CodeHash: w.getCalleeCodeHash(),
	}
	return w.countWrittenBytes(len(payload))
}
