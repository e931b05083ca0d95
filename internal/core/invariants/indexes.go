package invariants

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	indexes "github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// checkIndexes requires that each index equals its table, that no other entry is stored, and that each active version has its indexes.
func (c *checker) checkIndexes() {
	stored := state.ReadAll[corepb.IndexState](&c.store, state.IndexStatePrefix)
	c.require(slices.EqualFunc(stored, c.Status.Indexes, func(index *corepb.IndexState, status *wire.IndexStatus) bool {
		return bytes.Equal(wire.Marshal(index.Status), wire.Marshal(status))
	}), "the stored indexes differ from those in memory")
	positions := map[uint64][]string{}
	c.scanPrefix([]byte{state.IndexEntryPrefix}, func(key, _ []byte) {
		if len(key) > 1 { // Otherwise it is the key of the cursors.
			id := binary.BigEndian.Uint64(key[1:])
			positions[id] = append(positions[id], string(key[9:]))
		}
	})
	for _, index := range stored {
		if status := index.Status; status.Phase != wire.IndexPhase_INDEX_PHASE_DROPPING && !c.MayHaveCorruptRows {
			if module := c.readModule(index.CodeHash); module != nil {
				c.checkEntries(index, module.FindIndex(status.Name), positions[status.IndexId])
			}
		}
		delete(positions, index.Status.IndexId)
		if index.Status.PrefixedRowCount > 0 {
			delete(positions, ^index.Status.IndexId)
		}
	}
	c.requireEqual("the count of unknown indexes with entries", uint64(len(positions)), 0)
	if !version.SecondaryIndexes.AppliesAt(c.metadata.Version) {
		return
	}
	declaredCount := 0
	for _, active := range state.ReadAll[wire.ActivateModule](&c.store, state.ActivePrefix) {
		if module := c.readModule(active.CodeHash); module != nil {
			declaredCount += len(module.ListIndexes())
		}
	}
	current := slices.DeleteFunc(stored, func(index *corepb.IndexState) bool { return index.Status.RetiredUnixNanos != 0 })
	c.requireEqual("the count of indexes that are not retired", uint64(len(current)), uint64(declaredCount))
}

// readModule returns nil after a violation.
func (c *checker) readModule(codeHash []byte) *schema.Module {
	module, err := schema.CompileShared(c.store.Get(append([]byte{state.ManifestPrefix}, codeHash...)))
	c.require(err == nil, "the manifest of version %x: %v", codeHash, err)
	return module
}

func (c *checker) checkEntries(index *corepb.IndexState, definition *schema.Index, positions []string) {
	var expected []string
	var memory rowindex.Keys
	rowCountsByPrefix := map[string]uint64{}
	oversizedCount, prefix := uint64(0), string(state.RowPrefix)+definition.EntityType+":"
	c.scanPrefix([]byte(prefix), func(storeKey, row []byte) {
		parts := strings.SplitN(string(storeKey[len(prefix):]), "\x00", 3)
		if parts[1] != definition.Table || index.Status.Phase == wire.IndexPhase_INDEX_PHASE_BUILDING && bytes.Compare(storeKey, index.Cursor) >= 0 {
			return
		}
		keys, err := definition.ListKeys(&memory, row[1:])
		if err != nil {
			oversizedCount++
			rowCountsByPrefix[string(definition.FindKeyPrefix(row[1:]))]++
		}
		for _, key := range keys {
			expected = append(expected, string(key)+parts[0]+"\x00"+parts[2])
		}
	})
	slices.Sort(expected)
	c.require(slices.Equal(positions, expected), "the %d entries of index %s differ from the %d of its table", len(positions), definition.Name, len(expected))
	c.requireEqual("oversized_row_count", index.Status.OversizedRowCount, oversizedCount)
	countPrefix, prefixedCount := indexes.MakeOversizedCountKey(definition.ID, nil), uint64(0)
	c.scanPrefix(countPrefix, func(key, value []byte) {
		rowCount, _ := binary.Uvarint(value[1:])
		c.require(rowCount <= rowCountsByPrefix[string(key[len(countPrefix):])], "index %s counts too many oversized rows for a prefix", definition.Name)
		prefixedCount += rowCount
	})
	c.requireEqual("prefixed_row_count", index.Status.PrefixedRowCount, prefixedCount)
}
