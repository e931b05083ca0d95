package sdk

// A declared update is the only definition of what the results that it accepts do. The SDK compiles it into the callback,
// ahead of the author's function, which therefore never receives those results. A runtime that runs the callback, one that
// evaluates the update without the module, and package sdktest all use package rowupdate, so they store the same rows.
// Comparing an update with a hand-written callback instead can only sample the callback's branches.

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/rowupdate"
)

// RowUpdate is what an applied intent does in its ordinary case. The runtime evaluates it without running the module.
//
// A statement is a field, an operator and an operand, with spaces between them. A field is "TABLE.FIELD" for one of Rows,
// or "payload.FIELD". It is a top-level integer or bool, named as in its tag. An operand is a field, an integer, true or false.
type RowUpdate struct {
	// Rows are at most 4 rows of the intent's entity, each in another table. In a key template, "{field}"
	// is a string field of the payload, and "{#field}" is that field as a part of an [EffectKey].
	Rows []RowDeclaration
	// Conditions have the operator == or !=, as in "payload.revision == 0".
	Conditions []string
	// Assignments have the operator =, += or -=, as in "account.settled_cents += payload.amount_cents". They run in order.
	Assignments []string
}

// UpdateWhenApplied makes update handle the intents that the gateway has applied, instead of the callback's function.
//
// The function receives every other result. Those are the declined intents, and the applied ones for which a row
// is missing, a condition is false, a value overflows its field, or a row or the payload exceeds 16 KiB.
func (h Handler) UpdateWhenApplied(update RowUpdate) Handler {
	h.bindUpdate = update.bindToCallback
	return h
}

// rowSource is a Table or a Record.
type rowSource interface {
	getCompiledBinding() *guest.Binding
	// allocateRow returns the address of a zero row.
	allocateRow() unsafe.Pointer
}

func (b *binding) getCompiledBinding() *guest.Binding { return &b.compiled }
func (*Table[Row]) allocateRow() unsafe.Pointer       { return unsafe.Pointer(new(Row)) }
func (*Record[Row]) allocateRow() unsafe.Pointer      { return unsafe.Pointer(new(Row)) }

// bindToCallback adds u to the effect of handler, and returns the callback that begins with u.
func (u RowUpdate) bindToCallback(program *guest.Program, handler Handler) (guest.Handler, error) {
	bound := handler.compiled
	if bound.Kind != guest.KindCallback || handler.settlement != (Settlement{}) {
		return bound, errors.New("only a callback can have UpdateWhenApplied, and not one from OnUpdate")
	}
	effectIndex := slices.IndexFunc(program.Effects, func(effect guest.Effect) bool { return effect.Name == handler.effectName })
	if effectIndex < 0 {
		return bound, nil // bindToEffect reports it.
	}
	effect := &program.Effects[effectIndex]
	effect.AppliedUpdate = &guest.RowUpdate{Conditions: u.Conditions, Assignments: u.Assignments}
	declaration := rowupdate.Declaration{Payload: listUpdateFields(effect.Payload), Conditions: u.Conditions, Assignments: u.Assignments}
	for _, row := range u.Rows {
		if row.entityType != handler.effectEntityType {
			return bound, errors.New(`table "` + row.table + `" belongs to entity type "` + row.entityType + `", expected that of the effect`)
		}
		effect.AppliedUpdate.Rows = append(effect.AppliedUpdate.Rows, guest.RowDeclaration{Table: row.table, KeyTemplate: row.keyTemplate})
		declaration.Rows = append(declaration.Rows, rowupdate.Row{
			Table: row.table, KeyTemplate: row.keyTemplate, Fields: listUpdateFields(row.source.getCompiledBinding().Plan),
		})
	}
	update, err := rowupdate.Compile(&declaration)
	rows, runFunction := slices.Clone(u.Rows), bound.Run
	bound.Run = func(call *guest.Call, request []byte) ([]byte, error) {
		if applyUpdate(call, update, rows, request) {
			return nil, nil
		}
		return runFunction(call, request)
	}
	return bound, err
}

func listUpdateFields(plan *codec.Plan) (fields []rowupdate.Field) {
	for _, field := range plan.Fields {
		kind := rowupdate.KindOther
		switch {
		case field.Repeated:
		case field.Kind == codec.KindBool:
			kind = rowupdate.KindBool
		case field.Kind == codec.KindInt:
			kind = rowupdate.KindInt
		case field.Kind == codec.KindUint:
			kind = rowupdate.KindUint
		case field.Kind == codec.KindString:
			kind = rowupdate.KindString
		}
		fields = append(fields, rowupdate.Field{Name: field.Name, Number: uint32(field.Number), Kind: kind, BitSize: 8 * uint32(field.Size)})
	}
	return fields
}

// applyUpdate reports whether update accepts the result in request, a guest.CallbackRequest. Only then does it write rows.
func applyUpdate(call *guest.Call, update *rowupdate.Update, rows []RowDeclaration, request []byte) bool {
	entityID, payload, isApplied := guest.ReadCallbackRequest(request)
	if !isApplied {
		return false
	}
	var keys [rowupdate.MaxRowCount]string
	var encodedRows [rowupdate.MaxRowCount][]byte
	for index, declared := range rows {
		table, row := declared.source.getCompiledBinding(), declared.source.allocateRow()
		keys[index] = string(update.AppendKey(nil, index, payload))
		// No row has a longer key, and reading one would fail the callback.
		if len(keys[index]) > MaxKeyBytes || !call.Get(table, entityID, keys[index], row) {
			return false
		}
		encodedRows[index] = table.Plan.Append(nil, row)
	}
	var values rowupdate.Values
	if !update.Evaluate(&values, payload, encodedRows[:len(rows)]) {
		return false
	}
	for index, declared := range rows {
		if update.IsWritten(index) {
			table, row := declared.source.getCompiledBinding(), declared.source.allocateRow()
			table.DecodeRow(update.AppendRow(nil, index, encodedRows[index], &values), row)
			call.Put(table, entityID, keys[index], row)
		}
	}
	return true
}
