package partition

// This file connects a partition to the signing of package checkpoint.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func (p *Partition) newVerifier() *checkpoint.Verifier {
	configuration := checkpoint.Config{
		NodeID: p.config.NodeID, Signer: p.config.Signer, Machine: p.machine, CheckMachine: p.view.CheckMachine,
		GetVoters: func() []group.NodeID { return p.status.Voters }, Send: p.view.SendReplicaMessage,
		Logger: p.config.Logger.With("partition", p.config.ID),
	}
	if founding := p.config.Cluster.AuditMemberships; int(p.config.ID) < len(founding) {
		configuration.FoundingMembership = founding[p.config.ID]
	}
	return checkpoint.NewVerifier(configuration)
}

func (l *leader) newCollector() *checkpoint.Collector {
	return checkpoint.NewCollector(l.verifier, checkpoint.CollectorConfig{
		Loop: l.loop, ResendInterval: view.BusyTickInterval, OnCheckpoint: l.auditReader.ServeWaitingProofs,
		Propose: l.addInternalItem, ProposeDeferred: l.addDeferrableItem,
		IsRequested: l.auditReader.HasProofWaiters, CountReplicas: func() int { return l.config.CountReplicas() },
		OnLateRound: l.updateFollowers,
		OnRound: func() {
			if l.armBusyTick(); l.auditReader.HasProofWaiters() {
				l.busyTick.ArmAtMultiple(view.BusyTickInterval)
			}
			l.config.Replica.AnnounceCommit() // A follower signs only what it knows to be committed.
		},
		// That membership may not have committed, but the change of voters follows it in the log.
		OnCertified: func(voters []group.NodeID) { l.certifiedVoters.Store(&voters) },
	})
}

// advanceSigning runs on each idle tick.
func (l *leader) advanceSigning() {
	if !l.isStopped() && !l.status.HandingOver {
		l.auditReader.DropAnsweredWaiters()
		l.collector.Advance(l.readiness.GetUnavailableReason() == "")
	}
}

// MayChangeVoters implements group.VoterGate. It reports whether the log holds a certified membership of
// nextVoters, and otherwise works toward one: a node that has left can no longer sign for its successor.
func (p *Partition) MayChangeVoters(nextVoters []group.NodeID) bool {
	if certified := p.certifiedVoters.Load(); certified != nil && slices.Equal(*certified, nextVoters) {
		return true
	}
	nextVoters = slices.Clone(nextVoters)
	p.loop.Post(func() {
		if p.leader != nil {
			p.leader.collector.PrepareVoters(nextVoters)
		}
	})
	return p.config.Signer == nil
}
