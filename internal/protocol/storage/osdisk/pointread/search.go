package pointread

// A search needs up to three blocks of a table, each of which depends on the one before: a page of the filter, an index
// block and a data block. BeginReads advances the searches of many keys in rounds. Each round first asks the kernel for
// one block of every search, so it waits for the device once. A goroutine for each read took three times
// as long as that, and twice the CPU time (journal/old-claims.md).

import (
	"math"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

type searchStep uint8

const (
	stepUndecided searchStep = iota
	stepDecided
	stepReadFilterPage
	stepReadIndexBlock
	stepReadDataBlock
)

// Search is the read of one key, in the view that was current at its beginning. It is used by one goroutine at a time.
type Search struct {
	reader *Reader
	view   *view
	key    []byte
	hash   uint32
	step   searchStep
	// isRequested is true if the kernel has been asked for handle.
	isRequested bool
	// table is the last of the testedCount candidates. It has handle, which the step reads.
	testedCount int
	table       *table
	index       *tableIndex
	handle      block.Handle
	// value is nil for a key that is absent or deleted.
	value []byte
}

// Get returns a copy of the value of key, or nil if it has none. If isDecided is false, the caller must ask Pebble.
func (r *Reader) Get(key []byte) (value []byte, isDecided bool) {
	var s Search
	s.beginSearch(r, key)
	return s.FinishSearch()
}

// BeginReads returns a Search for each of keys, which it retains. It waits for
// filter pages and index blocks, and leaves the reads of the data blocks in progress.
func (r *Reader) BeginReads(keys [][]byte) []Search {
	searches := make([]Search, len(keys))
	for index, key := range keys {
		searches[index].beginSearch(r, key)
	}
	buffers := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(buffers)
	for hasAdvanced := true; hasAdvanced; {
		r.requestBlocks(searches)
		hasAdvanced = false
		for index := range searches {
			if s := &searches[index]; s.step == stepReadFilterPage || s.step == stepReadIndexBlock {
				s.performStep(buffers)
				hasAdvanced = true
			}
		}
	}
	return searches
}

// requestBlocks asks once for a block that consecutive searches share.
func (r *Reader) requestBlocks(searches []Search) {
	var last *Search
	for index := range searches {
		s := &searches[index]
		if s.step <= stepDecided || s.isRequested {
			continue
		}
		if s.isRequested = true; last == nil || last.table != s.table || last.handle != s.handle {
			r.aheadReadCount.Add(1)
			s.table.file.readAhead(s.handle.Offset, s.handle.Length+block.TrailerLen)
		}
		last = s
	}
}

// GetKey returns the argument of the Search.
func (s *Search) GetKey() []byte { return s.key }

// FinishSearch has the results of Reader.Get.
func (s *Search) FinishSearch() (value []byte, isDecided bool) {
	if s.step > stepDecided {
		buffers := blockReaders.Get().(*blockReader)
		defer blockReaders.Put(buffers)
		for s.step > stepDecided {
			s.performStep(buffers)
		}
	}
	// A caller may keep its searches, which must not keep the filters of deleted tables.
	s.view, s.table, s.index = nil, nil, nil
	return s.value, s.step == stepDecided
}

func (s *Search) beginSearch(r *Reader, key []byte) {
	s.reader, s.view, s.key, s.hash = r, r.view.Load(), key, hashFilterKey(key)
	if s.view.isComplete && !s.view.mayBeUnflushed(key, s.hash) {
		s.selectNextTable()
	}
}

func (s *Search) setStep(step searchStep, handle block.Handle) {
	s.step, s.handle, s.isRequested = step, handle, false
}

// selectNextTable continues until a block must be read.
func (s *Search) selectNextTable() {
	var buffer [maxStackCandidateCount]*table
	candidates := s.view.listCandidates(buffer[:0], s.key, math.MaxUint64)[s.testedCount:]
	prefetchFilters(candidates, s.hash)
	for _, candidate := range candidates {
		s.testedCount++
		index := candidate.index.Load()
		if index == nil {
			s.reader.requestLoad(candidate)
		}
		if index == nil || !index.isReadable || index.deletedRanges.containsKey(s.key) {
			s.step = stepUndecided
			return
		}
		if candidate.usage.countTest(s.hash); !index.filter.mayContainHash(s.hash) {
			continue
		}
		// After a folded filter, a resident index leads to the answer with as few reads as the page would.
		if s.table, s.index = candidate, index; index.filter.hasPages() &&
			(index.residency.filter == filterOnDisk || index.residency.filter == filterFolded && !index.residency.hasIndexBlocks) {
			s.setStep(stepReadFilterPage, index.filter.locatePage(s.hash))
		} else {
			s.selectIndexBlock()
		}
		return
	}
	s.step = stepDecided
}

func (s *Search) selectIndexBlock() {
	s.table.usage.countSearch(s.hash)
	handle, data, isFound := s.index.findIndexBlock(s.key)
	switch {
	case !isFound:
		s.selectNextTable()
	case data == nil:
		s.setStep(stepReadIndexBlock, handle)
	default:
		buffers := blockReaders.Get().(*blockReader)
		defer blockReaders.Put(buffers)
		s.selectDataBlock(buffers, data)
	}
}

func (s *Search) selectDataBlock(buffers *blockReader, indexBlock []byte) {
	if buffers.openIterator(indexBlock) != nil {
		s.step = stepUndecided
		return
	}
	// The entry exists, because the index block's last key is not less than the key.
	handle, _ := block.DecodeHandle(buffers.iterator.SeekGE(s.key, 0).InPlaceValue())
	s.setStep(stepReadDataBlock, handle)
}

// performStep reads s.handle, and continues until another block must be read.
func (s *Search) performStep(buffers *blockReader) {
	if !s.isRequested {
		s.reader.blockingReadCount.Add(1)
	}
	if s.step == stepReadFilterPage {
		// A page that cannot be read, or is damaged, rules out nothing.
		page := buffers.filterPage[:s.handle.Length]
		if s.table.file.readAt(page, s.handle.Offset) != nil || s.index.filter.testPage(page, s.hash) {
			s.selectIndexBlock()
		} else {
			s.selectNextTable()
		}
		return
	}
	data, err := buffers.readBlock(&s.table.file, s.index.checksumType, s.handle)
	switch {
	case err != nil:
		s.step = stepUndecided
	case s.step == stepReadIndexBlock:
		s.selectDataBlock(buffers, data)
	default:
		var result searchResult
		switch s.value, result = buffers.findRecord(data, s.key); result {
		case recordAbsent:
			s.selectNextTable()
		case recordFound:
			s.step = stepDecided
		case recordUnknown:
			s.step = stepUndecided
		}
	}
}
