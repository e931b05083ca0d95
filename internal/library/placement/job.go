package placement

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// JobOwnerPartition stores every started job, and begins and ends its runs.
const JobOwnerPartition group.ID = 0

// JobKey identifies a started job. Only Tenant may be empty or contain a slash.
type JobKey struct{ Module, Name, ID, Tenant string }

// String returns a wire.JobStatus.key.
func (k JobKey) String() string { return k.Module + "/" + k.Name + "/" + k.ID + "/" + k.Tenant }

// ParseJobKey reverses JobKey.String.
func ParseJobKey(text string) (key JobKey) {
	key.Module, text, _ = strings.Cut(text, "/")
	key.Name, text, _ = strings.Cut(text, "/")
	key.ID, key.Tenant, _ = strings.Cut(text, "/")
	return key
}
