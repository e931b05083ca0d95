package guest

// In the manifest and in host calls, a reference table is an entity type with one entity and one table.
const (
	ReferenceEntityID  = "reference"
	ReferenceTableName = "_rows"
)

// ReferenceAccess is the byte that read_input writes after the request. It has the values of package execution.
type ReferenceAccess uint8

const (
	// ReferenceAccessNone means protocol version 1, whose hosts write no byte, and treat the table as an entity.
	ReferenceAccessNone ReferenceAccess = iota
	// ReferenceAccessEmpty means that no reference table has a row, so that a read needs no host call.
	ReferenceAccessEmpty
	// ReferenceAccessFull means that the host answers reads.
	ReferenceAccessFull
)

// RequireReferenceAccess ends the handler if the cluster has no reference tables.
func (c *Call) RequireReferenceAccess() {
	if c.ReferenceAccess == ReferenceAccessNone {
		Abort("writing a reference table needs protocol version 2; run 'quorate cluster finalize-upgrade' first")
	}
}
