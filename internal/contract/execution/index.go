package execution

// IndexHost is a Host whose queries can also scan secondary indexes.
type IndexHost interface {
	Host
	// ScanIndex returns the first limit entries after cursor with positions in [start, end), each as the Key of its Row.
	// An empty end is unbounded. nextCursor is empty after the last entry.
	ScanIndex(name, start, end, cursor []byte, limit int) (rows []Row, nextCursor string, err error)
}
