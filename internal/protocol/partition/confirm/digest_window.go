package confirm

// digestWindow holds a replica's output digests after consecutive entries.
type digestWindow struct {
	firstIndex uint64
	digests    []uint64
}

// getEndIndex returns the log index after the last digest.
func (w *digestWindow) getEndIndex() uint64 { return w.firstIndex + uint64(len(w.digests)) }

func (w *digestWindow) getDigest(index uint64) (digest uint64, found bool) {
	if index < w.firstIndex || index >= w.getEndIndex() {
		return 0, false
	}
	return w.digests[index-w.firstIndex], true
}

// extend makes digests, which begin at firstIndex, the end of the window. It keeps at least the last retainedCount.
func (w *digestWindow) extend(retainedCount int, firstIndex uint64, digests ...uint64) {
	if firstIndex < w.firstIndex || firstIndex > w.getEndIndex() {
		w.firstIndex = firstIndex
	}
	w.digests = append(w.digests[:firstIndex-w.firstIndex], digests...)
	if excess := len(w.digests) - retainedCount; excess >= retainedCount {
		w.firstIndex, w.digests = w.firstIndex+uint64(excess), append(w.digests[:0], w.digests[excess:]...)
	}
}

// compare returns the last index at which both windows have a digest if they agree
// there, and otherwise the first at which they differ. It returns 0 if they do not overlap.
func (w *digestWindow) compare(other *digestWindow) (index uint64, isEqual bool) {
	firstIndex, endIndex := max(w.firstIndex, other.firstIndex), min(w.getEndIndex(), other.getEndIndex())
	if firstIndex >= endIndex {
		return 0, false
	}
	isEqualAt := func(index uint64) bool { return w.digests[index-w.firstIndex] == other.digests[index-other.firstIndex] }
	if index = endIndex - 1; isEqualAt(index) {
		return index, true
	}
	for index > firstIndex && !isEqualAt(index-1) {
		index--
	}
	return index, false
}
