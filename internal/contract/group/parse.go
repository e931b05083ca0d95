package group

import (
	"fmt"
	"strconv"
	"strings"
)

// ParseNodeID is the inverse of NodeID.String.
func ParseNodeID(name string) (NodeID, error) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, "n"), 10, 16)
	if id := NodeID(number); err == nil && id != 0 && id.String() == name {
		return id, nil
	}
	return 0, fmt.Errorf("node is %.20q, expected a name such as n1", name)
}
