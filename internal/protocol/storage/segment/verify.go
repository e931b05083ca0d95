package segment

// A start reads no file, and most records are never read. Damage would stay unnoticed until several replicas had it.

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

var stepVerifyRun = probe.NewStep("segment.verify_run")

// runAddress orders all the runs of a node.
type runAddress struct {
	setIndex   int
	fileNumber uint64
	runIndex   uint32
}

// VerifyNextRun reads one run from the disk, and reports damage as a fault. Successive
// calls cycle through all the runs of the node. They must not be concurrent.
func (d *Directory) VerifyNextRun() {
	sets, next := d.listVersionSets(), &d.verified
	for range len(sets) + 1 {
		if next.setIndex < len(sets) && d.verifyNextRunOf(sets[next.setIndex]) {
			return
		}
		*next = runAddress{setIndex: (next.setIndex + 1) % max(len(sets), 1)}
	}
}

// verifyNextRunOf returns false if set has no further run.
func (d *Directory) verifyNextRunOf(set *versionSet) bool {
	pinned, next := set.pinVersion(nil), &d.verified
	defer set.unpinVersion(pinned)
	var selected *storagepb.SegmentFile
	for _, described := range pinned.streams {
		for _, file := range described.GetFiles() {
			hasNextRun := file.Number > next.fileNumber || file.Number == next.fileNumber && next.runIndex < file.RunCount
			if hasNextRun && (selected == nil || file.Number < selected.Number) {
				selected = file
			}
		}
	}
	if selected == nil {
		return false
	}
	if selected.Number != next.fileNumber {
		next.fileNumber, next.runIndex = selected.Number, 0
	}
	stepVerifyRun.Record()
	reader := fileReader{directory: d, description: selected, bypassesCache: true}
	d.recordFault(cmp.Or(reader.verifyRun(int(next.runIndex)), reader.close()))
	next.runIndex++
	return true
}

func (r *fileReader) verifyRun(runIndex int) error {
	directory, err := r.readDirectory()
	if err != nil {
		return err
	}
	run := decodeRunEntry(directory, runIndex)
	index, _, err := r.readIndex(run)
	const blocksPerRead = 32
	var buffer []byte
	for first := 0; err == nil && first < index.countBlocks(); first += blocksPerRead {
		buffer, err = r.readBlocks(buffer, run, index, first, min(first+blocksPerRead, index.countBlocks()))
	}
	freeChunk(buffer)
	return err
}
