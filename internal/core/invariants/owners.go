package invariants

import (
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/state"
)

// checkOwners requires that each key has a family, and that the entity of each key that a split would move is local.
func (c *checker) checkOwners() {
	if c.IsLocal == nil {
		return
	}
	visit := func(key, value []byte) bool {
		switch family := state.ClassifyKey(key); {
		case family == nil:
			c.require(false, "key prefix %q has no family", key[0])
		case family.FindEntity != nil:
			if entity, err := family.FindEntity(key, value); err != nil || !c.IsLocal(entity) && (entity != "" || key[0] != state.ParkedPrefix) {
				c.require(false, "key %q belongs to entity %q of another partition, or is malformed: %v", key, entity, err)
			}
		}
		return true
	}
	// The ledger has no entity's key, and grows with each entry.
	c.store.Scan([]byte{0}, []byte{kv.LedgerPrefix}, visit)
	c.store.Scan([]byte{kv.LedgerPrefix + 1}, []byte{state.RowPrefix}, visit)
	if !c.MayHaveCorruptRows {
		c.store.Scan([]byte{state.RowPrefix}, []byte{state.RowPrefix + 1}, visit)
	}
	c.store.Scan([]byte{state.RowPrefix + 1}, []byte{0xFF}, visit)
}
