package requestfile

// A restored cluster has the dedup records of the history that it kept, so a job's IDs stay valid there. Its saved
// answers may be from lost history, so the job sends every line again, and gets its receipt or too_old.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

// restoredSuffix names the file beside a log that holds the target of the last restored cluster that the job has used.
const restoredSuffix = ".restored"

// restoredTargetPattern matches the time that a restore appends to the cluster's ID.
var restoredTargetPattern = regexp.MustCompile(`^(cluster=[^ -]+)-(\d+)(.*)$`)

// splitTarget returns target with the ID of the original cluster, and the time of the restore or 0.
func splitTarget(target string) (originalTarget string, restoreTime int64) {
	match := restoredTargetPattern.FindStringSubmatch(target)
	if match == nil {
		return target, 0
	}
	restoreTime, _ = strconv.ParseInt(match[2], 10, 64)
	return match[1] + match[3], restoreTime
}

// precedesRestore reports whether the job's cluster was restored after id was stamped.
func (j *Job) precedesRestore(id client.CommandID) bool {
	_, restoreTime := splitTarget(j.options.Target)
	return restoreTime > 0 && id.GetTime().Before(time.UnixMicro(restoreTime))
}

// continuesTarget reports whether target is earlierTarget, or that on a later restore of its cluster.
func continuesTarget(target, earlierTarget string) bool {
	original, restoreTime := splitTarget(target)
	earlierOriginal, earlierRestoreTime := splitTarget(earlierTarget)
	return original == earlierOriginal && restoreTime >= earlierRestoreTime
}

func newTargetError(target, earlierTarget string) error {
	if continuesTarget(earlierTarget, target) {
		return fmt.Errorf("an earlier run used %q, which a restore has made to replace %q; use that cluster", earlierTarget, target)
	}
	return fmt.Errorf("an earlier run used %q, but this one uses %q; to execute every line there too, set --id-log and --results", earlierTarget, target)
}

// followRestore sets the results of an earlier cluster aside, and refuses a return to that cluster.
func (j *Job) followRestore() error {
	target, markerPath := j.options.Target, j.options.IDLogPath+restoredSuffix
	if j.log.recordCount == 0 {
		_ = os.Remove(markerPath) // It may remain from an earlier job with this name.
	}
	if lastTarget, err := os.ReadFile(markerPath); err == nil && !continuesTarget(target, string(lastTarget)) {
		return newTargetError(target, string(lastTarget))
	}
	if j.log.target == target {
		return nil
	}
	if err := config.WriteFileAtomically(markerPath, []byte(target)); err != nil || j.options.ResultsPath == "" {
		return err
	}
	// Once the earlier results exist under this name, the results file is of this cluster.
	_, restoreTime := splitTarget(target)
	earlierPath := fmt.Sprintf("%s.before-restore-%d", j.options.ResultsPath, restoreTime)
	if _, err := os.Stat(earlierPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(j.options.ResultsPath, earlierPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return config.WriteFileAtomically(earlierPath, nil)
}
