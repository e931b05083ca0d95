// Package control is the application of the control group. It orders
// deployments, keeps the catalog of their manifests, and places the replicas.
//
// A deployment is two log entries. The first adds the version to the catalog.
// Whoever leads then stages and activates it on every partition, and the second
// entry makes it the catalog's active version. Partitions ignore repeats, so a
// new leader simply starts again.
package control

import (
	"log/slog"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
)

// Config configures a Control.
type Config struct {
	Cluster *config.Cluster
	// MinProtocolVersion is the version to which the leader raises the cluster of an earlier one.
	MinProtocolVersion uint32
	// Loop is the group's apply loop.
	Loop    loop.Loop
	Store   kv.Store
	Replica group.Replica
	// VerifyArtifact may compile for many seconds. It runs on VerifyLoop.
	VerifyArtifact func(artifact *wire.Artifact) error
	VerifyLoop     loop.Loop
	// ReadTrustedClock is clockguard.Guard.ReadTrustedClock.
	ReadTrustedClock func() (unixNanos int64, isTrusted bool)
	// Partitions routes a request to the leader of its group.
	Partitions group.Service
	// PublishCatalog receives each committed catalog, encoded. It must not block.
	PublishCatalog func(encoded []byte)
	// CountArchivedPartitions returns at once, and calls done from any goroutine with ledger.Archive.CountPartitions.
	CountArchivedPartitions func(done func(partitionCount int, err error))
	Logger                  *slog.Logger
}

// Control implements group.Application and group.Service.
type Control struct {
	config  Config
	machine machine
	status  group.Status
	// unansweredCount is the only field that other loops use.
	unansweredCount atomic.Int64
	// isClockCheckScheduled is set while a deployment waits for a trusted clock.
	isClockCheckScheduled bool

	// The remaining fields belong to the current term of leadership.
	submissions     []*submission
	rollouts        []*rollout
	administrations []administration
	placement       *placementState
}

// New returns a Control that waits for Restore.
func New(config Config) *Control {
	return &Control{config: config, machine: machine{store: config.Store, initialProtocolVersion: config.Cluster.ProtocolVersion}}
}

// Restore implements group.Application.
func (c *Control) Restore(uint64) error {
	c.endLeadership()
	if err := c.machine.load(); err != nil {
		return err
	}
	if c.machine.catalog.LogIndex > 0 {
		c.config.PublishCatalog(c.machine.state.Catalog)
	}
	return nil
}

// Apply implements group.Application.
func (c *Control) Apply(entry group.Entry) error {
	if entry.Epoch == nil && entry.Data == nil {
		return nil
	}
	previousTopology := c.machine.catalog.Topology
	if err := c.machine.apply(entry); err != nil {
		return err
	}
	c.config.PublishCatalog(c.machine.state.Catalog)
	if c.machine.catalog.Topology != previousTopology {
		c.finishTopologyProposal()
	}
	c.answerAdministrations()
	if entry.Epoch != nil {
		c.endLeadership()
	}
	c.advance()
	return nil
}

// UpdateStatus implements group.Application.
func (c *Control) UpdateStatus(status group.Status) {
	if !status.Leading || status.Term != c.status.Term {
		c.endLeadership()
	}
	c.status = status
	c.advance()
}

// advance starts whatever the leader can do in the current state.
func (c *Control) advance() {
	if c.status.Leading {
		c.raiseToMinProtocolVersion()
		c.advanceSubmissions()
		c.advanceRollouts()
		c.advancePlacement()
	}
}

func (c *Control) endLeadership() {
	c.abandonAdministrations()
	c.abandonPlacement()
	for _, submission := range c.submissions {
		if submission.phase >= phaseProposed {
			submission.respond(wire.Code_CODE_OUTCOME_UNKNOWN, "the control group's leader changed during the deployment")
		} else {
			submission.respond(wire.Code_CODE_NOT_LEADER, notLeaderMessage)
		}
	}
	for _, rollout := range c.rollouts {
		rollout.isCancelled = true
	}
	c.submissions, c.rollouts = nil, nil
}

func (c *Control) propose(entry *controlpb.Entry) {
	entry.FormatVersion = formatVersion
	c.config.Replica.Propose(c.status.Term, wire.Marshal(entry))
}
