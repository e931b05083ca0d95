package version

// The rules of protocol 5 for secondary indexes.
const (
	// EncryptedCursors stores a key for the cursors of all indexes, and leaves their decoding to the query's node.
	EncryptedCursors Rule = Fifth
	// OversizedKeyPrefixes stores the prefix of each oversized row's keys, so that only the ranges that overlap one are refused.
	OversizedKeyPrefixes Rule = Fifth
)

// OversizedRowsAreRecounted builds an index again if it has oversized rows from before OversizedKeyPrefixes, which fail all its scans.
const OversizedRowsAreRecounted Rule = Sixth
