package activity

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/state"
)

const (
	entryInterval    = 10 * time.Millisecond
	commandsPerEntry = 50
	commandRate      = commandsPerEntry * float64(time.Second/entryInterval)
)

type testMeter struct {
	Meter
	random *rand.Rand
	now    time.Duration
}

// drawEntry has claims that each write a member and a provider. hotShare of them have hotProvider.
func (m *testMeter) drawEntry(hotProvider string, hotShare float64) *state.EntryLoad {
	load := &state.EntryLoad{DecidedCount: commandsPerEntry - 10, ParticipatedCount: 10}
	for range commandsPerEntry {
		provider := fmt.Sprint("provider:r00/P", m.random.IntN(10_000))
		if m.random.Float64() < hotShare {
			provider = hotProvider
		}
		load.WrittenEntities = fmt.Appendf(load.WrittenEntities, "member:r00/M%d\x00%s\x00", m.random.IntN(1_000_000), provider)
	}
	return load
}

func (m *testMeter) runFor(duration time.Duration, hotProvider string, hotShare float64) {
	for range duration / entryInterval {
		m.now += entryInterval
		m.RecordEntry(m.drawEntry(hotProvider, hotShare), entryInterval/4, m.now)
	}
}

func newTestMeter() *testMeter { return &testMeter{random: rand.New(rand.NewPCG(1, 0))} }

func TestEvenLoadHasRatesAndNoBusyEntity(t *testing.T) {
	m := newTestMeter()
	m.runFor(6*time.Second, "", 0)
	load := m.DescribeLoad(m.now)
	require.InEpsilon(t, commandRate, load.GetCommandRate(), 0.01)
	require.InEpsilon(t, commandRate/5, load.ParticipatedRate, 0.01)
	require.InEpsilon(t, 0.25, load.BusyShare, 0.01)
	require.Empty(t, load.BusiestEntities)
}

func TestBusiestEntityFollowsAHotSpotAndEndsWithIt(t *testing.T) {
	m := newTestMeter()
	for index, share := range []float64{0.9, 0.4, 0.1} {
		provider := fmt.Sprint("provider:hot", index)
		m.runFor(2*windowDuration+time.Second, provider, share)
		entities := m.DescribeLoad(m.now).BusiestEntities
		require.Len(t, entities, 1)
		require.Equal(t, provider, entities[0].Entity)
		require.InEpsilon(t, share*commandRate, entities[0].CommandRate, 0.1)
	}
	load := m.DescribeLoad(m.now + 2*windowDuration)
	require.Zero(t, load.GetCommandRate())
	require.Empty(t, load.BusiestEntities)
}

func TestRecordingAllocatesNothing(t *testing.T) {
	m := newTestMeter()
	m.runFor(4*windowDuration, "provider:hot", 0.3)
	load := m.drawEntry("provider:hot", 0.3)
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		m.now += entryInterval
		m.RecordEntry(load, 0, m.now)
	}))
}

func BenchmarkRecordClaim(b *testing.B) {
	m := newTestMeter()
	load := m.drawEntry("provider:hot", 0.1)
	for b.Loop() {
		m.RecordEntry(load, 0, 0)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*commandsPerEntry), "ns/claim")
}
