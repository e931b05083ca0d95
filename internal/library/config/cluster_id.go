package config

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// SplitClusterID returns the ID of the first cluster of a lineage, and the
// time in microseconds at which this one was restored, which is 0 for the first.
func SplitClusterID(clusterID string) (originalID string, restoreTime int64) {
	originalID, suffix, _ := strings.Cut(clusterID, "-")
	restoreTime, _ = strconv.ParseInt(suffix, 10, 64)
	return originalID, restoreTime
}

// MakeSuccessorID returns an ID that sorts after predecessorID, even if now is behind.
func MakeSuccessorID(predecessorID string, now time.Time) string {
	originalID, restoreTime := SplitClusterID(predecessorID)
	return fmt.Sprintf("%s-%d", originalID, max(now.UnixMicro(), restoreTime+1))
}
