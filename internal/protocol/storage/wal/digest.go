package wal

import "hash/crc64"

var digestTable = crc64.MakeTable(crc64.ECMA)

// GetDigest identifies the history of the log: an older copy, a later one, and one that was continued
// differently from a common prefix all have other digests. Call it only before the first Append.
func (w *WAL) GetDigest() uint64 { return w.digest }

// extendDigest returns the digest of a log that ends with f, from that of the log before it.
//
// A frame's header holds the checksum of its payload and the random salt of its segment. The first frame
// of a segment starts afresh, because earlier segments get removed. Its salt stands for them: Open
// removes a segment without frames, so only one process ever writes a first frame under one salt.
func (f *frame) extendDigest(previous uint64) uint64 {
	if f.offset == segmentHeaderBytes {
		previous = 0
	}
	return crc64.Update(previous, digestTable, f.data[:frameHeaderBytes])
}

// writeNextFrame writes f, which follows the synced frames.
func (w *WAL) writeNextFrame(f *pendingFrame) error {
	f.encodeHeader()
	w.reportDigests(f.extendDigest(w.digest))
	return f.write()
}

// advanceDigest follows the sync of f.
func (w *WAL) advanceDigest(f *pendingFrame) {
	w.digest = f.extendDigest(w.digest)
	w.reportDigests(w.digest)
}

func (w *WAL) reportDigests(nextDigest uint64) {
	if w.config.OnDigest != nil {
		w.config.OnDigest(w.digest, nextDigest)
	}
}
