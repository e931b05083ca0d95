package osdisk

import (
	"cmp"
	"runtime"

	"github.com/nivara-health/quorate/internal/library/yield"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	// blocksPerBulkTable gives 128 MiB of rows, and about 54 MB on disk: the size that compactions give the tables of a large state.
	blocksPerBulkTable = 512
	// Reading is twice as fast as writing, so two tables are written at a time if an engine may queue half of one.
	maxQueuedBulkBlocks = blocksPerBulkTable / 2
)

func newBulkBlockSlots() chan struct{} {
	if runtime.GOMAXPROCS(0) < minParallelProcessors {
		return make(chan struct{}, 1)
	}
	return make(chan struct{}, maxQueuedBulkBlocks)
}

// NewBulkBatch writes tables in the format of the last level, where Pebble puts those that overlap
// no other, so that no compaction rewrites them. Each has a goroutine, since writing takes twice as long as reading.
func (e *engine) NewBulkBatch() disk.BulkBatch { return &bulkBatch{engine: e, block: newRowBlock()} }

type bulkBatch struct {
	engine *engine
	block  *rowBlock
	// blocks leads to the writer of the last table, which has been sent blockCount of them.
	blocks     chan *rowBlock
	blockCount int
	paths      []string
	results    []<-chan error
}

func (b *bulkBatch) Set(key, value []byte) {
	if b.block.addRow(key, value) {
		b.sendBlock()
	}
}

func (b *bulkBatch) sendBlock() {
	if b.blocks == nil {
		b.beginTable()
	}
	b.engine.bulkBlockSlots <- struct{}{}
	b.blocks <- b.block
	if b.block, b.blockCount = newRowBlock(), b.blockCount+1; b.blockCount == blocksPerBulkTable {
		b.endTable()
	}
}

func (b *bulkBatch) beginTable() {
	e, blocks := b.engine, make(chan *rowBlock, blocksPerBulkTable)
	table := e.newTableBatch(len(e.options.Levels) - 1)
	b.blocks, b.paths = blocks, append(b.paths, table.path)
	result := make(chan error, 1)
	b.results = append(b.results, result)
	go func() {
		var pacer yield.Pacer
		for block := range blocks {
			block.visitRows(func(key, value []byte) bool {
				table.Set(key, value)
				pacer.RecordStep()
				return true
			})
			block.releaseBlock()
			<-e.bulkBlockSlots
		}
		result <- table.closeWriter()
	}()
}

func (b *bulkBatch) endTable() {
	if b.blocks != nil {
		close(b.blocks)
	}
	b.blocks, b.blockCount = nil, 0
}

func (b *bulkBatch) Commit() (err error) {
	if len(b.block.data) > 0 {
		b.sendBlock()
	}
	b.endTable()
	for _, result := range b.results {
		err = cmp.Or(err, <-result)
	}
	return b.engine.ingestTables(err, b.paths...)
}
