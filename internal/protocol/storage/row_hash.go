package storage

import (
	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// rowSum is the state hash of a set of rows, and their size. Both are sums over the rows, so they depend on
// no order and follow from the changes alone. The hash detects faults, not attacks. Backups store it, so it never changes.
type rowSum struct{ hash, byteCount uint64 }

// hashRow is not a sum of a function of the key and one of the value, which would ignore two exchanged values.
func hashRow(key, value []byte) uint64 {
	hash := xxhash.Sum64(key) + 0x9E3779B97F4A7C15*xxhash.Sum64(value)
	hash = (hash ^ hash>>30) * 0xBF58476D1CE4E5B9
	hash = (hash ^ hash>>27) * 0x94D049BB133111EB
	return hash ^ hash>>31
}

func sumRow(key, value []byte) rowSum {
	if len(value) == 0 {
		return rowSum{}
	}
	return rowSum{hashRow(key, value), uint64(len(key) + len(value))}
}

func (s rowSum) addSum(other rowSum) rowSum {
	return rowSum{s.hash + other.hash, s.byteCount + other.byteCount}
}

func (s rowSum) subtractSum(other rowSum) rowSum {
	return rowSum{s.hash - other.hash, s.byteCount - other.byteCount}
}

func (s rowSum) encodeSum() *storagepb.RowSum {
	return &storagepb.RowSum{Hash: s.hash, ByteCount: s.byteCount}
}

func decodeRowSum(record *storagepb.RowSum) rowSum {
	return rowSum{record.GetHash(), record.GetByteCount()}
}
