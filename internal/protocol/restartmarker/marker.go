// Package restartmarker lets a process prove that its disk is the one that its predecessor left.
//
// A marker lies in memory that outlives the process but not the boot, outside the data directory.
// It holds the digest of the log, and one record for each group. A record that exists is current:
// its writer stores it before sending anything that depends on it. Any record may be lost at any time.
// No method that stores a record makes a system call, because acknowledgements wait for them. See docs/internals/recovery.md.
package restartmarker

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// A marker is a sequence of cells: the header, the log's, the control group's, one for each partition, and those of the archive's frontier.
// Partitions that are added later follow in blocks, each with one cell of the frontier and those of its partitions, so no cell ever moves.
// The header begins with the SHA-256 of formatName and the owner, and its second slot has the counts of gateway calls. Every other cell has two slots.
// A slot is: checksum (4), length (2), record. It is empty if the length is 0.
const (
	formatName      = "quorate-restart-marker 1\n"
	slotBytes       = 512
	slotHeaderBytes = 6
	cellBytes       = 2 * slotBytes

	logCell            = 1
	controlCell        = 2
	firstPartitionCell = 3

	// PartitionsPerFrontierRecord have their positions in one record.
	PartitionsPerFrontierRecord = 8
	// MaxRecordBytes is the size above which a record is erased instead of stored.
	MaxRecordBytes = slotBytes - slotHeaderBytes
	// HeaderBytes is the length of the prefix in which any change invalidates the whole marker.
	HeaderBytes = sha256.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Marker is safe for concurrent use. A nil Marker stores nothing.
type Marker struct {
	mutex sync.Mutex
	// region is nil after Close.
	region []byte
	// initialCount is the number of partitions before the blocks.
	initialCount int
	grow         func(byteCount int) []byte
}

// GetSize returns the size in bytes of a marker for the partitionCount partitions with which a cluster is created.
func GetSize(partitionCount int) int {
	return (firstPartitionCell + partitionCount + countFrontierRecords(partitionCount)) * cellBytes
}

// GetGrownSize returns the size in bytes of a marker for initialCount partitions that has grown to partitionCount.
func GetGrownSize(initialCount, partitionCount int) int {
	if partitionCount <= initialCount {
		return GetSize(initialCount)
	}
	return getBlockCell(initialCount, countFrontierRecords(partitionCount)) * cellBytes
}

func countFrontierRecords(partitionCount int) int {
	return (partitionCount + PartitionsPerFrontierRecord - 1) / PartitionsPerFrontierRecord
}

// getBlockCell returns the first cell of the block for the frontier's record at recordIndex.
func getBlockCell(initialCount, recordIndex int) int {
	return GetSize(initialCount)/cellBytes + (recordIndex-initialCount/PartitionsPerFrontierRecord)*(1+PartitionsPerFrontierRecord)
}

// Open returns the marker in region, which has a size from GetSize and cannot grow. See OpenGrowing.
func Open(region []byte, owner string) *Marker {
	cellCount := len(region)/cellBytes - firstPartitionCell
	return OpenGrowing(region, owner, cellCount-(cellCount+PartitionsPerFrontierRecord)/(PartitionsPerFrontierRecord+1), nil)
}

// OpenGrowing returns the marker in region, which it empties unless it was last opened by owner and is still valid.
// owner must name the boot, the cluster and the node. region must be all that earlier processes have used, or one of
// their records could outlive its time. grow returns region with zeros appended, or nil if there is no memory.
func OpenGrowing(region []byte, owner string, initialCount int, grow func(byteCount int) []byte) *Marker {
	if header := sha256.Sum256([]byte(formatName + owner)); !bytes.HasPrefix(region, header[:]) {
		clear(region)
		copy(region, header[:])
	}
	return &Marker{region: region, initialCount: initialCount, grow: grow}
}

// Grow makes room for partitionCount partitions, and is the only method that may make a system call.
// A group without room has no record, so its replica rejoins after a restart.
func (m *Marker) Grow(partitionCount int) {
	m.useRegion(func(region []byte) {
		if byteCount := GetGrownSize(m.initialCount, partitionCount); byteCount > len(region) && m.grow != nil {
			if grown := m.grow(byteCount); grown != nil {
				m.region = grown
			}
		}
	})
}

// Invalidate makes the next Open find an empty marker, whatever is stored until then.
func (m *Marker) Invalidate() {
	m.useRegion(func(region []byte) { clear(region[:HeaderBytes]) })
}

// Close ends the use of the region. Call it only once the node can send nothing.
func (m *Marker) Close() {
	m.useRegion(func([]byte) { m.region = nil })
}

// RecordLog stores the digests that the log can have after a crash: that of its synced
// frames, and that with the frame which is about to be written. Between writes they are equal.
func (m *Marker) RecordLog(syncedDigest, nextDigest uint64) {
	var record [16]byte
	binary.LittleEndian.PutUint64(record[:], syncedDigest)
	binary.LittleEndian.PutUint64(record[8:], nextDigest)
	m.useRegion(func(region []byte) { getCell(region, logCell).storeRecord(record[:]) })
}

// VerifyLog erases the records of the groups and the frontier unless the log, which has just been opened, has a digest
// that RecordLog was last given. An older log, a longer one and another history all differ.
// It reports whether it erased a record of the log.
func (m *Marker) VerifyLog(digest uint64) (isMismatch bool) {
	m.useRegion(func(region []byte) {
		record := getCell(region, logCell).loadRecord()
		if len(record) != 16 ||
			binary.LittleEndian.Uint64(record) != digest && binary.LittleEndian.Uint64(record[8:]) != digest {
			isMismatch = record != nil
			clear(region[controlCell*cellBytes:])
		}
	})
	m.RecordLog(digest, digest)
	return isMismatch
}

// LoadGroup returns a copy of the record of group id, or nil.
func (m *Marker) LoadGroup(id group.ID) (record []byte) {
	m.useRegion(func([]byte) { record = bytes.Clone(m.getGroupCell(id).loadRecord()) })
	return record
}

// StoreGroup replaces the record of group id. An empty record erases it.
func (m *Marker) StoreGroup(id group.ID, record []byte) {
	m.useRegion(func([]byte) { m.getGroupCell(id).storeRecord(record) })
}

// LoadFrontier returns a copy of the frontier's record at index, or nil.
func (m *Marker) LoadFrontier(index int) (record []byte) {
	m.useRegion(func([]byte) { record = bytes.Clone(m.getFrontierCell(index).loadRecord()) })
	return record
}

// StoreFrontier replaces the frontier's record at index. Unlike a group's, that record may be out of date.
func (m *Marker) StoreFrontier(index int, record []byte) {
	m.useRegion(func([]byte) { m.getFrontierCell(index).storeRecord(record) })
}

// LoadCalls returns a copy of the record of gateway calls, or nil.
func (m *Marker) LoadCalls() (record []byte) {
	m.useRegion(func(region []byte) { record = bytes.Clone(decodeSlot(region[slotBytes:cellBytes])) })
	return record
}

// StoreCalls replaces the record of gateway calls. It does not depend on the log, and a crash within this call loses it.
func (m *Marker) StoreCalls(record []byte) {
	m.useRegion(func(region []byte) { encodeSlot(region[slotBytes:cellBytes], record) })
}

func (m *Marker) useRegion(use func(region []byte)) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.region != nil {
		use(m.region)
	}
}

// cell is two slots, or nil for a group that the marker has no room for. Both slots
// are valid only in the middle of storeRecord, when nothing depends on the new record yet.
type cell []byte

func getCell(region []byte, index int) cell {
	if (index+1)*cellBytes > len(region) {
		return nil
	}
	return region[index*cellBytes:][:cellBytes]
}

func (m *Marker) getGroupCell(id group.ID) cell {
	switch partition := int(id); {
	case id == group.ControlID:
		return getCell(m.region, controlCell)
	case partition < m.initialCount:
		return getCell(m.region, firstPartitionCell+partition)
	default:
		return getCell(m.region, getBlockCell(m.initialCount, partition/PartitionsPerFrontierRecord)+1+partition%PartitionsPerFrontierRecord)
	}
}

func (m *Marker) getFrontierCell(index int) cell {
	if index < countFrontierRecords(m.initialCount) {
		return getCell(m.region, firstPartitionCell+m.initialCount+index)
	}
	return getCell(m.region, getBlockCell(m.initialCount, index))
}

func (c cell) loadRecord() []byte {
	if c == nil {
		return nil
	}
	if record := decodeSlot(c[:slotBytes]); record != nil {
		return record
	}
	return decodeSlot(c[slotBytes:])
}

// storeRecord empties the old slot, so that later damage to the new one cannot bring the old record back.
func (c cell) storeRecord(record []byte) {
	if c == nil {
		return
	}
	oldSlot, newSlot := c[:slotBytes], c[slotBytes:]
	if decodeSlot(oldSlot) == nil {
		oldSlot, newSlot = newSlot, oldSlot
	}
	encodeSlot(newSlot, record)
	clear(oldSlot[:slotHeaderBytes])
}

func encodeSlot(slot, record []byte) {
	if len(record) > MaxRecordBytes {
		record = nil
	}
	copy(slot[slotHeaderBytes:], record)
	binary.LittleEndian.PutUint16(slot[4:], uint16(len(record)))
	binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[4:slotHeaderBytes+len(record)], castagnoli))
}

// decodeSlot returns nil if slot is empty or torn.
func decodeSlot(slot []byte) []byte {
	length := int(binary.LittleEndian.Uint16(slot[4:]))
	end := slotHeaderBytes + length
	if length == 0 || length > MaxRecordBytes ||
		binary.LittleEndian.Uint32(slot) != crc32.Checksum(slot[4:end], castagnoli) {
		return nil
	}
	return slot[slotHeaderBytes:end]
}
