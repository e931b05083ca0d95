package daemon

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// splitClusterID returns the ID of the first cluster of a lineage, and the
// time in microseconds at which this one was restored, which is 0 for the first.
func splitClusterID(clusterID string) (originalID string, restoreTime int64) {
	originalID, suffix, _ := strings.Cut(clusterID, "-")
	restoreTime, _ = strconv.ParseInt(suffix, 10, 64)
	return originalID, restoreTime
}

// makeSuccessorID returns an ID that sorts after predecessorID, even if the clock is behind.
func makeSuccessorID(predecessorID string) string {
	originalID, restoreTime := splitClusterID(predecessorID)
	return fmt.Sprintf("%s-%d", originalID, max(time.Now().UnixMicro(), restoreTime+1))
}
