package core

// A callback whose entity is locked waits under state.CallbackPrefix. A stranded lock can collect millions during the
// drain of a backlog, so the entry that unlocks runs them only within its budget. It leaves the others in place, and
// queues one reference to their prefix, which a later entry takes like a send.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	pendingCallbackPageLength = 64
	// pendingCallbackBytes is charged for a callback's leaf and keys, beside the size of its intent.
	pendingCallbackBytes = 4 << 10
)

func makeCallbackPrefix(entity string) []byte {
	return append(append([]byte{state.CallbackPrefix}, entity...), 0)
}

// runPendingCallbacks runs the callbacks that waited for a lock on entity. If it is locked again, its next unlock does.
func (c *callbackRunner) runPendingCallbacks(entity string) {
	if c.holds.IsLocked(entity) || !c.outboxes.HasPendingCallbacks() {
		return
	}
	prefix, budget := makeCallbackPrefix(entity), &c.entry.Budget
	isBounded := version.BoundedUnlocks.AppliesAt(c.metadata.Version)
	for start := prefix; start != nil; {
		var intentKeys [][]byte
		intentKeys, start = c.listPendingCallbacks(prefix, start)
		for _, intentKey := range intentKeys {
			intent := &wire.Intent{}
			isFound := c.store.ReadRecord(intentKey, intent)
			if isFound && isBounded && budget.IsSpent(budget.GetCallbackClass()) {
				module := c.modules.GetVersion(intent.CodeHash).Manifest.Module
				c.sends.QueueSend(c.sends.NewCallbackReference(prefix, module, nil))
				return
			}
			c.store.Delete(slices.Concat(prefix, intentKey))
			if isFound {
				c.runStoredCallback(intent)
			}
			if isBounded {
				budget.ChargeBytes(budget.GetCallbackClass(), pendingCallbackBytes+intent.SizeVT())
			}
		}
	}
}

// listPendingCallbacks returns one page of intents' keys from start on, and the start of the next page or nil.
func (c *callbackRunner) listPendingCallbacks(prefix, start []byte) (intentKeys [][]byte, nextStart []byte) {
	c.store.Scan(start, kv.GetPrefixEnd(prefix), func(key, intentKey []byte) bool {
		if len(intentKeys) == pendingCallbackPageLength {
			nextStart = slices.Clone(key)
			return false
		}
		intentKeys = append(intentKeys, slices.Clone(intentKey))
		return true
	})
	return intentKeys, nextStart
}

// runStoredCallback has the result of RemoveIntent and runCallback, but does not write an intent again that stays as it is.
// Below version.BoundedUnlocks, one entry would otherwise hold the payloads of all that wait.
func (c *callbackRunner) runStoredCallback(intent *wire.Intent) {
	target := c.findTarget(intent)
	if intent.State != wire.IntentState_INTENT_STATE_CALLBACK_PENDING || target.handler == nil ||
		!c.mustDeferCallback(target.version.Manifest.Module, nil) {
		c.outboxes.RemoveIntent(intent)
		c.runCallback(intent)
		return
	}
	leaf := c.describeResult(intent)
	c.outboxes.ChangeOutbox(intent.Gateway)
	c.queueCallback(intent, target.version.Manifest.Module, nil)
	c.commitOwnLeaf(&leaf)
}
