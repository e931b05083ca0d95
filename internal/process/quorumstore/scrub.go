package quorumstore

import (
	"cmp"
	"context"
)

// ScrubPositionName is the object in which the caller of Scrub keeps its position.
const ScrubPositionName = maintenancePrefix + "scrub"

// Scrub gives verify a Mirror of all members that authenticates each copy, and replaces those that are missing or damaged.
// It must not run concurrently with Repair. It also returns the error of an object that no location can read.
func (m *Maintainer) Scrub(ctx context.Context, verify func(*Mirror) error) error {
	if err := m.store.RequireAllMembers(ctx); err != nil {
		return err
	}
	s := m.store.beginSession()
	defer s.endSession()
	mirror := &Mirror{session: s, participants: m.store.getAllMask(), verifiesCopies: true}
	err := verify(mirror)
	m.copiedCount.Add(mirror.copiedCount.Load())
	return cmp.Or(err, mirror.skipErr)
}

// GetReadByteCount returns what the Mirror has read from all locations together.
func (m *Mirror) GetReadByteCount() uint64 { return m.readByteCount.Load() }
