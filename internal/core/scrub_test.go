package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/scrub"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// listUnscrubbedPrefixes returns the first bytes of the keys whose wrong checksum no step of the scrub reads.
func listUnscrubbedPrefixes(t *testing.T, protocolVersion uint32) (prefixes string) {
	partition := newTestClusterAtVersion(t, protocolVersion, 0).partitions[0]
	checksums := &partition.Machine.store.Checksums
	for prefix := byte('A'); prefix <= 'z'; prefix++ {
		key, corruptCount := []byte{prefix, 0xFF}, checksums.CorruptCount
		checksums.Store.Set(key, []byte{state.ChecksumMarker, 1, 2, 3, 4, 5})
		for range scrub.ScrubBounds {
			partition.scrubber.ScrubState(scrub.StepScrubbedKeys)
		}
		checksums.Delete(key)
		if checksums.CorruptCount == corruptCount {
			prefixes += string(prefix)
		}
	}
	return prefixes
}

func TestScrubReadsEveryPrefixWithChecksums(t *testing.T) {
	require.Equal(t, string([]byte{kv.LedgerPrefix, state.MetadataKey}), listUnscrubbedPrefixes(t, version.Fourth))
	require.Equal(t, "ABCDEFGHIJKLm", listUnscrubbedPrefixes(t, version.Third), "the digests of protocol 3 must not change")
}
