package feed

// The documents are joined by hand, since a JSON encoder would scan each row again. Package client declares them.

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	// Once the JSON of a record or of an exported row has maxRecordJSONBytes, its further values are left in binary form.
	// The rest of a page then stays within schema.MaxJSONOutputBytes, which every client accepts.
	maxRecordJSONBytes = 40 << 20
	sentIDVersion      = 8
)

// Converter converts the records and rows of one partition to JSON. It is not safe for concurrent use.
type Converter struct {
	Partition uint32
	// GetVersion returns the manifest of a code hash.
	GetVersion func(codeHash []byte) (*schema.Module, error)
	// ListVersions, unless it is nil, returns the known versions of a module.
	ListVersions func(module string) []*schema.Module
	// HasUndeclaredField is set once a row has had a field that none of those versions declares.
	HasUndeclaredField bool
	// Modules, unless it is empty, lists the modules whose data the consumer may see.
	Modules []string
	// Tenant, unless it is empty, selects the commands of that tenant's clients, without their changes, which can have other tenants' data.
	Tenant string
	// Tables, unless it is empty, selects the changes of these tables, and the records that have one.
	Tables []*wire.ExportedTable
	// RowCount counts the records or the exported rows of a page, and Entities has the entities that they name, some repeatedly.
	RowCount int
	Entities []string

	// versions are those of the current record, which begins at recordOffset of the output.
	versions     []*schema.Module
	recordOffset int
	// rowFields caches getRowFields.
	rowFields map[*wire.Table][]*wire.Field
}

func (c *Converter) isVisible(version *schema.Module) bool {
	return len(c.Modules) == 0 || version != nil && slices.Contains(c.Modules, version.Manifest.Module)
}

func splitEntity(entity []byte) (entityType, id []byte) {
	entityType, id, _ = bytes.Cut(entity, []byte{':'})
	return entityType, id
}

// findOwner returns the version that declares the type of entity, or nil. No two modules declare one type.
func (c *Converter) findOwner(entity []byte) *schema.Module {
	entityType, _ := splitEntity(entity)
	for _, version := range c.versions {
		if version.HasEntityType(string(entityType)) {
			return version
		}
	}
	if len(c.versions) == 1 { // An expiry of protocol 4 may have deleted a row of an entity type that its version lacks.
		return c.versions[0]
	}
	return nil
}

func (c *Converter) isSelected(change Change) bool {
	entityType, _ := splitEntity(change.Entity)
	isListed := len(c.Tables) == 0 || slices.ContainsFunc(c.Tables, func(table *wire.ExportedTable) bool {
		return table.EntityType == string(entityType) && table.Name == string(change.Table)
	})
	return isListed && (len(c.Modules) == 0 || c.isVisible(c.findOwner(change.Entity)))
}

func (c *Converter) loadVersions(codeHashes [][]byte) error {
	c.versions = c.versions[:0]
	for _, codeHash := range codeHashes {
		version, err := c.GetVersion(codeHash)
		if err != nil {
			return err
		}
		c.versions = append(c.versions, version)
	}
	return nil
}

// appendSeparator precedes each member of an object and each element of an array.
func appendSeparator(output []byte) []byte {
	if last := output[len(output)-1]; last == '{' || last == '[' {
		return output
	}
	return append(output, ',')
}

func appendName(output []byte, name string) []byte {
	return append(append(append(appendSeparator(output), '"'), name...), '"', ':')
}

func appendText[T string | []byte](output []byte, name string, text T) []byte {
	output, _ = jsontext.AppendQuote(appendName(output, name), text) // Only a rejection can have invalid UTF-8.
	return output
}

func appendNumber(output []byte, name string, number uint64) []byte {
	return strconv.AppendUint(appendName(output, name), number, 10)
}

func appendBase64(output []byte, name string, data []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(appendName(output, name), '"'), data), '"')
}

func appendTime(output []byte, name string, unixNanos int64) []byte {
	output = append(appendName(output, name), '"')
	return append(time.Unix(0, unixNanos).UTC().AppendFormat(output, time.RFC3339Nano), '"')
}

func appendCommandID(output, id []byte) []byte {
	var padded uuid.UUID
	copy(padded[:], id)
	return appendText(output, "command_id", padded.String())
}

// appendKey keeps keys distinct that are not text.
func appendKey(output, key []byte) []byte {
	if utf8.Valid(key) {
		return appendText(output, "key", key)
	}
	return appendBase64(appendText(output, "key", ""), "key_base64", key)
}

// appendValue appends a value that JSON cannot hold in binary form, so that one row never stops the feed.
func (c *Converter) appendValue(output []byte, name string, fields []*wire.Field, encoded []byte) []byte {
	err := schema.CheckRepresentable(fields, encoded)
	if err == nil {
		var extended []byte
		extended, err = schema.AppendJSON(appendName(output, name), fields, encoded)
		if err == nil && len(extended)-c.recordOffset <= maxRecordJSONBytes {
			return extended
		} else if err == nil {
			err = fmt.Errorf("the JSON exceeds %d bytes", maxRecordJSONBytes)
		}
	}
	return appendBase64(appendText(output, name+"_error", err.Error()), name+"_base64", encoded)
}

// AppendRecord appends record as an element of an array, and reports whether it is selected.
func (c *Converter) AppendRecord(output []byte, record *Record) (_ []byte, isSelected bool, err error) {
	if c.Tenant != "" {
		if !audit.IsTenantsCommand(c.Tenant, record.Kind, record.CommandID, record.Caller) {
			return output, false, nil
		}
		answer := *record
		answer.Changes, answer.Effects, answer.Sends, answer.Timers, record = nil, nil, nil, nil, &answer
	}
	if err := c.loadVersions(record.CodeHashes); err != nil {
		return nil, false, err
	}
	if len(c.Modules) > 0 && !slices.ContainsFunc(c.versions, c.isVisible) ||
		len(c.Tables) > 0 && !slices.ContainsFunc(record.Changes, c.isSelected) {
		return output, false, nil
	}
	c.recordOffset = len(output)
	output = c.appendIdentity(append(appendSeparator(output), '{'), record)
	if len(c.versions) > 0 && c.isVisible(c.versions[0]) {
		if output, err = c.appendRun(output, record); err != nil {
			return nil, false, err
		}
	}
	output = append(appendName(c.appendSends(output, record.Sends), "changes"), '[')
	for _, change := range record.Changes {
		if !c.isSelected(change) {
			continue
		}
		if output, err = c.appendChange(output, change); err != nil {
			return nil, false, fmt.Errorf("leaf %d: %w", record.LeafIndex, err)
		}
	}
	output = c.appendEffects(append(output, ']'), record.Effects)
	return append(c.appendTimers(output, record.Timers), '}'), true, nil
}

func (c *Converter) appendIdentity(output []byte, record *Record) []byte {
	output = appendNumber(appendNumber(output, "partition", uint64(c.Partition)), "leaf_index", record.LeafIndex)
	output = append(strconv.AppendUint(append(appendName(output, "epoch"), '"'), record.Epoch, 10), '"')
	output = appendNumber(output, "log_index", record.LogIndex)
	output = c.appendCursor(output, record.GetPosition())
	output = appendTime(appendText(output, "kind", record.Kind.String()), "time", record.UnixNanos)
	if id := record.CommandID; len(id) == len(uuid.UUID{}) && record.Kind != audit.KindEffectResult {
		if output = appendCommandID(output, id); id[6]>>4 == sentIDVersion {
			output = append(appendName(output, "is_sent"), "true"...)
		}
	}
	if len(record.Caller) > 0 {
		output = appendCaller(output, record.Caller)
	}
	if record.ReferenceVersion != 0 {
		output = appendNumber(output, "reference_version", record.ReferenceVersion)
	}
	if record.HasDecision {
		output = appendNumber(append(appendName(output, "decision"), '{'), "partition", record.DeciderPartition)
		output = append(appendNumber(output, "leaf_index", record.DeciderLeafIndex), '}')
	}
	return output
}

func appendCaller(output []byte, caller wire.Caller) []byte {
	output = appendText(append(appendName(output, "caller"), '{'), "subject", caller.GetSubject())
	if caller.HasTenant() {
		output = appendText(output, "tenant", caller.GetTenant())
	}
	output = append(appendName(output, "roles"), '[')
	for role := range caller.ListRoles() {
		output, _ = jsontext.AppendQuote(appendSeparator(output), role) // A role is ASCII.
	}
	return append(output, ']', '}')
}

func (c *Converter) appendCursor(output []byte, position Position) []byte {
	return append(AppendCursor(append(appendName(output, "cursor"), '"'), c.Partition, position), '"')
}

func appendVersion(output []byte, version *schema.Module, codeHash []byte) []byte {
	output = appendName(appendText(output, "module", version.Manifest.Module), "code_hash")
	return append(hex.AppendEncode(append(output, '"'), codeHash), '"')
}

// appendRun appends the members that belong to the module of the record's handler.
func (c *Converter) appendRun(output []byte, record *Record) ([]byte, error) {
	version := c.versions[0]
	if output = appendVersion(output, version, record.CodeHashes[0]); len(c.versions) > 1 {
		output = append(appendName(output, "callees"), '[')
		for index := 1; index < len(c.versions); index++ {
			output = appendVersion(append(appendSeparator(output), '{'), c.versions[index], record.CodeHashes[index])
			output = append(output, '}')
		}
		output = append(output, ']')
	}
	if len(record.Handler) > 0 {
		output = appendText(output, "handler", record.Handler)
	}
	if len(record.Home) > 0 {
		output = appendText(output, "home", record.Home)
		c.addEntity(record.Home)
	}
	if record.HasResult {
		handler := version.GetHandler(string(record.Handler))
		if handler == nil {
			return nil, fmt.Errorf("leaf %d: version %x lacks handler %q", record.LeafIndex, record.CodeHashes[0], record.Handler)
		}
		output = c.appendValue(output, "result", handler.Result, record.Result)
	}
	if record.IsRejected {
		output = appendText(append(appendName(output, "rejection"), '{'), "code", record.RejectionCode)
		output = append(appendText(output, "message", record.RejectionMessage), '}')
	}
	if outcome := record.EffectOutcome; outcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED {
		output = c.appendEffect(append(appendName(output, "effect_result"), '{'), record.EffectResult)
		name := strings.ToLower(strings.TrimPrefix(outcome.String(), "EFFECT_OUTCOME_"))
		output = append(appendText(output, "outcome", name), '}')
	}
	return output, nil
}

// appendList appends the listed items as an array of objects, or nothing if there are none.
func appendList[T any](
	output []byte, name string, items []T, isListed func(T) bool, appendMembers func([]byte, T) []byte,
) []byte {
	if !slices.ContainsFunc(items, isListed) {
		return output
	}
	output = append(appendName(output, name), '[')
	for _, item := range items {
		if isListed(item) {
			output = append(appendMembers(append(appendSeparator(output), '{'), item), '}')
		}
	}
	return append(output, ']')
}

// addEntity omits an entity that is among the last few, as a record's home and a busy provider are.
func (c *Converter) addEntity(entity []byte) {
	const recentCount = 4
	for _, recent := range c.Entities[max(len(c.Entities)-recentCount, 0):] {
		if recent == string(entity) {
			return
		}
	}
	c.Entities = append(c.Entities, string(entity))
}

func (c *Converter) appendEntity(output, entity []byte) []byte {
	c.addEntity(entity)
	entityType, id := splitEntity(entity)
	return appendText(appendText(output, "entity_type", entityType), "entity_id", id)
}

func (c *Converter) appendEffect(output []byte, effect Effect) []byte {
	return appendText(c.appendEntity(appendText(output, "effect", effect.Name), effect.Entity), "key", effect.Key)
}

func appendSend(output []byte, send Send) []byte {
	output = appendText(appendCommandID(output, send.CommandID), "module", send.Module)
	return appendText(output, "handler", send.Handler)
}

func (c *Converter) appendSends(output []byte, sends []Send) []byte {
	isListed := func(send Send) bool {
		return len(c.Modules) == 0 || slices.Contains(c.Modules, string(send.SenderModule))
	}
	return appendList(output, "sends", sends, isListed, appendSend)
}

func (c *Converter) appendEffects(output []byte, effects []Effect) []byte {
	isListed := func(effect Effect) bool { return c.isVisible(c.findOwner(effect.Entity)) }
	return appendList(output, "effects", effects, isListed, c.appendEffect)
}

func (c *Converter) appendTimers(output []byte, timers []Timer) []byte {
	isListed := func(timer Timer) bool { return c.isVisible(c.findOwner(timer.Entity)) }
	return appendList(output, "timers", timers, isListed, func(output []byte, timer Timer) []byte {
		name, key, _ := bytes.Cut(timer.Key, []byte{':'})
		if output = appendKey(appendText(c.appendEntity(output, timer.Entity), "timer", name), key); timer.IsCancelled {
			return append(appendName(output, "is_cancelled"), "true"...)
		}
		return appendSend(appendTime(output, "due_at", timer.DueUnixNanos), timer.Send)
	})
}

func (c *Converter) appendChange(output []byte, change Change) ([]byte, error) {
	entityType, _ := splitEntity(change.Entity)
	var table *wire.Table
	owner := c.findOwner(change.Entity)
	if owner != nil {
		table = owner.GetTables(string(entityType))[string(change.Table)]
	}
	if owner == nil || table == nil && !change.IsDeleted {
		return nil, fmt.Errorf("none of %d versions declares the table %s/%s", len(c.versions), entityType, change.Table)
	}
	output = appendText(append(appendSeparator(output), '{'), "module", owner.Manifest.Module)
	output = appendKey(appendText(c.appendEntity(output, change.Entity), "table", change.Table), change.Key)
	if change.IsDeleted {
		return append(appendName(output, "is_deleted"), "true}"...), nil
	}
	fields := c.getRowFields(owner, entityType, table)
	if hasUndeclaredField(fields, change.Row) {
		c.HasUndeclaredField = true
		output = appendText(output, "row_error", "the row has a field that no known version of its module declares")
		return append(appendBase64(output, "row_base64", change.Row), '}'), nil
	}
	return append(c.appendValue(output, "row", fields, change.Row), '}'), nil
}
