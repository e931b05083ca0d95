package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

const (
	providersPerGroup = 5_000
	claimsPerEntry    = 32
	// Every entriesPerSegment, a group deletes its ledger entries, and its leaves but those of retainedLeafCount claims.
	entriesPerSegment = 48
	retainedLeafCount = 20_000
	// One claim in rereadPeriod also reads an old row, as a retry or a reversal does.
	rereadPeriod = 32
	// claimsPerSecond leaves compaction time to keep up, so that its cost is counted.
	claimsPerSecond = 25_000
)

// claimGenerator makes the reads and writes of claims on one partition, with
// the keys and sizes of the claims example.
type claimGenerator struct {
	state                 *State
	overlay               *Overlay
	random                *rand.Rand
	providers             *rand.Zipf
	memberCount, sequence uint64
	key, value            []byte
	memberKeys            [claimsPerEntry][]byte
}

func newClaimGenerator(state *State, memberCount uint64) *claimGenerator {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	c := &claimGenerator{state: state, overlay: state.GetOverlay(), random: random, providers: rand.NewZipf(random, 1.01, 1, providersPerGroup), memberCount: memberCount}
	for member := range memberCount {
		if state.Set(c.makeRowKey("rmember:r05/M", member, "member"), c.makeValue(45, 8)); member%1000 == 999 {
			c.finishEntry()
		}
	}
	return c
}

func (c *claimGenerator) finishEntry() {
	c.state.FinishEntry(Position{c.state.GetApplied().Index + 1, 1})
}

func (c *claimGenerator) makeRowKey(prefix string, entity uint64, table string, numbers ...uint64) []byte {
	c.key = append(strconv.AppendUint(append(c.key[:0], prefix...), entity, 10), "-5lku5o\x00"...)
	c.key = appendNumbers(append(append(c.key, table...), 0), numbers...)
	return c.key
}

func (c *claimGenerator) makeKey(prefix string, numbers ...uint64) []byte {
	c.key = appendNumbers(append(c.key[:0], prefix...), numbers...)
	return c.key
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func (c *claimGenerator) makeValue(size, randomBytes int) []byte {
	c.value = append(c.value[:0], make([]byte, size)...)
	for offset := 0; offset < randomBytes; offset += 8 {
		binary.LittleEndian.PutUint64(c.value[offset:], c.random.Uint64())
	}
	return c.value
}

func (c *claimGenerator) updateRow(key []byte, size, randomBytes int) {
	c.overlay.Get(key)
	c.overlay.Set(key, c.makeValue(size, randomBytes))
}

func (c *claimGenerator) applyClaim(member uint64) {
	c.sequence++
	provider := c.providers.Uint64()
	c.updateRow(c.makeDedupKey(c.sequence), 136, 56)
	c.updateRow(c.makeRowKey("rmember:r05/M", member, "member"), 45, 8)
	c.updateRow(c.makeRowKey("rmember:r05/M", member, "claims", 2*c.sequence+1), 32, 16)
	c.updateRow(c.makeRowKey("rprovider:r05/P", provider, "provider"), 18, 8)
	c.updateRow(c.makeRowKey("rprovider:r05/P", provider, "claims", member, 0, 2*c.sequence+1), 33, 8)
	if c.sequence%4 != 0 {
		c.updateRow(c.makeRowKey("rprovider:r05/P", provider, "", c.random.Uint64(), c.random.Uint64()), 1, 0)
		c.overlay.Set(c.makeKey("ibank\x00", c.sequence), c.makeValue(184, 56))
	}
	if c.sequence%rereadPeriod == 0 {
		c.overlay.Get(c.makeDedupKey(1 + c.random.Uint64N(c.sequence)))
	}
}

func (c *claimGenerator) makeDedupKey(sequence uint64) []byte {
	hash := rowtable.HashKey(c.makeKey("d", sequence))
	return c.makeKey("d", sequence+hash%64, hash, 0, hash%c.memberCount, 1)
}

func (c *claimGenerator) applyEntry() {
	var members [claimsPerEntry]uint64
	for index := range members {
		members[index] = c.random.Uint64N(c.memberCount)
		c.memberKeys[index] = append(c.memberKeys[index][:0], c.makeRowKey("rmember:r05/M", members[index], "member")...)
	}
	c.overlay.BeginEntry()
	c.overlay.PrefetchKeys(c.memberKeys[:])
	for _, member := range members {
		c.applyClaim(member)
	}
	c.overlay.Set(c.makeKey("Le", c.sequence), c.makeValue(claimsPerEntry*350, claimsPerEntry*120))
	c.overlay.Set(c.makeKey("Ll", c.sequence), c.makeValue(claimsPerEntry*300, claimsPerEntry*176))
	c.overlay.Set(c.makeKey("m"), c.makeValue(400, 64))
	if c.sequence%(claimsPerEntry*entriesPerSegment) == 0 {
		c.deleteSegment("Le", c.sequence)
		c.deleteSegment("Ll", c.sequence-min(c.sequence, retainedLeafCount))
	}
	for sequence := c.sequence - claimsPerEntry + 1; sequence <= c.sequence; sequence++ {
		c.overlay.Delete(c.makeKey("ibank\x00", sequence))
	}
	if c.overlay.CountEntries() > 1 {
		c.overlay.CommitEntry()
		c.finishEntry()
	}
}

func (c *claimGenerator) deleteSegment(prefix string, end uint64) {
	start := appendNumbers([]byte(prefix), end-min(end, claimsPerEntry*entriesPerSegment))
	c.overlay.DeleteRange(start, c.makeKey(prefix, end))
}

// applyClaims applies claimCount claims, one in each period on average.
func (c *claimGenerator) applyClaims(applyLoop loop.Loop, claimCount uint64, period time.Duration, done func()) {
	startTime := applyLoop.GetElapsed()
	var applyNext func()
	applyNext = func() {
		for c.sequence < min(claimCount, uint64((applyLoop.GetElapsed()-startTime)/period)) {
			c.applyEntry()
		}
		if c.sequence < claimCount {
			applyLoop.PostAfter(10*time.Millisecond, applyNext)
		} else {
			c.state.Flush(done)
		}
	}
	applyLoop.Post(applyNext)
}

// BenchmarkClaim reports the bytes of tables and the CPU time of the whole process for each claim, with
// flushes, compactions and garbage collection. Run it with -benchtime 3000000x.
func BenchmarkClaim(b *testing.B) {
	sizes := []struct{ groupCount, memberCount int }{{8, 1_000_000}, {64, 1_000_000}, {1, 3_100_000}, {1, 12_000_000}}
	for _, size := range sizes {
		b.Run(fmt.Sprintf("groups=%d,members=%d", size.groupCount, size.memberCount), func(b *testing.B) {
			if b.N == 1 {
				return // The run with which testing sizes the next.
			}
			store, runtime := openBenchmarkStore(b)
			store.UpgradeFormat()
			var generators []*claimGenerator
			for id := range group.ID(size.groupCount) {
				generators = append(generators, newClaimGenerator(store.OpenOfflineState(id), uint64(size.memberCount/size.groupCount)))
			}
			var running sync.WaitGroup
			before := measureClaimCosts(b, store)
			b.ResetTimer()
			for id, claims := range generators {
				applyLoop := runtime.NewLoop("apply")
				store.OpenGroup(group.ID(id), applyLoop, applyLoop)
				running.Add(1)
				claims.applyClaims(applyLoop, uint64(b.N/size.groupCount), time.Duration(size.groupCount)*time.Second/claimsPerSecond, running.Done)
			}
			running.Wait()
			for unit, total := range measureClaimCosts(b, store) {
				b.ReportMetric((total-before[unit])/float64(b.N), unit+"/claim")
			}
		})
	}
}

func measureClaimCosts(b *testing.B, store *Store) map[string]float64 {
	statistics := store.GetStatistics()
	written := store.engine.(interface{ GetWrittenBytes() osdisk.WrittenBytes }).GetWrittenBytes()
	return map[string]float64{
		"cpu-ns":       float64(getProcessCPUTime(b)),
		"engine-reads": float64(statistics.EngineReadCount),
		"cached-B":     float64(statistics.ReadCacheAllocatedBytes),
		"ingested-B":   float64(written.Ingested),
		"flushed-B":    float64(written.Flushed),
		"compacted-B":  float64(written.Compacted),
	}
}
