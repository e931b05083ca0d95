package segment

// Most records are never read, so without verification their damage would stay unnoticed until several replicas had it.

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

// VerifyRuns reads the next runs from the disk, about maxBytes of them, and reports damage as a fault. It stops
// early at the end of a pass over all the node's runs, and the next call begins another. Calls must not be concurrent.
func (d *Directory) VerifyRuns(maxBytes int) (hasEndedPass bool) {
	sets, next := d.listVersionSets(), &d.verified
	for next.setIndex < len(sets) {
		if maxBytes <= 0 {
			return false
		}
		if byteCount := d.verifyNextRun(sets[next.setIndex]); byteCount > 0 {
			maxBytes -= byteCount
		} else {
			*next = runAddress{setIndex: next.setIndex + 1}
		}
	}
	*next = runAddress{}
	return true
}

// verifyNextRun returns the average size of the runs in the file that it has read, or 0 if set has no further run.
func (d *Directory) verifyNextRun(set *versionSet) (byteCount int) {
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
		return 0
	}
	if selected.Number != next.fileNumber {
		next.fileNumber, next.runIndex = selected.Number, 0
	}
	stepVerifyRun.Record()
	reader := fileReader{directory: d, description: selected, bypassesCache: true}
	d.recordFault(cmp.Or(reader.verifyRun(int(next.runIndex)), reader.close()))
	next.runIndex++
	return int(selected.Size / uint64(selected.RunCount))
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
