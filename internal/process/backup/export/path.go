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

// The prefixes of a backup's objects. Each is followed by the backup's name.
const (
	ManifestPrefix = "backups/manifests/"
	PartPrefix     = "backups/parts/"
)

// MakePartName returns the name of the object with a group's part number index.
func MakePartName(backupName string, groupID uint32, index int) string {
	return fmt.Sprintf("%s%s/%05d/%08d", PartPrefix, backupName, groupID, index)
}
