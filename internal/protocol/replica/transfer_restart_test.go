//go:build !race

package replica

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

var transferEnds = map[string]func(*slowTransfer) *machine{
	"sender":   func(c *slowTransfer) *machine { return c.getLeader() },
	"receiver": func(c *slowTransfer) *machine { return c.receiver },
}

// interruptSlowTransfer restarts one end of a transfer that is half done, and lifts the limit on its rate.
func interruptSlowTransfer(t *testing.T, c *slowTransfer, selectMachine func(*slowTransfer) *machine) {
	c.RunFor(20 * time.Second)
	require.False(t, c.receiver.getStatus().CaughtUp)
	require.Len(t, c.transfers, 1)
	restartMachines(selectMachine(c))
	c.chunkInterval = 0
}

func TestTransferContinuesAfterARestart(t *testing.T) {
	for name, selectMachine := range transferEnds {
		t.Run(name, func(t *testing.T) {
			c := startSlowTransfer(t)
			interruptSlowTransfer(t, c, selectMachine)
			c.waitUntilHealthy()
			require.Len(t, c.transfers, 1)
			c.RunFor(15 * time.Second)
			for _, m := range c.machines {
				require.Empty(t, m.replica.config.State.ListTransferMarks(), m.id)
			}
		})
	}
}

func TestTransferFinishesWhileEitherEndLosesPower(t *testing.T) {
	for name, selectMachine := range transferEnds {
		for _, machineCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, machineCount), func(t *testing.T) {
				c := startSlowTransferAmong(t, machineCount)
				for _, m := range c.machines {
					m.store.EnableStagedEntries() // Only then does a retained log outlast its process.
				}
				for round := 0; !c.RunUntil(9*time.Second, func() bool { return c.receiver.getStatus().CaughtUp }); round++ {
					require.Less(t, round, 12, "%d transfers have begun", len(c.transfers))
					c.waitForCommit()
					restarted := selectMachine(c)
					restarted.killProcess()
					restarted.disk.LosePower()
					restarted.startProcess()
				}
				c.waitUntilHealthy()
				// Of three machines, only one has its data after the sender's power loss, so the group begins a new epoch.
				if len(c.history.epochs) == 1 {
					require.Len(t, c.transfers, 1)
				}
			})
		}
	}
}

// rewriteMessages delivers each message for which rewrite returns true in its changed form.
func (c *slowTransfer) rewriteMessages(rewrite func(*replicapb.Envelope) (isChanged bool)) {
	dropChunk := c.dropMessage
	c.dropMessage = func(from, to group.NodeID, envelope *replicapb.Envelope) bool {
		isChanged := rewrite(envelope)
		if isDropped := dropChunk(from, to, envelope); isDropped || !isChanged {
			return isDropped
		}
		payload, err := envelope.MarshalVT()
		require.NoError(c.t, err)
		c.Schedule(time.Millisecond, func() {
			if receiver := c.machines[to-1].replica; receiver != nil {
				receiver.Receive(from, payload)
			}
		})
		return true
	}
}

func TestTransferBeginsAgainIfItsRestIsNotConfirmed(t *testing.T) {
	for name, rewrite := range map[string]func(*replicapb.Envelope) bool{
		// An earlier release ignores these fields, and sets none.
		"earlier release at either end": func(envelope *replicapb.Envelope) bool {
			chunk := envelope.SnapshotChunk
			if chunk != nil {
				chunk.AcceptsResumePoint = false
			}
			return chunk != nil
		},
		"earlier release on the witnesses": func(envelope *replicapb.Envelope) bool {
			options := envelope.DigestReport.GetHashComparison()
			if options != nil {
				options.BeginsTransfer, options.ResumesTransfer = false, false
			}
			return options != nil
		},
		// To the sender, the receiver has rows with another hash.
		"wrong rows": func(envelope *replicapb.Envelope) bool {
			point := cmp.Or(envelope.SnapshotAck.GetResumePoint(), envelope.SnapshotChunk.GetResumePoint())
			if point != nil {
				point.Hash ^= 1
			}
			return point != nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSlowTransfer(t)
			c.rewriteMessages(rewrite)
			interruptSlowTransfer(t, c, transferEnds["receiver"])
			c.waitUntilHealthy()
			require.Len(t, c.transfers, 2)
		})
	}
}

// A group whose quorum needs the receiver is down until a transfer has been confirmed.
func TestResumedTransferWithoutAWitnessIsAbandonedBeforeItsEnd(t *testing.T) {
	c := startSlowTransferAmong(t, 3)
	c.RunFor(4 * time.Second)
	dropChunk, resumedProbeCount := c.dropMessage, 0
	c.chunkInterval = 4 * time.Second
	c.dropMessage = func(from, to group.NodeID, envelope *replicapb.Envelope) bool {
		if envelope.SnapshotChunk.GetResumePoint() != nil {
			resumedProbeCount++
		}
		return envelope.DigestReport != nil || dropChunk(from, to, envelope)
	}
	c.RunFor(8 * time.Second)
	restartMachines(c.receiver)
	c.RunFor(8 * time.Second)
	require.Positive(t, resumedProbeCount)
	require.Len(t, c.transfers, 1, "the witness may only be restarting")
	c.RunFor(8 * time.Second)
	require.Greater(t, len(c.transfers), 1)

	c.dropMessage = nil
	c.waitUntilHealthy()
}
