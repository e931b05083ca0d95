package audit

import "github.com/nivara-health/quorate/internal/contract/wire"

// clientIDVersion is the UUID version of the commands that clients submit.
const clientIDVersion = 7

// IsTenantsCommand reports whether a leaf, or its record in the change feed, is the receipt of a command that a client
// of tenant has submitted. A tenant sees no other: a send or a callback inherits its caller, but may handle another tenant's data.
func IsTenantsCommand(tenant string, kind LeafKind, commandID []byte, caller wire.Caller) bool {
	return kind == KindCommand && len(commandID) == len(Leaf{}.CommandID) && commandID[6]>>4 == clientIDVersion && caller.BelongsTo([]byte(tenant))
}
