package session

// A packed index has a term, counted from the first of its epoch, above a log index of 44 bits, which last for 55 years
// at 10,000 entries a second. Both ascend within an epoch, so a client merges packed indexes without unpacking them.
// Term 0 is no term: that of every position below protocol version 3, and of the beginning of an epoch.
const (
	logIndexBits = 44
	// TermCount exceeds every term in a packed index.
	TermCount = 1 << (64 - logIndexBits)
)

// PackIndex returns the packed index of an entry. It requires that term is below TermCount.
func PackIndex(term uint32, logIndex uint64) uint64 { return uint64(term)<<logIndexBits | logIndex }

// UnpackIndex reverses PackIndex.
func UnpackIndex(packedIndex uint64) (term uint32, logIndex uint64) {
	return uint32(packedIndex >> logIndexBits), packedIndex & (1<<logIndexBits - 1)
}
