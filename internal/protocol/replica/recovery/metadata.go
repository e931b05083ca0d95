package recovery

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// This file keeps Metadata, which says how far the data on disk may be trusted.

var stepRebuild = probe.NewStep("replica.rebuild")

// Open chooses the first Raft ID and loads Metadata. isBlank is true if none was ever stored.
func (r *Recovery) Open() (isBlank bool, err error) {
	r.discardIdentity()
	if err := r.metadata.UnmarshalVT(r.config.Log.GetMetadata()); err != nil {
		return false, fmt.Errorf("decode log metadata: %w", err)
	}
	if version := r.metadata.Version; version > membership.FormatVersion {
		return false, fmt.Errorf("log metadata has version %d, expected at most %d", version, membership.FormatVersion)
	}
	if r.metadata.Configuration == nil {
		r.metadata.Configuration = membership.NewGenesisConfiguration(r.config.Founders)
	}
	r.updateNodes()
	return r.metadata.Version == 0, nil
}

// InspectData follows Open, unless the state is created. It empties the log of a replica without a state.
func (r *Recovery) InspectData() {
	if r.host.GetStatus().DispatchedIndex == 0 {
		r.metadata.Incomplete = true
		r.host.WriteLog(storage.Update{Reset: &storage.Position{}, Metadata: r.EncodeMetadata()}, nil)
	}
	r.beginResumption()
}

// MarkWiped precedes the deletion of the state. The caller stores EncodeMetadata.
func (r *Recovery) MarkWiped() { r.metadata.DiscardPending, r.metadata.Incomplete = false, true }

// MarkComplete reports whether the data was incomplete. If so, the caller stores EncodeMetadata.
func (r *Recovery) MarkComplete() bool {
	wasIncomplete := r.metadata.Incomplete
	r.metadata.Incomplete = false
	return wasIncomplete
}

// IsRebuildPending reports whether the next membership must begin by wiping the data.
func (r *Recovery) IsRebuildPending() bool { return r.metadata.DiscardPending }

// ScheduleRebuild records that the state is wrong, and ends the membership.
func (r *Recovery) ScheduleRebuild(reason string) {
	stepRebuild.Record()
	r.config.Logger.Error("replica will be rebuilt", "reason", reason)
	r.metadata.DiscardPending = true
	r.host.WriteLog(storage.Update{Metadata: r.EncodeMetadata()}, nil)
	r.Restart()
}

// IsComplete reports whether the replica holds all that this machine ever
// acknowledged, unless its disk is an old copy.
func (r *Recovery) IsComplete() bool {
	return r.host.GetStatus().DispatchedIndex > 0 && !r.metadata.Incomplete && !r.metadata.DiscardPending
}

// EncodeMetadata returns the value for storage.Update.Metadata.
func (r *Recovery) EncodeMetadata() []byte {
	r.metadata.Version = membership.FormatVersion
	return replicapb.Encode(r.metadata)
}
