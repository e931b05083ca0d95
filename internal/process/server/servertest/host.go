package servertest

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/server"
)

// Host is a server.Host that stores nothing.
type Host struct {
	// IsDiskFull makes BeginAction fail.
	IsDiskFull atomic.Bool
	// IsReplicationDown makes EndAction fail.
	IsReplicationDown atomic.Bool
	// LastAction is the newest action that has ended.
	LastAction   atomic.Pointer[wire.OperatorAction]
	RestartCount atomic.Int64
	// ProtocolVersion is version.OldestServed if it is 0.
	ProtocolVersion atomic.Uint32
}

// BeginAction implements server.Host.
func (h *Host) BeginAction(*wire.OperatorAction, server.ActionPriority) error {
	if h.IsDiskFull.Load() {
		return errors.New("the disk is full")
	}
	return nil
}

// EndAction implements server.Host.
func (h *Host) EndAction(_ context.Context, action *wire.OperatorAction) error {
	h.LastAction.Store(action)
	if h.IsReplicationDown.Load() {
		return errors.New("the control group has no leader")
	}
	return nil
}

// SaveCredentials implements server.Host.
func (*Host) SaveCredentials() error { return nil }

// ArchiveCredential implements server.Host.
func (*Host) ArchiveCredential(context.Context, *wire.Credential) error { return nil }

// GetProtocolVersion implements server.Host.
func (h *Host) GetProtocolVersion() uint32 {
	return max(h.ProtocolVersion.Load(), version.OldestServed)
}

// Restart implements server.Host.
func (h *Host) Restart(context.Context) error {
	h.RestartCount.Add(1)
	return nil
}
