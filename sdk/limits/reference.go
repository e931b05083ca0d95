package limits

// MaxReferenceTableBytes bounds the keys and encoded rows of one reference table, which every partition stores.
// Each row counts with ReferenceRowOverheadBytes.
const (
	MaxReferenceTableBytes    = 32 << 20
	ReferenceRowOverheadBytes = 16
)
