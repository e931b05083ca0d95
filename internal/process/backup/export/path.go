package export

import "github.com/nivara-health/quorate/internal/process/backup/backuppb"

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
