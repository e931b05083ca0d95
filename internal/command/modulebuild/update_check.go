package modulebuild

// A declared update replaces the run of its callback, so a cluster never compares them. The build does, on generated
// payloads and rows for which the update applies. An author's tests may deliver no result, or only the ordinary one.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/rowupdate"
)

// updateCaseCount gives a field each of a few hundred literals several times.
const updateCaseCount = 8192

var errExtraOutput = errors.New("emits an intent, sends a command, changes a timer or calls a module")

// checkDeclaredUpdates returns an error if a callback of artifact, which was built from directory, differs from its update.
func checkDeclaredUpdates(ctx context.Context, directory string, artifact *wire.Artifact, loader execution.Loader) error {
	module, err := schema.CompileShared(artifact.Manifest)
	if err != nil {
		return err
	}
	for _, effect := range module.Manifest.Effects {
		update := module.GetAppliedUpdate(effect.Name)
		if update == nil {
			continue
		}
		check := updateCheck{module: module, effect: effect, update: update}
		if check.values, err = newValueGenerator(ctx, directory); err != nil {
			return err
		}
		if check.program, err = loader.Load(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil }); err != nil {
			return err
		}
		for number := 0; number < updateCaseCount && ctx.Err() == nil; number++ {
			if err := check.compareCase(); err != nil {
				return fmt.Errorf("callback %s differs from its UpdateWhenApplied: %w\n"+
					"Make them agree, exclude this case with one of the update's Conditions, or remove the update", effect.Callback, err)
			}
		}
	}
	return ctx.Err()
}

type updateCheck struct {
	module  *schema.Module
	effect  *wire.Effect
	update  *schema.AppliedUpdate
	program execution.Program
	values  *valueGenerator
}

// rowAddress has the entity of a reference table as its table.
type rowAddress struct{ table, key string }

func makeRowAddress(entity, table, key []byte) rowAddress {
	if string(table) == schema.ReferenceTableName {
		table = entity
	}
	return rowAddress{string(table), string(key)}
}

func (c *updateCheck) getRowFields(table string) []*wire.Field {
	if schema.IsReferenceEntity(c.module, table) {
		entityType, _ := placement.ParseEntity(table)
		return c.module.GetTableIndex(entityType).GetValue(schema.ReferenceTableName).GetRow()
	}
	return c.module.GetTableIndex(c.update.EntityType).GetValue(table).GetRow()
}

func encodeStruct(fields []*wire.Field, values map[string]any) ([]byte, error) {
	encoded, err := json.Marshal(values)
	if err != nil {
		return nil, err
	}
	return schema.EncodeJSON(fields, encoded)
}

// formatStruct is equal for two encodings of one value. It takes nil for a row that does not exist.
func formatStruct(fields []*wire.Field, encoded []byte) string {
	if encoded == nil {
		return "absent"
	}
	decoded, err := schema.DecodeToJSON(fields, encoded)
	if err != nil {
		return fmt.Sprintf("%x", encoded)
	}
	return string(decoded)
}

// generateCase returns a payload, and then each declared row.
func (c *updateCheck) generateCase() (encodedSources [][]byte, err error) {
	names, fieldsByName := []string{"payload"}, map[string][]*wire.Field{"payload": c.effect.Payload}
	for index := range c.update.GetRowCount() {
		table := c.update.GetTable(index)
		names, fieldsByName[table] = append(names, table), c.getRowFields(table)
	}
	c.values.beginCase()
	sources := map[string]map[string]any{}
	for _, name := range names {
		sources[name] = c.values.generateStruct(fieldsByName[name])
	}
	satisfyConditions(sources, fieldsByName, c.effect.AppliedUpdate.Conditions)
	for _, name := range names {
		encoded, err := encodeStruct(fieldsByName[name], sources[name])
		if err != nil {
			return nil, err
		}
		encodedSources = append(encodedSources, append([]byte{}, encoded...))
	}
	return encodedSources, nil
}

func (c *updateCheck) compareCase() error {
	sources, err := c.generateCase()
	var values rowupdate.Values
	if err != nil || !c.update.Evaluate(&values, sources[0], sources[1:]) {
		return nil //nolint:nilerr // A condition has given a field a value outside its range.
	}
	host := &updateHost{check: c, rows: map[rowAddress][]byte{}, expected: map[rowAddress][]byte{}}
	inputs := "payload " + formatStruct(c.effect.Payload, sources[0])
	for index, row := range sources[1:] {
		address := rowAddress{c.update.GetTable(index), string(c.update.AppendKey(nil, index, sources[0]))}
		host.rows[address], host.expected[address] = row, row
		if c.update.IsWritten(index) {
			host.expected[address] = c.update.AppendRow([]byte{}, index, row, &values)
		}
		inputs += ", and row " + formatStruct(c.getRowFields(address.table), row) + " of " + address.table
	}
	if difference := host.findDifference(sources[0]); difference != "" {
		return fmt.Errorf("with %s, the callback %s", inputs, difference)
	}
	return nil
}

// updateHost has the rows of one entity, under any ID: a callback may take that from its payload.
type updateHost struct {
	check *updateCheck
	// rows has each row that is declared or has been accessed, or nil if it does not exist. expected has them after the update.
	rows, expected map[rowAddress][]byte
	// hasBlindWrite is true after the write of a row that was neither declared nor read.
	hasBlindWrite bool
	scannedTables []string
}

// findDifference runs the callback, and returns "" if it agrees with the update.
func (h *updateHost) findDifference(payload []byte) string {
	c := h.check
	invocation := &execution.Invocation{
		HandlerIndex: c.module.GetHandler(c.effect.Callback).Index, UnixNanos: c.values.generateUnixNanos(),
		ReferenceAccess: execution.ReferenceAccessFull, LimitsInstructions: true,
		Request: wire.Marshal(&wire.CallbackRequest{
			Payload: payload, Applied: true, Key: "key", EntityId: "entity", Detail: c.values.generateString(), Body: []byte(c.values.generateString()),
		}),
	}
	switch outcome, err := c.program.Invoke(invocation, h); {
	case err != nil:
		return err.Error()
	case outcome.Rejection != nil:
		return "ends with " + formatEnding(outcome.Rejection.Code, outcome.Rejection.Message)
	case h.hasBlindWrite && !c.values.hasEqualStrings:
		return "" // A row may repeat its key in a field, from which the callback takes it.
	}
	var differences []string
	for address := range h.rows {
		fields, actual, expected := c.getRowFields(address.table), h.rows[address], h.expected[address]
		if (actual == nil) == (expected == nil) && bytes.Equal(actual, expected) {
			continue
		}
		if actualText, expectedText := formatStruct(fields, actual), formatStruct(fields, expected); actualText != expectedText {
			differences = append(differences, fmt.Sprintf("leaves row %q of %s as %s, and the update as %s", address.key, address.table, actualText, expectedText))
		}
	}
	if len(differences) == 0 {
		return ""
	}
	return slices.Min(differences)
}

// Get generates half of the rows that the update does not declare, since the callback must not depend on them.
func (h *updateHost) Get(entity, table, key []byte) (row []byte, isFound bool, err error) {
	address := makeRowAddress(entity, table, key)
	row, isKnown := h.rows[address]
	if fields, values := h.check.getRowFields(address.table), h.check.values; !isKnown && len(fields) > 0 && values.random.IntN(2) == 0 {
		row, err = encodeStruct(fields, values.generateStruct(fields))
		row = append([]byte{}, row...)
	}
	if !isKnown {
		h.rows[address], h.expected[address] = row, row
	}
	return row, row != nil, err
}

// Scan may generate one more row in the range, unless an earlier scan of the table has. A callback that reads all pages must end.
func (h *updateHost) Scan(entity, table, start, end []byte, limit int) (rows []execution.Row, err error) {
	scanned := makeRowAddress(entity, table, nil).table
	if !slices.Contains(h.scannedTables, scanned) {
		h.scannedTables = append(h.scannedTables, scanned)
		if _, _, err := h.Get(entity, table, slices.Concat(start, []byte(h.check.values.generateString()))); err != nil {
			return nil, err
		}
	}
	for address, row := range h.rows {
		if row != nil && address.table == scanned && address.key >= string(start) && (len(end) == 0 || address.key < string(end)) {
			rows = append(rows, execution.Row{Key: address.key, Value: row})
		}
	}
	slices.SortFunc(rows, func(a, b execution.Row) int { return strings.Compare(a.Key, b.Key) })
	return rows[:min(len(rows), max(limit, 0))], nil
}

func (h *updateHost) writeRow(table, key, row []byte) error {
	address := rowAddress{string(table), string(key)}
	if _, isKnown := h.rows[address]; !isKnown {
		h.hasBlindWrite = true
		if row == nil {
			h.expected[address] = []byte{} // A deletion differs only if the row exists.
		}
	}
	h.rows[address] = row
	return nil
}

func (h *updateHost) Put(_, table, key, value []byte) error {
	return h.writeRow(table, key, append([]byte{}, value...))
}

func (h *updateHost) Delete(_, table, key []byte) error       { return h.writeRow(table, key, nil) }
func (*updateHost) Emit(_, _, _, _ []byte) error              { return errExtraOutput }
func (*updateHost) Send(_, _ []byte) error                    { return errExtraOutput }
func (*updateHost) SetTimer(_, _, _, _ []byte, _ int64) error { return errExtraOutput }
func (*updateHost) CancelTimer(_, _ []byte) (bool, error)     { return false, errExtraOutput }
func (*updateHost) Call(_, _ []byte, _ uint64) (execution.Outcome, error) {
	return execution.Outcome{}, errExtraOutput
}
