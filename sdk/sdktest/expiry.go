package sdktest

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/effectdate"
	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
)

// expiryState is zero until RaiseExpiryFloor.
type expiryState struct {
	floorUnixSeconds, undatedUnixSeconds int64
}

// RaiseExpiryFloor sets the result of Context.GetExpiryFloor, unless that would lower it. It deletes nothing.
// The harness's time at the first call is that of the rows without one.
func (h *Harness) RaiseExpiryFloor(floor time.Time) {
	h.t.Helper()
	if len(h.program.Expiries) == 0 {
		h.t.Fatalf("sdktest: module %q has no expiry handler", h.program.Name)
	}
	h.expiry.floorUnixSeconds = max(h.expiry.floorUnixSeconds, floor.Unix(), 1)
	h.expiry.undatedUnixSeconds = cmp.Or(h.expiry.undatedUnixSeconds, h.now.Unix()+1)
}

// ExpireRows runs one pass, and returns how many rows it has deleted. It fails the test if an expiry handler fails.
//
// The harness forgets no effect key, since a gateway need not: emitting one again is still a "handler_error".
func (h *Harness) ExpireRows() (deletedCount int) {
	h.t.Helper()
	if h.expiry.floorUnixSeconds == 0 {
		return 0
	}
	rowCount := len(h.rows)
	for _, address := range slices.SortedFunc(maps.Keys(h.rows), func(a, b rowAddress) int { return cmp.Compare(a.String(), b.String()) }) {
		_, isStored := h.rows[address] // It may have been a dependent of an earlier row.
		if declared := h.findExpiry(address); isStored && declared != nil && declared.TimeField != "" && h.getRowTime(address) < h.expiry.floorUnixSeconds {
			h.expireOwner(address)
		}
	}
	return rowCount - len(h.rows)
}

// isExpiredKey reports whether a cluster may have deleted businessKey, and so refuses it.
func (h *Harness) isExpiredKey(entityType, businessKey string) bool {
	endUnixSeconds, isDated := effectdate.ParseEnd(businessKey)
	return isDated && h.expiry.floorUnixSeconds != 0 && endUnixSeconds < h.expiry.floorUnixSeconds && slices.Contains(h.program.ExpiringKeyTypes, entityType)
}

// expireOwner deletes the row at address with all its dependents, or nothing.
func (h *Harness) expireOwner(address rowAddress) {
	h.t.Helper()
	decision := h.offerRow(address)
	if decision.Keep || slices.ContainsFunc(decision.Dependents, h.isDependentKept) {
		return
	}
	delete(h.rows, address)
	for _, dependent := range decision.Dependents {
		delete(h.rows, rowAddress{dependent.Entity, dependent.Table, dependent.Key})
	}
}

func (h *Harness) isDependentKept(dependent sdk.DependentRow) bool {
	address := rowAddress{dependent.Entity, dependent.Table, dependent.Key}
	if _, found := h.rows[address]; !found || !dependent.NeedsCheck {
		return false
	}
	decision := h.offerRow(address)
	if !decision.Keep && len(decision.Dependents) > 0 {
		h.t.Fatalf("sdktest: row %v is a dependent, and its expiry handler names dependents of its own", address)
	}
	return decision.Keep
}

func (h *Harness) findExpiry(address rowAddress) *guest.TableExpiry {
	for index, declared := range h.program.Expiries {
		if strings.HasPrefix(address.entity, declared.EntityType+":") && declared.Table == address.table {
			return &h.program.Expiries[index]
		}
	}
	return nil
}

func (h *Harness) getRowTime(address rowAddress) int64 {
	declared := h.findExpiry(address)
	plan := h.program.FindTable(declared.EntityType, declared.Table).Row
	row := reflect.New(plan.Type).UnsafePointer()
	plan.Decode([]byte(h.rows[address]), row)
	for _, field := range plan.Fields {
		if field.Name == declared.TimeField {
			return cmp.Or(*(*int64)(unsafe.Add(row, field.Offset)), h.expiry.undatedUnixSeconds)
		}
	}
	return h.expiry.undatedUnixSeconds
}

// offerRow runs the expiry handler of the row at address.
func (h *Harness) offerRow(address rowAddress) (decision sdk.ExpiryDecision) {
	h.t.Helper()
	_, entityID, _ := strings.Cut(address.entity, ":")
	request := guest.ExpiryRequest{Row: []byte(h.rows[address]), EntityID: entityID, Key: address.key, UnixSeconds: h.getRowTime(address)}
	// The SDK has built the same plans.
	requestPlan, _ := codec.NewPlan(reflect.TypeOf(request))
	resultPlan, _ := codec.NewPlan(reflect.TypeOf(decision))
	handler := h.getHandler(h.findExpiry(address).Handler)
	host, result, err := h.runTransaction(handler, &sdk.Caller{}, declarations{entities: []string{address.entity}}, requestPlan.Append(nil, unsafe.Pointer(&request)))
	switch {
	case err != nil:
		h.t.Fatalf("sdktest: expiry handler %q fails for row %v: %v", handler.Name, address, err)
	case len(host.writes)+len(host.intents)+host.sendCount > 0:
		h.t.Fatalf("sdktest: expiry handler %q writes, emits or sends, expected only reads", handler.Name)
	}
	resultPlan.Decode(slices.Clone(result), unsafe.Pointer(&decision))
	if len(decision.Dependents) > limits.MaxDependentRowCount {
		h.t.Fatalf("sdktest: expiry handler %q names %d dependents, limit is %d", handler.Name, len(decision.Dependents), limits.MaxDependentRowCount)
	}
	for _, dependent := range decision.Dependents {
		entityType, _, _ := strings.Cut(dependent.Entity, ":")
		if h.program.FindTable(entityType, dependent.Table) == nil || validateEntity(dependent.Entity) != nil || len(dependent.Key) > sdk.MaxKeyBytes {
			h.t.Fatalf("sdktest: expiry handler %q names a dependent in table %q that is no valid row of the module", handler.Name, dependent.Table)
		}
		if h.findExpiry(rowAddress{dependent.Entity, dependent.Table, dependent.Key}) == nil {
			h.t.Fatalf("sdktest: expiry handler %q names a dependent in table %q, which has no expiry handler; declare one with an empty time field", handler.Name, dependent.Table)
		}
	}
	return decision
}

// newCall returns the state of one invocation of the harness's module.
func (h *Harness) newCall(host guest.Host, input *guest.Input) *guest.Call {
	call := guest.NewCall(host, input)
	call.ExpiryFloorUnixSeconds = h.expiry.floorUnixSeconds
	return call
}
