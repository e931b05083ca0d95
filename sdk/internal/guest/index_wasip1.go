package guest

// ScanIndex is documented on the native Host.
func (Host) ScanIndex(name, start, end, cursor string, limit int, buffer []byte) int {
	return int(hostScanIndex(name, start, end, cursor, uint32(limit), asString(buffer)))
}

// hostScanIndex answers like hostScan, with the rows of Call.ScanIndex. It exists from protocol 4.
//
//go:wasmimport quorate scan_index
//go:noescape
func hostScanIndex(name, start, end, cursor string, limit uint32, buffer string) int32
