package execution

// ReferenceAccess tells a module with reference tables whether to ask its Host for their rows.
// The values are part of the guest ABI.
type ReferenceAccess uint8

const (
	// ReferenceAccessNone is for protocol version 1: the guest finds no row, and refuses to write one.
	ReferenceAccessNone ReferenceAccess = iota
	// ReferenceAccessEmpty means that no reference table has a row.
	ReferenceAccessEmpty
	// ReferenceAccessFull means that the Host answers reads.
	ReferenceAccessFull
)
