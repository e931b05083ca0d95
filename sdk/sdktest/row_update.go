package sdktest

// A cluster runs either a callback or its sdk.RowUpdate, and which one depends on its protocol version. The harness runs both.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/rowupdate"
)

var updateKinds = map[codec.Kind]rowupdate.Kind{
	codec.KindBool: rowupdate.KindBool, codec.KindInt: rowupdate.KindInt,
	codec.KindUint: rowupdate.KindUint, codec.KindString: rowupdate.KindString,
}

func listUpdateFields(plan *codec.Plan) (fields []rowupdate.Field) {
	for _, field := range plan.Fields {
		if !field.Repeated {
			fields = append(fields, rowupdate.Field{
				Name: field.Name, Number: uint32(field.Number), Kind: updateKinds[field.Kind], BitSize: 8 * uint32(field.Size),
			})
		}
	}
	return fields
}

// compileUpdates returns the updates of program by effect.
func compileUpdates(program *guest.Program) (map[string]*rowupdate.Update, error) {
	updates := map[string]*rowupdate.Update{}
	for _, effect := range program.Effects {
		declared := effect.AppliedUpdate
		if declared == nil {
			continue
		}
		ownerIndex := slices.IndexFunc(program.EntityTypes, func(entityType guest.EntityType) bool {
			return slices.ContainsFunc(entityType.Effects, func(other guest.Effect) bool { return other.Name == effect.Name })
		})
		tables := program.EntityTypes[ownerIndex].Tables
		declaration := rowupdate.Declaration{
			Payload: listUpdateFields(effect.Payload), Conditions: declared.Conditions, Assignments: declared.Assignments,
		}
		for _, row := range declared.Rows {
			table := tables[slices.IndexFunc(tables, func(table guest.Table) bool { return table.Name == row.Table })]
			declaration.Rows = append(declaration.Rows, rowupdate.Row{
				Table: row.Table, KeyTemplate: row.KeyTemplate, IsRecord: table.Kind == guest.KindRecord, Fields: listUpdateFields(table.Row),
			})
		}
		var err error
		if updates[effect.Name], err = rowupdate.Compile(&declaration); err != nil {
			return nil, fmt.Errorf("update of effect %q: %w", effect.Name, err)
		}
	}
	return updates, nil
}

// evaluateUpdate returns the rows that the update of intent's effect writes, or nil if none applies.
func (h *Harness) evaluateUpdate(intent Intent) map[rowAddress]string {
	update, payload := h.updates[intent.Effect], []byte(intent.payload)
	if update == nil {
		return nil
	}
	var addresses []rowAddress
	var rows [][]byte
	for index := range update.GetRowCount() {
		address := rowAddress{intent.EntityType + ":" + intent.EntityID, update.GetTable(index), string(update.AppendKey(nil, index, payload))}
		row, found := h.rows[address]
		if !found {
			return nil
		}
		addresses, rows = append(addresses, address), append(rows, []byte(row))
	}
	var values rowupdate.Values
	if !update.Evaluate(&values, payload, rows) {
		return nil
	}
	written := map[rowAddress]string{}
	for index, address := range addresses {
		if update.IsWritten(index) {
			written[address] = string(update.AppendRow(nil, index, rows[index], &values))
		}
	}
	return written
}

// findUpdateDifference describes how the uncommitted run of a callback differs from updatedRows, or returns "".
func (t *transaction) findUpdateDifference(updatedRows map[rowAddress]string, err error) string {
	switch {
	case err != nil:
		return "fails: " + err.Error()
	case len(t.intents) > 0 || t.sendCount > 0:
		return "emits an intent, sends a command or sets a timer"
	}
	var differences []string
	for _, address := range slices.AppendSeq(slices.Collect(maps.Keys(updatedRows)), maps.Keys(t.writes)) {
		expected, isExpected := updatedRows[address]
		if !isExpected {
			expected, isExpected = t.harness.rows[address]
		}
		if actual, found := t.readRow(address); found != isExpected || actual != expected {
			differences = append(differences, fmt.Sprintf("leaves row %v as %x, and the update as %x", address, actual, expected))
		}
	}
	if len(differences) == 0 {
		return ""
	}
	return slices.Min(differences)
}
