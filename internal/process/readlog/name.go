package readlog

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// objectName identifies a spool file, and with byteCount an object. An old disk can have the beginning of an
// archived file. That becomes another object, which a search omits because its byteCount is lower.
type objectName struct {
	firstMicros int64
	nodeID      group.NodeID
	randomID    uint32
	byteCount   int
}

const (
	fileNameFormat   = "%016x-%08x-%08x"
	objectNameFormat = fileNameFormat + "-%08x"
)

func newObjectName(firstMicros int64, nodeID group.NodeID) objectName {
	return objectName{firstMicros: firstMicros, nodeID: nodeID, randomID: rand.Uint32()}
}

func (n objectName) formatFileName() string {
	return fmt.Sprintf(fileNameFormat, n.firstMicros, uint32(n.nodeID), n.randomID)
}

func (n objectName) formatPath() string {
	return ledger.GetReadsDirectory(time.UnixMicro(n.firstMicros)) + fmt.Sprintf("%s-%08x", n.formatFileName(), n.byteCount)
}

func parseFileName(text string) (name objectName, isValid bool) {
	_, err := fmt.Sscanf(text, fileNameFormat, &name.firstMicros, &name.nodeID, &name.randomID)
	return name, err == nil && name.formatFileName() == text
}

func parseObjectName(base string) (name objectName, isValid bool) {
	_, err := fmt.Sscanf(base, objectNameFormat, &name.firstMicros, &name.nodeID, &name.randomID, &name.byteCount)
	return name, err == nil
}
