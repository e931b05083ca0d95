package ledger

// A comparison reads only what is new, so it notices no old copy that is deleted or damaged. The scrub reads every
// object in the order of names, a few in each step. Its position is in the archive, so a new leader continues there.

import (
	"context"
	"encoding/json"
	"errors"
	"path"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	// A step takes no further object once it has this many, or has read scrubStepBytes from all locations together.
	scrubStepObjectCount = 256
	scrubStepBytes       = 48 << 20
	// ScrubStepInterval follows each step, and more in proportion after a larger one: 256 KiB/s from each location.
	ScrubStepInterval = time.Minute
	// scrubPassInterval is the least time between the beginnings of two passes. Each byte that is read has a price.
	scrubPassInterval = 30 * 24 * time.Hour
)

// scrubPosition is the content of quorumstore.ScrubPositionName.
type scrubPosition struct {
	StartTime time.Time `json:"start_time"`
	// LastName is that of the last object that the pass has read, or empty once it has ended.
	LastName string `json:"last_name"`
}

// scrubStep is one call of ScrubLocations.
type scrubStep struct {
	repair
	scrubPosition
	objectCount int
}

// ScrubLocations runs the next step of the scrub, and returns the delay before the one after it.
func (a *Archive) ScrubLocations(ctx context.Context, maintainer *quorumstore.Maintainer, now time.Time) (delay time.Duration, _ error) {
	step := &scrubStep{repair: repair{archive: a}}
	content, err := a.store.Read(ctx, quorumstore.ScrubPositionName)
	if err != nil && !errors.Is(err, blobstore.ErrNotFound) && !isUnreadable(err) {
		return ScrubStepInterval, err
	}
	if json.Unmarshal(content, &step.scrubPosition) == nil && step.LastName == "" && now.Sub(step.StartTime).Abs() < scrubPassInterval {
		return time.Hour, nil
	}
	if step.LastName == "" {
		step.StartTime = now
	}
	err = maintainer.Scrub(ctx, func(mirror *quorumstore.Mirror) error {
		step.Mirror = mirror
		err := step.visitDirectory(ctx, "")
		if delay = time.Duration(mirror.GetReadByteCount()) * (ScrubStepInterval / scrubStepBytes); err != nil {
			return err
		}
		if !step.isFull() {
			step.LastName = ""
		}
		content, _ := json.Marshal(step.scrubPosition) // It fails only for a year after 9999.
		return a.store.Write(ctx, quorumstore.ScrubPositionName, content)
	})
	return max(delay, ScrubStepInterval), err
}

func (s *scrubStep) isFull() bool {
	return s.objectCount >= scrubStepObjectCount || s.GetReadByteCount() >= scrubStepBytes
}

func isScrubbedName(name string) bool {
	return IsArchiveName(name) && !obsoleteRecordPattern.MatchString(name) || IsRestoreMarkerName(name)
}

// visitDirectory relies on the layout, in which the subdirectories of each directory sort before its objects.
func (s *scrubStep) visitDirectory(ctx context.Context, prefix string) error {
	names, err := s.archive.store.ListDirectories(ctx, prefix)
	hasObject := false
	for _, name := range names {
		switch {
		case err != nil || s.isFull():
			return err
		case !isScrubbedName(name) || name <= s.LastName && !strings.HasPrefix(s.LastName, name):
		case strings.HasSuffix(name, "/"):
			err = s.visitDirectory(ctx, name)
		default:
			hasObject = true
		}
	}
	if err != nil || !hasObject {
		return err
	}
	directory := quorumstore.Directory{Prefix: prefix}
	epochPrefix := path.Dir(path.Dir(prefix)) + "/"
	if number, hasSegments := parseDirectoryName(epochPrefix, prefix); hasSegments {
		directory = s.describeLooseSegments(ctx, epochPrefix, number)
	} else if path.Base(prefix) == "epochs" {
		directory.GetVersion = getLineageVersion
	}
	directory.IsOwned = s.takeObject
	_, err = s.CopyDirectory(ctx, directory)
	return err
}

// takeObject reports whether the step reads name, which follows all that it has been given.
func (s *scrubStep) takeObject(name string) bool {
	if s.isFull() || name <= s.LastName || !isScrubbedName(name) || strings.HasSuffix(name, "/") {
		return false
	}
	s.LastName = name
	s.objectCount++
	return true
}
