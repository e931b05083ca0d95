package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// Every disk returns to a moment before a move, and then a message from after the move arrives.
func TestDelayedMessageDoesNotReviveAConfigurationThatWasRolledBack(t *testing.T) {
	for name, buildMessage := range map[string]func(lost *replicapb.Configuration) *replicapb.Envelope{
		"Poll": func(lost *replicapb.Configuration) *replicapb.Envelope {
			return &replicapb.Envelope{Poll: &replicapb.Poll{Known: lost}}
		},
		"Prepare": func(lost *replicapb.Configuration) *replicapb.Envelope {
			return &replicapb.Envelope{To: lost.Voters[0], Prepare: &replicapb.Prepare{Ballot: lost.Term, Known: lost}}
		},
		"Refusal": func(lost *replicapb.Configuration) *replicapb.Envelope {
			return &replicapb.Envelope{To: lost.Voters[0], Report: &replicapb.Report{Ballot: lost.Term, Known: lost}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSpares(t, 1, 3, 5)
			c.RunFor(time.Second)
			var copies []*simdisk.Disk
			for _, m := range c.machines {
				copies = append(copies, m.disk.Clone())
			}
			c.moveTo(1, 4, 5)
			sender := c.machines[3]
			delayed := buildMessage(sender.replica.member.configuration)
			delayed.From = sender.replica.recovery.GetRaftID()

			c.history.mayFork = true
			for index, m := range c.machines {
				m.replaceDisk(copies[index])
				m.target = c.founders
			}
			c.machines[0].startProcess()
			c.RunFor(time.Second)
			c.machines[0].replica.Receive(sender.id, replicapb.Encode(delayed))
			c.RunFor(time.Second)
			startMachines(c.machines...)
			c.waitForCommit()
			require.Equal(t, []group.NodeID{1, 2, 3}, c.getLeader().getStatus().Voters)
		})
	}
}
