// Package state is what the components of a partition's state machine share: the store with its keys and
// checksums, the metadata record, the placement of entities, and the entry that is being applied.
package state

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// Base is the argument of a component's constructor. Its pointers stay the same for the life of a Machine.
type Base struct {
	Partition group.ID
	// Metadata is one stored record. The comment of each component names the fields that it writes.
	Metadata *corepb.Metadata
	Buffers  *BufferSlot
	Store    *Store
	Locator  *Locator
	Entry    *Entry
}
