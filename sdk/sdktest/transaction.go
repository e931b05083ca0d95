package sdktest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
)

type rowAddress struct{ entity, table, key string }

func (a rowAddress) String() string { return fmt.Sprintf("%s %s %q", a.entity, a.table, a.key) }

// countStoredBytes returns what the runtime charges for the row besides its value: its store key and a format byte.
func (a rowAddress) countStoredBytes() int { return len(a.entity) + len(a.table) + len(a.key) + 4 }

func (a rowAddress) isInRange(entity, table, start, end string) bool {
	return a.entity == entity && a.table == table && a.key >= start && (end == "" || a.key < end)
}

// transaction is the guest.Host of one invocation. It buffers writes and intents until commit.
type transaction struct {
	harness  *Harness
	kind     guest.HandlerKind
	declared declarations
	now      time.Time
	calls    callState
	// caller is nil if no client has caused the run.
	caller *sdk.Caller
	// isReferenceWriter is set if the handler can access only reference tables, and can write them.
	isReferenceWriter bool
	// mayScanIndexes is set for the query of a client, and stays so in its callees.
	mayScanIndexes bool
	indexScanCount int

	entities map[string]bool
	// writes holds nil for a deleted row.
	writes                  map[rowAddress]*string
	intents                 []Intent
	sends                   []Send
	sendCount               int
	undeclaredReads         []string
	readBytes, writtenBytes int
	removedEntryCount       int
	pendingAnswer           string
	// violation describes the first rule that the handler broke. An empty violationCode stands for handler_error.
	violation, violationCode string
}

func newTransaction(harness *Harness, kind guest.HandlerKind, declared declarations) *transaction {
	return &transaction{
		harness: harness, kind: kind, declared: declared, isReferenceWriter: harness.isReferenceWriter(kind, declared),
		entities: map[string]bool{}, writes: map[rowAddress]*string{}, now: harness.now, mayScanIndexes: kind == guest.KindQuery,
	}
}

// cloneTransaction returns a copy whose use leaves t unchanged.
func (t *transaction) cloneTransaction() *transaction {
	cloned := *t
	cloned.entities, cloned.writes, cloned.undeclaredReads = maps.Clone(t.entities), maps.Clone(t.writes), slices.Clone(t.undeclaredReads)
	cloned.intents, cloned.sends, cloned.calls.callees = slices.Clone(t.intents), slices.Clone(t.sends), slices.Clone(t.calls.callees)
	return &cloned
}

func (t *transaction) Get(entity, table, key string, buffer []byte) int {
	address := t.checkAddress(entity, table, key)
	if _, isWritten := t.writes[address]; !isWritten && !t.declared.rows[address] {
		t.recordUndeclaredRead(entity, address.String())
	}
	value, found := t.readRow(address)
	if _, isWritten := t.writes[address]; !isWritten {
		t.countReadBytes(address.countStoredBytes() + len(value))
	}
	if !found {
		return -1
	}
	return t.sendAnswer(value, buffer)
}

func (t *transaction) Scan(entity, table, start, end string, limit int, buffer []byte) int {
	t.checkAddress(entity, table, "")
	// A cursor is the last key of a page and one more byte.
	t.enforceRule(max(len(start), len(end)) <= sdk.MaxKeyBytes+1,
		"a scan has bounds of %d and %d bytes, expected at most %d", len(start), len(end), sdk.MaxKeyBytes+1)
	t.recordUndeclaredRead(entity, fmt.Sprintf("%v to %q", rowAddress{entity, table, start}, end))
	values := map[string]string{}
	// The runtime charges each scan for the buffered writes, and for the whole of those in its range.
	t.countReadBytes(rowAddress{entity, table, start}.countStoredBytes() + len(t.writes))
	for address := range t.writes {
		if address.isInRange(entity, table, start, end) {
			value, _ := t.readRow(address)
			t.countReadBytes(address.countStoredBytes() + len(value))
		}
	}
	for _, address := range slices.AppendSeq(slices.Collect(maps.Keys(t.harness.rows)), maps.Keys(t.writes)) {
		if !address.isInRange(entity, table, start, end) {
			continue
		}
		if value, found := t.readRow(address); found {
			values[address.key] = value
		}
	}
	var answer []byte
	for _, key := range slices.Sorted(maps.Keys(values))[:min(limit, len(values))] {
		answer = appendScannedRow(answer, key, values[key])
		address := rowAddress{entity, table, key}
		if stored, isStored := t.harness.rows[address]; isStored {
			t.countReadBytes(address.countStoredBytes() + len(stored))
		}
	}
	return t.sendAnswer(string(answer), buffer)
}

// appendScannedRow reverses guest.CutRow.
func appendScannedRow(answer []byte, key, value string) []byte {
	answer = binary.LittleEndian.AppendUint32(answer, uint32(len(key)))
	answer = binary.LittleEndian.AppendUint32(answer, uint32(len(value)))
	return append(append(answer, key...), value...)
}

func (t *transaction) ReadPending(destination []byte) { copy(destination, t.pendingAnswer) }

func (t *transaction) Put(entity, table, key, value string) {
	t.writtenBytes += rowAddress{entity, table, ""}.countStoredBytes()
	t.checkIndexKeys(rowAddress{entity, table, key}, value)
	t.checkWrite(key, value)
	t.countRemovedEntries(rowAddress{entity, table, key})
	t.writes[t.checkWrittenAddress(entity, table, key)] = new(strings.Clone(value))
}

func (t *transaction) Delete(entity, table, key string) {
	t.writtenBytes += rowAddress{entity, table, ""}.countStoredBytes()
	t.checkWrite(key, "")
	t.countRemovedEntries(rowAddress{entity, table, key})
	t.writes[t.checkWrittenAddress(entity, table, key)] = nil
}

func (t *transaction) Emit(entity, effectName, businessKey, payload string) {
	t.checkWrite("", payload) // The runtime stores only a hash of the business key.
	entityType, entityID, _ := strings.Cut(t.checkEntity(entity), ":")
	effect, found := t.harness.findEffect(effectName)
	t.enforceRule(found, "effect %q is not part of the module", effectName)
	err := checkRepresentable(effect.Payload, []byte(payload))
	t.enforceRule(err == nil, "payload of effect %s: %v", effectName, err)
	key := sdk.EffectKey(effectName, entity, businessKey)
	t.enforceRule(!t.harness.usedEffectKeys[key] && !slices.ContainsFunc(t.intents, func(intent Intent) bool { return intent.Key == key }),
		"effect %q was already emitted with this business key", effectName)
	t.enforceRule(!t.harness.isExpiredKey(entityType, businessKey), "the business key of effect %q ends with a date below the expiry floor", effectName)
	t.enforceRule(len(t.intents) < limits.MaxIntentCount, "the handler emits more than %d intents", limits.MaxIntentCount)
	// The runtime reads the entity's record of used keys.
	t.recordUndeclaredRead(entity, fmt.Sprintf("%s key of effect %s", entity, effectName))
	t.intents = append(t.intents, Intent{
		Effect: effect.Name, Gateway: effect.Gateway, EntityType: entityType, EntityID: entityID,
		BusinessKey: strings.Clone(businessKey), Key: key, payload: strings.Clone(payload), caller: t.caller, isTracked: effect.LookupAfterNanos != 0,
	})
}

func (t *transaction) Log(message string) { t.harness.t.Log(message) }

func (t *transaction) commit() {
	t.commitCallees()
	for address, value := range t.writes {
		if value == nil {
			delete(t.harness.rows, address)
		} else {
			t.harness.rows[address] = *value
		}
	}
	for _, intent := range t.intents {
		t.harness.usedEffectKeys[intent.Key] = true
	}
	t.harness.pendingIntents = append(t.harness.pendingIntents, t.intents...)
	t.commitSends()
}

func (t *transaction) readRow(address rowAddress) (value string, found bool) {
	written, isWritten := t.writes[address]
	if written != nil {
		return *written, true
	}
	value, found = t.harness.rows[address]
	return value, found && !isWritten
}

func (t *transaction) countReadBytes(byteCount int) {
	t.readBytes += byteCount
	t.enforceRule(t.readBytes <= limits.MaxReadBytes, "the handler reads more than %d bytes", limits.MaxReadBytes)
}

func (t *transaction) sendAnswer(answer string, buffer []byte) int {
	if len(answer) <= len(buffer) {
		return copy(buffer, answer)
	}
	t.pendingAnswer = answer
	return len(answer)
}

// isLastEntity is true for every entity in a run that declares none.
func (t *transaction) isLastEntity(entity string) bool {
	entities := t.declared.entities
	return len(entities) == 0 || entity == entities[len(entities)-1]
}

func (t *transaction) recordUndeclaredRead(entity, description string) {
	if t.isLastEntity(entity) || t.readsReferenceCopy(entity) {
		return
	}
	t.undeclaredReads = append(t.undeclaredReads, description)
	t.enforceRule(len(t.undeclaredReads) <= limits.MaxUndeclaredReadCount,
		"the handler makes more than %d reads that are neither declared nor on its last entity", limits.MaxUndeclaredReadCount)
}

func (t *transaction) checkWrite(key, value string) {
	t.enforceRule(t.kind != guest.KindQuery, "a query cannot write or emit")
	t.enforceRule(len(key) <= sdk.MaxKeyBytes, "a key has %d bytes, expected at most %d", len(key), sdk.MaxKeyBytes)
	t.enforceRule(len(value) <= limits.MaxValueBytes, "a value has %d bytes, expected at most %d", len(value), limits.MaxValueBytes)
	t.writtenBytes += len(key) + len(value)
	t.enforceRule(t.writtenBytes <= limits.MaxWrittenBytes, "the handler writes more than %d bytes", limits.MaxWrittenBytes)
}

// checkAddress returns an address that does not alias the guest's buffers.
func (t *transaction) checkAddress(entity, table, key string) rowAddress {
	entityType, _, _ := strings.Cut(entity, ":")
	hasTable := slices.ContainsFunc(t.harness.program.EntityTypes, func(candidate guest.EntityType) bool {
		return candidate.Name == entityType &&
			slices.ContainsFunc(candidate.Tables, func(candidate guest.Table) bool { return candidate.Name == table })
	})
	t.enforceRule(hasTable, "table %q of entity type %q is not part of the module", table, entityType)
	t.enforceRule(len(key) <= sdk.MaxKeyBytes, "a key has %d bytes, expected at most %d", len(key), sdk.MaxKeyBytes)
	return rowAddress{t.checkEntity(entity), table, strings.Clone(key)}
}

// checkEntity returns a copy of entity.
func (t *transaction) checkEntity(entity string) string {
	if t.readsReferenceCopy(entity) {
		return strings.Clone(entity)
	}
	t.enforceRule(!t.isReferenceWriter || t.harness.isReferenceEntity(entity),
		"a command whose home is a reference table may access no entity")
	err := validateEntity(entity)
	t.enforceRule(err == nil, "%v", err)
	t.enforceRule(t.kind != guest.KindCallback || entity == t.declared.entities[0], "a callback may access only the entity of its intent")
	entity = strings.Clone(entity)
	t.entities[entity] = true
	t.enforceRule(len(t.entities) <= limits.MaxEntityCount, "the handler uses more than %d entities", limits.MaxEntityCount)
	return entity
}

// enforceRule ends the handler unless isSatisfied.
func (t *transaction) enforceRule(isSatisfied bool, format string, arguments ...any) {
	if isSatisfied {
		return
	}
	if t.violation == "" {
		t.violation = fmt.Sprintf(format, arguments...)
	}
	guest.Abort(t.violation)
}

func (d declarations) validate() (err error) {
	for _, entity := range d.entities {
		err = errors.Join(err, validateEntity(entity))
	}
	return err
}

func validateEntity(entity string) error {
	entityType, id, _ := strings.Cut(entity, ":")
	if id == "" || len(id) > limits.MaxEntityIDBytes || !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) {
		return fmt.Errorf("an ID of entity type %q is invalid, expected 1 to %d bytes of UTF-8 without control characters",
			entityType, limits.MaxEntityIDBytes)
	}
	return nil
}
