package matching

// The scan of all rows can take hours, so its cursors are stored with the listing. A successor
// loads all stored payments as one batch, so they are valid only if that was the predecessor's batch too.

import "github.com/nivara-health/quorate/internal/contract/wire"

// loadRowScan takes that of each loaded segment in order, which may be nil.
func (s *listingStorage) loadRowScan(stored *wire.RowScanProgress) {
	if stored != nil {
		stored.EmittedKeys = append(s.loadedRowScan.GetEmittedKeys(), stored.EmittedKeys...)
		s.loadedRowScan = stored
	}
}

// createStoredRowScan is createRowScan from the loaded cursors on. The loaded keys count only from now,
// since the scans before this one may end without the intent of a key that they take for finished.
func (r *listingReader) createStoredRowScan() *clusterScan {
	scan := r.createRowScan()
	if r.batchCount > 1 || r.hasEarlierPart || !r.hasLastPage() {
		return scan
	}
	r.storage.rowScan = scan
	if loaded := r.storage.loadedRowScan; loaded != nil && len(loaded.Partitions) == len(loaded.Cursors) {
		scan.visit(outboxCursor{}, &wire.MatchingPage{Keys: loaded.EmittedKeys})
		scan.queue, r.storage.emittedKeys = nil, nil
		for index, partition := range loaded.Partitions {
			cursor := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS, Cursor: loaded.Cursors[index]}
			scan.queue = append(scan.queue, outboxCursor{r.gateway.Name, int(partition), cursor})
		}
	}
	return scan
}

// isRowScanSaveDue is called only while no page of the scan is in flight, as at the start of each pass.
func (r *listingReader) isRowScanSaveDue() bool {
	s := &r.storage
	return s.rowScan != nil && s.next != nil && r.canStoreListing() && r.Loop.GetElapsed() >= s.saveTime+maxReadingDuration/2
}

func (r *listingReader) saveRowScan(done func(error)) {
	s := &r.storage
	progress := &wire.RowScanProgress{EmittedKeys: s.emittedKeys}
	for _, outbox := range s.rowScan.queue {
		progress.Partitions, progress.Cursors = append(progress.Partitions, uint32(outbox.partition)), append(progress.Cursors, outbox.scan.Cursor)
	}
	s.next.RowScan = progress
	r.saveSegment(func(err error) {
		if err == nil {
			if s.emittedKeys = nil; len(progress.Partitions) == 0 {
				s.rowScan = nil
			}
		}
		done(err)
	})
}
