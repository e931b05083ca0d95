package export

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
)

// The HTTP paths to which an encoded ExportRequest is posted.
const (
	// BeginPath takes STEP_BEGIN, and is audited.
	BeginPath = "/v1/exports"
	// StepPath takes every other step.
	StepPath = "/v1/exports/steps"
)

// GetPath returns the path that takes step.
func GetPath(step backuppb.ExportRequest_Step) string {
	if step == backuppb.ExportRequest_STEP_BEGIN {
		return BeginPath
	}
	return StepPath
}

// MaxRequestBytes allows for the manifest of about 15 TB.
const MaxRequestBytes = 64 << 20

// The names of a location's objects.
const (
	rootPrefix = "backups/"
	// IdentityName tells a location whose backups were all deleted from an empty mount point.
	IdentityName = rootPrefix + "identity"
	// These are followed by a backup's name.
	ManifestPrefix = rootPrefix + "manifests/"
	PartPrefix     = rootPrefix + "parts/"
	// RestorePrefix is followed by the time of a restore, "-" and the name of its backup.
	RestorePrefix = rootPrefix + "restores/"
	// DeletionPrefix is followed by the name of a backup whose deletion has begun, "-" and a nonce.
	DeletionPrefix = rootPrefix + "deletions/"
	// RetiredKeyPrefix replaces blobstore.RetiredKeyPrefix beside an archive with another key file.
	RetiredKeyPrefix = rootPrefix + "retired-keys/"
)

// MakePartName returns the name of the object with a group's part number index.
func MakePartName(backupName string, groupID uint32, index int) string {
	return fmt.Sprintf("%s%s/%05d/%08d", PartPrefix, backupName, groupID, index)
}
