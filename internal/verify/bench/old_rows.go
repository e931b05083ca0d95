package bench

// Submitting 50 million claims takes most of an hour. This file instead writes copies of a stopped node's rows into its
// store, as other entities that sort between the real ones. Every replica gets the same copies, and no command reads them.

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// copySeparator follows the ID of the entity that precedes a copy. No real ID has it.
const copySeparator = 1

// copiedRow has the key after its entity, and the value without its checksum.
type copiedRow struct{ suffix, value []byte }

// rowCopier adds copies to the rows of one replica.
type rowCopier struct {
	entities [][]copiedRow
	random   *rand.Rand
	// rowsPerEntity are due after each real entity, of which dueRowCount are not written yet. It is negative after a large copy.
	rowsPerEntity, dueRowCount float64
	key, value                 []byte
	byteCount                  int64
}

// splitEntity returns nil unless key is that of a row.
func splitEntity(key []byte) (entity, suffix []byte) {
	if end := bytes.IndexByte(key, 0); key[0] == kv.RowPrefix && end > 0 {
		return key[:end], key[end:]
	}
	return nil, nil
}

// scanRealRows omits the copies of an earlier call. It calls endEntity after the last row of each entity.
func scanRealRows(snapshot *storage.Snapshot, visit func(key, value []byte), endEntity func(entity []byte)) error {
	var lastEntity []byte
	err := snapshot.Scan(nil, []byte{0xFF, 0xFF}, func(key, value []byte) bool {
		entity, _ := splitEntity(key)
		if bytes.IndexByte(entity, copySeparator) >= 0 {
			return true
		}
		if !bytes.Equal(entity, lastEntity) {
			if len(lastEntity) > 0 {
				endEntity(lastEntity)
			}
			lastEntity = append(lastEntity[:0], entity...)
		}
		visit(key, value)
		return true
	})
	if len(lastEntity) > 0 {
		endEntity(lastEntity)
	}
	return err
}

func (c *rowCopier) loadEntities(snapshot *storage.Snapshot) error {
	var rows []copiedRow
	return scanRealRows(snapshot, func(key, value []byte) {
		if entity, suffix := splitEntity(key); entity != nil {
			rows = append(rows, copiedRow{bytes.Clone(suffix), bytes.Clone(value[state.ChecksumHeaderBytes:])})
		}
	}, func([]byte) { c.entities, rows = append(c.entities, rows), nil })
}

// writeCopies draws entities at random, since adjacent copies of one would compress to nothing.
func (c *rowCopier) writeCopies(entity []byte, writeRow func(key, value []byte)) {
	c.dueRowCount += c.rowsPerEntity
	for number := 0; c.dueRowCount > 0; number++ {
		rows := c.entities[c.random.IntN(len(c.entities))]
		c.key = fmt.Appendf(append(append(c.key[:0], entity...), copySeparator), "%06x", number)
		entityBytes := len(c.key)
		for _, row := range rows {
			c.key = append(c.key[:entityBytes], row.suffix...)
			c.value = state.AppendChecksummed(c.value[:0], c.key, row.value)
			writeRow(c.key, c.value)
		}
		c.dueRowCount -= float64(len(rows))
	}
}

func (c *rowCopier) replaceCopies(replica *storage.State, rowCount int) error {
	snapshot, err := replica.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := c.loadEntities(snapshot); err != nil || len(c.entities) == 0 {
		return err
	}
	c.rowsPerEntity = float64(rowCount) / float64(len(c.entities))
	return storage.InstallRows(replica, func(installRow func(key, value []byte)) error {
		writeRow := func(key, value []byte) {
			c.byteCount += int64(len(key) + len(value))
			installRow(key, value)
		}
		return scanRealRows(snapshot, writeRow, func(entity []byte) { c.writeCopies(entity, writeRow) })
	})
}

// writeOldRows gives each partition in dataDirectory rowCount copied rows, and returns the size of their keys and values.
func writeOldRows(dataDirectory string, partitionCount, rowCount int) (byteCount int64, err error) {
	device, err := osdisk.Open(dataDirectory, osdisk.Options{})
	if err != nil {
		return 0, err
	}
	loops := systemloop.New()
	defer func() { err = errors.Join(err, device.Close()) }()
	store, err := storage.Open(storage.Options{Disk: device, Runtime: loops})
	if err != nil {
		loops.Stop()
		return 0, err
	}
	var totalBytes atomic.Int64
	var partitions errgroup.Group
	partitions.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	for id := range group.ID(partitionCount) {
		partitions.Go(func() error {
			copier := rowCopier{random: rand.New(rand.NewPCG(uint64(id), 0))}
			defer func() { totalBytes.Add(copier.byteCount) }()
			return copier.replaceCopies(store.OpenOfflineState(id), rowCount)
		})
	}
	err = partitions.Wait()
	loops.Stop()
	return totalBytes.Load(), errors.Join(err, store.Close())
}
