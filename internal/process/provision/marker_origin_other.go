//go:build !linux

package provision

import (
	"fmt"
	"os"
)

// describeCreation has only the host's name outside Linux.
func describeCreation(string) string {
	name, _ := os.Hostname()
	return fmt.Sprintf("host %q", name)
}
