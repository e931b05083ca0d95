package session_test

import (
	"testing"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
)

// BenchmarkMergeToken is what each replica does for a channel batch in a cluster of 64 partitions.
func BenchmarkMergeToken(b *testing.B) {
	var vector session.Vector
	for partition := range group.ID(64) {
		vector = append(vector, session.Position{Partition: partition, Epoch: 1, Index: session.PackIndex(1, 1e6+uint64(partition))})
	}
	token := vector.Encode()
	var newest session.NewestPositions
	for b.Loop() {
		if _, err := newest.MergeToken(token); err != nil || len(newest.GetToken()) != len(token) {
			b.Fatal("the token has changed", err)
		}
	}
}
