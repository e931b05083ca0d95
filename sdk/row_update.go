package sdk

import (
	"errors"

	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// RowUpdate states what a callback does in its ordinary case, so that the runtime can read its rows ahead.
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

// UpdateWhenApplied declares what a callback does for an intent that the gateway has applied.
//
// The callback always runs, except under protocol version 4. There update replaces it, unless a row is missing, a
// condition is false or a value overflows its field. So it must itself do exactly what update does, wherever update applies.
// Package sdktest runs both for each result, and the build for generated ones. Either fails if they differ.
func (h Handler) UpdateWhenApplied(update RowUpdate) Handler {
	h.appliedUpdate = &update
	return h
}

// bindUpdate leaves the statements unchecked: the build and sdktest check them, outside the Wasm binary.
func (b *programBuilder) bindUpdate(handler *Handler) error {
	if handler.compiled.Kind != guest.KindCallback || handler.settlement != (Settlement{}) {
		return errors.New("only a callback can have UpdateWhenApplied, and not one from OnUpdate")
	}
	update := &guest.RowUpdate{Conditions: handler.appliedUpdate.Conditions, Assignments: handler.appliedUpdate.Assignments}
	for _, row := range handler.appliedUpdate.Rows {
		if row.entityType != handler.effectEntityType {
			return errors.New(`table "` + row.table + `" belongs to entity type "` + row.entityType + `", expected that of the effect`)
		}
		update.Rows = append(update.Rows, guest.RowDeclaration{Table: row.table, KeyTemplate: row.keyTemplate})
	}
	for index := range b.program.Effects {
		if effect := &b.program.Effects[index]; effect.Name == handler.effectName {
			effect.AppliedUpdate = update
		}
	}
	return nil
}
