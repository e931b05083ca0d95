package partition

// This file takes entries from the replica to the machine.

import (
	"cmp"
	"errors"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/confirm"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

var _ group.Speculator = (*Partition)(nil)

// Restore implements group.Application.
func (p *Partition) Restore(appliedIndex uint64) error {
	p.dropMachine()
	if err := p.reopenMachine(appliedIndex); p.machine == nil {
		return err
	}
	p.readiness.PublishFence()
	p.outputs.Committed = p.machine.Summarize()
	p.digests.Tracker = confirm.NewTracker(p.config.NodeID, p.status.Voters, appliedIndex, p.getOutputDigest())
	// No check of a committed entry may wait for the next Execute: within Apply, CommittedStore is one entry ahead of Committed.
	p.readWitness.ServeWaiting()
	return nil
}

func (p *Partition) openMachine(store kv.Store, appliedIndex uint64) (*core.Machine, error) {
	return core.Open(core.Config{
		Partition: p.config.ID,
		Placement: &p.config.Cluster.Placement,
		Store:     store,
		Loader:    p.config.Loader,
		Memory:    p.config.Memory,
		Workers:   cmp.Or[runner.Workers](p.config.Workers, &p.workers),
	}, appliedIndex)
}

// reopenMachine leaves machine nil after an error or a corrupt value.
func (p *Partition) reopenMachine(appliedIndex uint64) (err error) {
	if p.machine, err = p.openMachine(p.config.Store, appliedIndex); err == nil {
		p.machine.GetModules().PreloadActiveVersions()
		p.verifier, err = p.newVerifier(), p.machine.Err()
	}
	p.lastEntryTime = p.loop.GetElapsed()
	p.busyTick.ArmAtMultiple(view.BusyTickInterval)
	return p.dropMachineOnError(err)
}

// dropMachineOnError rebuilds the replica after a corrupt value, and returns any other fault of the host.
func (p *Partition) dropMachineOnError(err error) error {
	switch {
	case errors.Is(err, state.ErrCorruptValue):
		p.rebuildReplica(p.machine.Summarize().Position.Index, "diverged from its checksums")
		return nil
	case err != nil:
		p.dropMachine()
	}
	return err
}

// dropMachine forgets the state, and with it the fate of everything proposed.
func (p *Partition) dropMachine() {
	p.stopLeading()
	p.machine, p.digests.Tracker, p.digests.ReportedIndex, p.verifier = nil, nil, 0, nil
	p.outputs.Reset()
	p.requests.ResetSessionToken()
	p.archiving.Reset()
	p.certifiedVoters.Store(nil)
	p.readiness.MarkUnready()
	for _, pending := range p.requests.Unanswered {
		p.requests.Abandon(pending, wire.Code_CODE_NOT_LEADER, "the replica's state is being replaced")
	}
	p.requests.Unanswered = nil
	p.outcomes.Reset()
	p.queries.DropSessionWaiters()
}

// getOutputDigest differs on each node once an entry has read a corrupt value. Replicas that share that value, as after the restore
// of one copy, would otherwise confirm each other. Without a majority of intact ones the partition stops, and each keeps its state.
func (p *Partition) getOutputDigest() uint64 {
	if p.machine.GetScrubber().HasReadCorruptValue() {
		return p.machine.GetOutputDigest() + uint64(p.config.NodeID)
	}
	return p.machine.GetOutputDigest()
}

// checkSoleVoter returns an error if an entry has read a corrupt value, and no other voter's digest can show that.
func (p *Partition) checkSoleVoter() error {
	if len(p.status.Voters) == 1 && p.machine.GetScrubber().HasReadCorruptValue() {
		return state.ErrCorruptValue
	}
	return nil
}

// checkRead is checkMachine after a read that returned readErr.
func (p *Partition) checkRead(readErr error) bool {
	if p.machine == nil {
		return false
	}
	err := cmp.Or(p.machine.Err(), readErr)
	if fault := p.dropMachineOnError(err); fault != nil {
		p.config.OnFault(fault)
	}
	return err == nil
}

// Apply implements group.Application.
func (p *Partition) Apply(entry group.Entry) error {
	if entry.Epoch != nil && p.machine != nil {
		p.discardOutputs("a cold start has ended the epoch of the request")
	}
	if _, err := p.Execute(entry); p.machine == nil {
		return err
	}
	if entry.Epoch != nil {
		// Digests of the last epoch confirm nothing in this one.
		p.digests.Tracker = confirm.NewTracker(p.config.NodeID, p.status.Voters, entry.Index-1, p.outputs.Committed.OutputDigest)
		p.digests.Tracker.RecordExecution(p.getOutputDigest())
		p.digests.ReportedIndex = entry.Index - 1
	}
	if p.recordCommit(); p.leader == nil {
		p.digests.IsReportAwaited = p.digests.IsReportAwaited || !entry.IsTrailing
		p.digests.TriggerReport()
	}
	return nil
}

// Execute implements group.Speculator.
func (p *Partition) Execute(entry group.Entry) (digest uint64, err error) {
	if p.machine == nil {
		return 0, view.ErrStopped
	}
	startTime := p.loop.GetElapsed()
	expiryStepCount := p.machine.GetExpiryFloors().CountSteps()
	applied, err := p.machine.Apply(entry)
	if err = cmp.Or(err, p.checkSoleVoter()); err != nil {
		return 0, p.dropMachineOnError(err)
	}
	if floors := p.machine.GetExpiryFloors(); floors.CountSteps() != expiryStepCount {
		p.config.ExpiryActivity.RecordStep(p.config.ID, floors.IsPassRunning(), p.loop.GetElapsed())
	}
	if p.config.OnEntry != nil {
		p.config.OnEntry(p.machine, p.config.Store)
	}
	digest = p.getOutputDigest()
	if len(entry.Data) > 0 {
		p.lastEntryTime = p.loop.GetElapsed()
		p.activity.RecordEntry(&applied.Load, p.lastEntryTime-startTime, p.lastEntryTime)
		p.workers.recordItems(len(applied.Results), p.config.Ticker.RecordEntry(len(applied.Results)), startTime, p.lastEntryTime)
	}
	if entry.Epoch != nil || p.machine.GetChannels().IsHalted() {
		p.readiness.MarkUnready()
	}
	if p.leader != nil && (entry.Term > p.leader.term || entry.Epoch != nil) {
		p.stopLeading() // Its further proposals would be dropped, and no entry might follow to show that.
	}
	if entry.Epoch != nil {
		p.archiving.ReplaceArchiver(nil)
	}
	if p.machine.GetDedup().GetFenceUnixNanos() != p.GetFenceUnixNanos() {
		p.readiness.PublishFence()
	}
	executed := p.outputs.RecordExecution(entry, applied, p.outcomes.HasWaitingRequests())
	if p.leader != nil {
		p.leader.copyOutputs(executed, applied.ChangedChannels, applied.OutboxesChanged)
		p.copyObservations(executed, applied.ObservedLeaves, startTime)
	}
	p.digests.Tracker.RecordExecution(digest)
	p.readWitness.ServeWaiting()
	p.outcomes.WakeLockWaiters()
	p.queries.WakeSessionWaiters()
	if p.leader != nil {
		p.leader.notifyExecuted(entry)
	}
	p.archiving.UpdateArchive()
	if !p.IsReady() {
		p.busyTick.ArmAtMultiple(view.BusyTickInterval)
	} else if p.leader != nil {
		p.armBusyTick()
	}
	return digest, nil
}

// CommitExecuted implements group.Speculator.
func (p *Partition) CommitExecuted() {
	if p.machine == nil {
		return
	}
	// The digest has left with an acknowledgement.
	p.digests.ReportedIndex = p.outputs.Uncommitted[0].Index
	p.recordCommit()
}

// RollBack implements group.Speculator. The proposals stay: only a committed entry of a later term shows that one is lost.
func (p *Partition) RollBack(committedIndex uint64) error {
	if p.machine == nil {
		return nil
	}
	p.stopLeading()
	p.outputs.RollBack()
	p.requests.ResetSessionToken()
	p.digests.Tracker.RollBack()
	p.certifiedVoters.Store(nil)
	for _, pending := range p.requests.Unanswered {
		if !pending.InLog {
			p.requests.Redirect(pending)
		}
	}
	return p.reopenMachine(committedIndex)
}

// getCommittedMachine returns a Machine at the last committed entry, for reading, or nil after a fault.
// It costs as much as a few dozen commands unless that entry is also the last executed one.
func (p *Partition) getCommittedMachine() *core.Machine {
	if len(p.outputs.Uncommitted) == 0 {
		return p.machine
	}
	machine, err := p.openMachine(p.config.CommittedStore, p.outputs.Committed.Position.Index)
	if !p.checkRead(err) {
		return nil
	}
	return machine
}

// recordCommit follows the commit of the oldest executed entry.
func (p *Partition) recordCommit() {
	entry := p.outputs.CommitOldest()
	p.reportCommits(entry)
	if entry.NeedsRelease {
		p.armBusyTick()
	}
	p.archiving.DropTail()
	p.digests.Tracker.RecordCommit()
	p.readWitness.ServeWaiting()
	p.verifier.RecordCommit(entry.Summary.TreeSize)
	if p.machine != nil && len(p.outputs.Unconfirmed)+len(p.outputs.Answers) > 0 {
		p.digests.CompareDigests()
	}
}

// discardOutputs forgets the fate of everything proposed, if any outputs wait for their confirmation.
func (p *Partition) discardOutputs(reason string) {
	if len(p.outputs.Unconfirmed) == 0 {
		return
	}
	for _, pending := range p.requests.Unanswered {
		p.requests.Abandon(pending, wire.Code_CODE_NOT_LEADER, reason)
	}
	p.outputs.Unconfirmed = nil
	p.outcomes.DropProposals()
}
