package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/loop"
)

const (
	providersPerGroup = 5_000
	claimsPerEntry    = 32
	// Each group keeps this many dedup records and audit leaves, and deletes older ones every entriesPerCollection.
	retainedClaimCount   = 1_300_000
	entriesPerCollection = 512
	// claimsPerSecond leaves compaction time to keep up, so that its cost is counted.
	claimsPerSecond = 50_000
)

// claimGenerator makes the reads and writes of claims on one partition, with
// the keys and sizes of the claims example. Payouts stay queued.
type claimGenerator struct {
	state                 *State
	random                *rand.Rand
	providers             *rand.Zipf
	memberCount, sequence uint64
	key, value            []byte
}

func newClaimGenerator(state *State, memberCount uint64) *claimGenerator {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	c := &claimGenerator{state: state, random: random, providers: rand.NewZipf(random, 1.01, 1, providersPerGroup), memberCount: memberCount}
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
	c.state.Get(key)
	c.state.Set(key, c.makeValue(size, randomBytes))
}

func (c *claimGenerator) applyEntry() {
	for range claimsPerEntry {
		c.sequence++
		member, provider := c.random.Uint64N(c.memberCount), c.providers.Uint64()
		c.updateRow(c.makeKey("d", c.sequence, c.random.Uint64(), 0, member, 1), 146, 56)
		c.updateRow(c.makeRowKey("rmember:r05/M", member, "member"), 45, 8)
		c.updateRow(c.makeRowKey("rmember:r05/M", member, "claims", 2*c.sequence+1), 32, 16)
		c.updateRow(c.makeRowKey("rprovider:r05/P", provider, "provider"), 18, 8)
		c.updateRow(c.makeRowKey("rprovider:r05/P", provider, "claims", member, 0, 2*c.sequence+1), 33, 8)
		if c.sequence%4 != 0 {
			c.updateRow(c.makeRowKey("rprovider:r05/P", provider, "", c.random.Uint64(), c.random.Uint64()), 1, 0)
			c.state.Set(c.makeKey("ibank", c.sequence), c.makeValue(184, 56))
		}
	}
	c.state.Set(c.makeKey("Ll", c.sequence), c.makeValue(claimsPerEntry*190, claimsPerEntry*112))
	c.state.Set(c.makeKey("m"), c.makeValue(400, 64))
	if c.sequence > retainedClaimCount && c.sequence%(claimsPerEntry*entriesPerCollection) == 0 {
		for _, prefix := range []string{"d", "Ll"} {
			c.state.DeleteRange([]byte(prefix), c.makeKey(prefix, c.sequence-retainedClaimCount))
		}
	}
	c.finishEntry()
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

// BenchmarkClaim reports the CPU time of the whole process per claim, with
// flushes, compactions and garbage collection. Run it with -benchtime 3000000x.
func BenchmarkClaim(b *testing.B) {
	for _, size := range []struct{ groupCount, memberCount int }{{8, 200_000}, {1, 3_100_000}} {
		b.Run(fmt.Sprintf("groups=%d,members=%d", size.groupCount, size.memberCount), func(b *testing.B) {
			if b.N == 1 {
				return // The run with which testing sizes the next.
			}
			store, runtime := openBenchmarkStore(b)
			var generators []*claimGenerator
			for id := range group.ID(size.groupCount) {
				generators = append(generators, newClaimGenerator(store.OpenOfflineState(id), uint64(size.memberCount/size.groupCount)))
			}
			var running sync.WaitGroup
			startCPU := getProcessCPUTime(b)
			b.ResetTimer()
			for id, claims := range generators {
				applyLoop := runtime.NewLoop("apply")
				store.OpenGroup(group.ID(id), applyLoop, applyLoop)
				running.Add(1)
				claims.applyClaims(applyLoop, uint64(b.N/size.groupCount), time.Duration(size.groupCount)*time.Second/claimsPerSecond, running.Done)
			}
			running.Wait()
			b.ReportMetric(float64(getProcessCPUTime(b)-startCPU)/float64(b.N), "cpu-ns/claim")
			b.ReportMetric(float64(store.GetStatistics().EngineReadCount)/float64(b.N), "engine-reads/claim")
		})
	}
}
