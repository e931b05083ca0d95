package sdk

import (
	"errors"
	"reflect"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// ReferenceTable holds rows that change rarely, such as prices. Every partition has a copy, which
// handlers read without a lock and without declaring it. One run sees one version of all reference tables.
//
// Only a command whose one declaration is [ReferenceTable.Declare] can write. Its receipt is
// issued once every partition reads its writes.
type ReferenceTable[Row any] struct {
	rows       Table[Row]
	entityType *EntityType
}

// AnyReferenceTable is a *[ReferenceTable] of any row type.
type AnyReferenceTable interface{ getEntityType() *EntityType }

// NewReferenceTable declares a reference table. The name is permanent, and no entity type of the cluster may
// have it. Assign the result to a package-level variable and list it in [Module.ReferenceTables].
func NewReferenceTable[Row any](name string) *ReferenceTable[Row] {
	entityType := NewEntityType(name)
	rows := entityType.addTable(guest.ReferenceTableName, guest.KindReference, reflect.TypeFor[Row]())
	return &ReferenceTable[Row]{Table[Row]{rows}, entityType}
}

func (t *ReferenceTable[Row]) getEntityType() *EntityType { return t.entityType }

// Declare makes the table the home of a handler, which can then declare nothing else.
// Such a command can read and write reference tables and send commands, but can access no entity.
func (t *ReferenceTable[Row]) Declare() EntityDeclaration {
	return t.entityType.Declare(guest.ReferenceEntityID)
}

// Get returns a row, or the zero Row and false. It sees the handler's own writes.
func (t *ReferenceTable[Row]) Get(ctx *Context, key string) (row Row, found bool) {
	if ctx.call.ReferenceAccess == guest.ReferenceAccessFull && len(key) <= MaxKeyBytes {
		found = ctx.call.Get(&t.rows.compiled, guest.ReferenceEntityID, key, unsafe.Pointer(&row))
	}
	return row, found
}

// Scan returns one page of rows in ascending key order. It sees the handler's own writes.
func (t *ReferenceTable[Row]) Scan(ctx *Context, keys Range) Page[Row] {
	if ctx.call.ReferenceAccess == guest.ReferenceAccessNone {
		return Page[Row]{}
	}
	return t.rows.Scan(ctx, guest.ReferenceEntityID, keys)
}

// Put creates or replaces a row.
func (t *ReferenceTable[Row]) Put(ctx *Context, key string, row Row) {
	ctx.call.RequireReferenceAccess()
	t.rows.Put(ctx, guest.ReferenceEntityID, key, row)
}

// Delete removes a row if it exists.
func (t *ReferenceTable[Row]) Delete(ctx *Context, key string) {
	ctx.call.RequireReferenceAccess()
	t.rows.Delete(ctx, guest.ReferenceEntityID, key)
}

func (b *programBuilder) addReferenceTable(entityType *EntityType) error {
	if err := b.reserveName("entity", entityType.name); err != nil {
		return err
	}
	b.usedNames["reference "+entityType.name] = true
	b.program.EntityTypes = append(b.program.EntityTypes,
		guest.EntityType{Name: entityType.name, Tables: entityType.tables})
	return entityType.err
}

func (b *programBuilder) checkReferenceDeclarations(entities []guest.EntityDeclaration) error {
	for _, entity := range entities {
		switch name := entity.EntityType; {
		case !b.usedNames["entity "+name] && entity.IDTemplate == guest.ReferenceEntityID:
			return errors.New(`reference table "` + name + `" is missing from Module.ReferenceTables`)
		case b.usedNames["reference "+name] && len(entities) > 1:
			return errors.New(`reference table "` + name + `" must be the only declaration; reading it needs none`)
		}
	}
	return nil
}
