package replica

import "github.com/nivara-health/quorate/internal/protocol/replica/recovery"

// GetFirstTerm returns the first Raft term of an epoch. A group whose log ends
// in that term begins its next epoch with a greater ID.
func GetFirstTerm(epochID uint64) uint64 { return recovery.GetFirstTerm(epochID) }
