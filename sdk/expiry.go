package sdk

import (
	"errors"
	"reflect"
	"slices"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// GetExpiryFloor returns the module's expiry floor in Unix seconds, or 0 if no operator has set a retention.
// Rows whose time is below it may have been deleted, so refuse every command whose row would have such a time.
//
// It is above the time of every expired row of an entity that the handler accesses. Partitions can differ slightly.
func (c *Context) GetExpiryFloor() int64 { return c.call.ExpiryFloorUnixSeconds }

// ExpiringRow is a row that the runtime offers to the expiry handler of its table.
type ExpiringRow[Row any] struct {
	EntityID string
	Key      string
	Row      Row
	// UnixSeconds is the row's time. If its time field is 0, it is the time since which the module has had both a floor and that field.
	UnixSeconds int64
}

// ExpiryDecision is the result of an expiry handler. The zero value deletes the row.
type ExpiryDecision struct {
	// Keep leaves the row for the next pass.
	Keep bool `quorate:"1,keep"`
	// Dependents are at most 16 rows of any entities, which one transaction deletes with the row.
	// If one of them must stay, they all stay, and so does the row.
	Dependents []DependentRow `quorate:"2,dependents"`
}

// DependentRow is the result of [Table.NameDependent].
type DependentRow struct {
	Entity string `quorate:"1,entity"`
	Table  string `quorate:"2,table"`
	Key    string `quorate:"3,key"`
	// NeedsCheck offers the row to the expiry handler of its own table first. That handler can keep it,
	// which also keeps its owner until the next pass. It can name no further dependents.
	NeedsCheck bool `quorate:"4,needs_check"`
}

// NameDependent names a row for [ExpiryDecision.Dependents]. Its table needs an [Table.ExpiryHandler].
func (t *Table[Row]) NameDependent(entityID, key string) DependentRow {
	return DependentRow{Entity: t.compiled.EntityPrefix + entityID, Table: t.compiled.Name, Key: key}
}

// ExpiryHandler lets the rows of the table expire, once an operator has given the module a retention. List it in
// [Module.Handlers]. From its deployment on, every version of the module that has the table needs one for it.
//
// timeField names a top-level int64 field of Row, as in its tag, that holds Unix seconds. Set it in every new row.
// The runtime offers each row whose time is below [Context.GetExpiryFloor] to function, and deletes it unless that keeps it
// or fails. If timeField is empty, rows expire only as dependents, and only checked ones are offered.
//
// function may only read, and only the row's entity. The runtime keeps the rows that the entity's unfinished intents await.
func (t *Table[Row]) ExpiryHandler(name, timeField string, function func(*Context, ExpiringRow[Row]) (ExpiryDecision, error)) Handler {
	requestPlan, err := codec.NewPlan(reflect.TypeFor[guest.ExpiryRequest]())
	resultPlan, resultErr := codec.NewPlan(reflect.TypeFor[ExpiryDecision]())
	guest.DefineStruct(requestPlan, "", "")
	guest.DefineStruct(resultPlan, "", "")
	run := func(call *guest.Call, encoded []byte) ([]byte, error) {
		var request guest.ExpiryRequest
		if !guest.Decode(requestPlan, encoded, unsafe.Pointer(&request)) {
			return nil, errors.New("the request is not an expiring row")
		}
		expiring := ExpiringRow[Row]{EntityID: request.EntityID, Key: request.Key, UnixSeconds: request.UnixSeconds}
		t.compiled.DecodeRow(request.Row, unsafe.Pointer(&expiring.Row))
		decision, err := function((*Context)(call.GetContextAddress()), expiring)
		if err != nil {
			return nil, err
		}
		return call.EncodeResult(resultPlan, unsafe.Pointer(&decision)), nil
	}
	return Handler{
		compiled: guest.Handler{Name: name, Kind: guest.KindCallback, Run: run}, err: errors.Join(err, resultErr),
		expiry: &guest.TableExpiry{EntityType: t.entityType, Table: t.compiled.Name, TimeField: timeField, Handler: name},
	}
}

func (b *programBuilder) addExpiry(expiry *guest.TableExpiry) error {
	if b.usedNames["expiry "+expiry.EntityType+"/"+expiry.Table] {
		return errors.New(`table "` + expiry.Table + `" already has an expiry handler`)
	}
	b.usedNames["expiry "+expiry.EntityType+"/"+expiry.Table] = true
	table := b.program.FindTable(expiry.EntityType, expiry.Table)
	if table == nil {
		return errors.New(`entity type "` + expiry.EntityType + `" is missing from Module.EntityTypes`)
	}
	if expiry.TimeField != "" && !slices.ContainsFunc(table.Row.Fields, func(field codec.Field) bool {
		return field.Name == expiry.TimeField && field.Kind == codec.KindInt && field.Size == 8 && !field.Repeated
	}) {
		return errors.New(`time field "` + expiry.TimeField + `" is not a top-level int64 field of the row`)
	}
	b.program.Expiries = append(b.program.Expiries, *expiry)
	return nil
}

func (b *programBuilder) addExpiringKeys(entityTypes []*EntityType) error {
	for _, entityType := range entityTypes {
		if len(b.program.Expiries) == 0 || !b.usedNames["entity "+entityType.name] {
			return errors.New(`Module.ExpiringEffectKeys has "` + entityType.name + `", which needs an expiry handler and an entry in Module.EntityTypes`)
		}
		b.program.ExpiringKeyTypes = append(b.program.ExpiringKeyTypes, entityType.name)
	}
	return nil
}
