package jobs

// A due run that exceeds a limit waits in a list, at no cost until a run ends or is paused.
//
// Each of a module's two sets of MaxRunCount slots has a list of the runs that need only a slot. It is empty unless all are taken.
// A tenant's runs also have a list of their own. Its first is in the module's list exactly while the tenant has no
// unfinished run, so tenants take turns, however many jobs each has started.
//
// The lists are linked. A queue of ordered keys would make each read of its head skip the deleted ones.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
)

// waitList is a stored list of job keys. Its name has a zero byte, which no key has. An empty list stores nothing.
type waitList struct {
	store *state.Store
	kind  byte
	name  string
}

func (o *Owner) getSlotList(key placement.JobKey) waitList {
	if key.Tenant == "" {
		return waitList{o.base.Store, slotWaitKind, key.Module + "\x00"}
	}
	return waitList{o.base.Store, slotWaitKind, key.Module + "\x00tenants"}
}

func (o *Owner) getTenantList(key placement.JobKey) waitList {
	return waitList{o.base.Store, tenantWaitKind, key.Module + "\x00" + key.Tenant}
}

func (l waitList) makeLinkKey(element string) []byte {
	return append([]byte{state.JobPrefix, l.kind}, element...)
}

// readLink returns an empty link if element is in no list of this kind.
func (l waitList) readLink(element string) *corepb.JobWaitLink {
	link := &corepb.JobWaitLink{}
	l.store.ReadRecord(l.makeLinkKey(element), link)
	return link
}

// joinElements makes next follow previous.
func (l waitList) joinElements(previous, next string) {
	if previous == next {
		l.store.Delete(l.makeLinkKey(l.name))
		return
	}
	previousLink, nextLink := l.readLink(previous), l.readLink(next)
	previousLink.Next, nextLink.Previous = next, previous
	l.store.WriteRecord(l.makeLinkKey(previous), previousLink)
	l.store.WriteRecord(l.makeLinkKey(next), nextLink)
}

// getFirstKey returns "" if l is empty.
func (l waitList) getFirstKey() string { return l.readLink(l.name).Next }

func (l waitList) appendKey(key string) {
	last := l.readLink(l.name).Previous
	if last == "" {
		last = l.name
	}
	l.joinElements(last, key)
	l.joinElements(key, l.name)
}

// removeKey reports whether l had key.
func (l waitList) removeKey(key string) bool {
	link := l.readLink(key)
	if link.Next == "" {
		return false
	}
	l.store.Delete(l.makeLinkKey(key))
	l.joinElements(link.Previous, link.Next)
	return true
}

// addWaitingRun takes the key of a job whose due run exceeds a limit.
func (o *Owner) addWaitingRun(text string) {
	key := placement.ParseJobKey(text)
	if key.Tenant != "" {
		tenantList := o.getTenantList(key)
		needsOnlyASlot := tenantList.getFirstKey() == "" && !slices.ContainsFunc(o.readState().RunningKeys, func(running string) bool {
			other := placement.ParseJobKey(running)
			return other.Module == key.Module && other.Tenant == key.Tenant
		})
		if tenantList.appendKey(text); !needsOnlyASlot {
			return
		}
	}
	o.getSlotList(key).appendKey(text)
}

// removeWaitingRun reports whether a run of the job was waiting.
func (o *Owner) removeWaitingRun(text string) bool {
	key := placement.ParseJobKey(text)
	wasInTenantList, wasInSlotList := o.getTenantList(key).removeKey(text), o.getSlotList(key).removeKey(text)
	if wasInSlotList {
		o.advanceTenant(key)
	}
	return wasInTenantList || wasInSlotList
}

// advanceTenant requires that the tenant of key has no unfinished run, and none that waits for a slot.
func (o *Owner) advanceTenant(key placement.JobKey) {
	if first := o.getTenantList(key).getFirstKey(); first != "" {
		o.getSlotList(key).appendKey(first)
	}
}

// RecordCallerHold gives the slots of the runs that a hold has suspended to those that wait.
func (o *Owner) RecordCallerHold() {
	for _, text := range o.readState().RunningKeys {
		o.fillSlots(placement.ParseJobKey(text))
	}
}

// fillSlots follows the end or the pause of the run of freed. It begins the waiting runs for which its set has a slot.
func (o *Owner) fillSlots(freed placement.JobKey) {
	slotList := o.getSlotList(freed)
	for text := slotList.getFirstKey(); text != "" && o.admitsRun(placement.ParseJobKey(text)); text = slotList.getFirstKey() {
		record := o.readRecord(text)
		if o.checkCaller(record.Specification) != nil {
			o.removeWaitingRun(text)
			o.queueTimer(record, 0)
			continue
		}
		slotList.removeKey(text)
		o.getTenantList(placement.ParseJobKey(text)).removeKey(text)
		o.beginRun(record)
		o.storeRecord(record)
	}
}
