package storage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// resumedCopy copies the state of group 0 at one position to group 1, while group 0 goes on.
type resumedCopy struct {
	*fixture
	source, target *stateChecker
	position       Position
}

func (c *resumedCopy) openStates() {
	c.openStore()
	for id, checker := range []*stateChecker{c.source, c.target} {
		_, checker.state = c.openGroup(group.ID(id))
	}
}

// copyChunks writes up to chunkCount further chunks.
func (c *resumedCopy) copyChunks(t *testing.T, chunkCount int) *Install {
	point := c.target.state.GetResumePoint()
	install := c.target.state.ResumeInstall(point)
	snapshot, err := c.source.state.NewSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	if install == nil {
		install, point = c.target.state.BeginResumableInstall(c.position), ResumePoint{Position: c.position}
	}
	found, err := snapshot.RewindToResumePoint(point)
	require.True(t, found)
	require.NoError(t, err)
	for ; chunkCount > 0 && !install.IsComplete(); chunkCount-- {
		chunk, _, err := snapshot.ReadChunk(700)
		require.NoError(t, err)
		c.scheduler.RunFor(time.Duration(c.source.random.IntN(2)) * time.Millisecond)
		require.NoError(t, install.WriteChunk(chunk))
		require.Equal(t, snapshot.GetRowHash(), install.GetRowHash())
		require.Equal(t, snapshot.GetDigest(), install.GetDigest())
	}
	return install
}

func runResumedCopy(t *testing.T, f *fixture, random *rand.Rand) (resumeCount int) {
	f.limits.DeletedBytes = 1 << 20
	c := &resumedCopy{fixture: f, source: newStateChecker(random, 512), target: newStateChecker(random, 512)}
	c.openStates()
	c.store.UpgradeFormat()
	for range 150 {
		c.source.applyEntry(t)
	}
	snapshot, err := c.source.state.NewMarkedSnapshot(Marks{IsTransfer: true})
	require.NoError(t, err)
	expectedHash, _, err := snapshot.GetHash()
	require.NoError(t, err)
	snapshot.Close()
	c.position, c.target.expected = snapshot.Position, c.source.expected.Clone()
	c.target.history[c.position.Index] = c.target.expected.Clone()
	for round := 0; ; round++ {
		require.Less(t, round, 1000)
		c.source.applyEntry(t)
		c.waitForCallback(c.source.state.Flush)
		install := c.copyChunks(t, 1+random.IntN(8))
		if install.IsComplete() && random.IntN(2) == 0 {
			require.Equal(t, expectedHash, install.GetRowHash())
			c.waitForCallback(func(done func()) { c.target.state.FinishInstall(install, c.position, done) })
			break
		}
		if random.IntN(2) == 0 {
			c.target.state.SuspendInstall(install)
		}
		if c.target.state.GetResumePoint() == (ResumePoint{}) || random.IntN(2) == 0 {
			c.losePower()
			c.openStates()
		}
		if c.target.state.GetResumePoint() != (ResumePoint{}) {
			resumeCount++
		}
	}
	c.losePower()
	c.openStates()
	require.Zero(t, c.target.state.GetResumePoint())
	c.target.checkAllRows(t)
	for range 20 {
		c.target.applyEntry(t)
	}
	c.target.checkAllRows(t)
	return resumeCount
}

func TestResumedInstallHasTheRowsOfItsPosition(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		resumeCount := 0
		for seed := uint64(0); seed < 12; seed++ {
			f := newFixture(t, seed)
			if resumeCount += runResumedCopy(t, f, rand.New(rand.NewPCG(seed, 0))); f.simulatedDisk == nil && resumeCount > 0 {
				break
			}
		}
		require.Positive(t, resumeCount)
	})
}
