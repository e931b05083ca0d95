package core

import (
	"errors"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestRecordOfAFinishedJobIsCollected(t *testing.T) {
	c := newJobCluster(t, 0)
	c.putRows("a/1", 1, "")
	c.run("start:table:j:"+countVisit, "a/1")
	c.runFor(2 * time.Second)
	c.requireNoRuns()
	c.advanceTime(10 * 365 * 24 * time.Hour)
	c.runFor(time.Second)
	knownbug.ExpectFailure(t, "job_records_stay", func() error {
		if len(c.partitions[0].jobs.Owner.ListJobs(&wire.ListJobsRequest{}, false).Jobs) > 0 {
			return errors.New("partition 0 has the job's record after 10 years")
		}
		return nil
	})
}
