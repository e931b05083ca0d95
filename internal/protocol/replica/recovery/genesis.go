package recovery

// A group's first epoch sets no fence and begins no reconciliation, so it needs proof that no epoch preceded it.
// A disk cannot give that proof, because it may be an old copy. Only a process and its restart marker can.
//
// Founders that were bootstrapped a second time believe that they have it. Each replica therefore
// stores which genesis its history descends from, and never gives that history up for another's.

import (
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// GenesisIndex is the index of a new group's empty state. The entry of the first epoch follows it.
const GenesisIndex = 1

// ErrForeignHistory means that the group was founded a second time.
var ErrForeignHistory = errors.New("the other replicas have a history that was founded separately from this replica's")

// MarkNew notes that the replica is a founder that has never been in an epoch.
func (r *Recovery) MarkNew() {
	r.isNew = true
	r.config.Log.StoreRestartRecord(replicapb.Encode(&replicapb.RestartRecord{IsNew: true}))
}

func (r *Recovery) clearNew() {
	if r.isNew {
		r.isNew = false
		r.config.Log.StoreRestartRecord(nil)
	}
}

// isGenesis reports whether inventories, one or nil for each machine, show that the group has never
// committed an entry. That takes a majority of members, so it suffices that a majority is new.
func isGenesis(inventories []*replicapb.Inventory) bool {
	newCount := 0
	for _, inventory := range inventories {
		if inventory.GetIsNew() {
			newCount++
		} else if inventory != nil && inventory.LastIndex != GenesisIndex {
			return false
		}
	}
	return newCount > len(inventories)/2
}

// acceptGenesis reports whether a group that descends from genesisBallot may overwrite or delete
// this replica's data. Otherwise it stops the replica.
func (r *Recovery) acceptGenesis(genesisBallot uint64) bool {
	last, ownBallot := r.config.Log.GetLastPosition(), r.metadata.GenesisBallot
	// An attempt at a first epoch that elected no leader leaves at most its epoch entry.
	hasHistory := last.Index > GenesisIndex+1
	isForeign := genesisBallot != 0 && genesisBallot != ownBallot && (ownBallot != 0 || last.Term < genesisBallot)
	if hasHistory && isForeign {
		r.host.Fail(fmt.Errorf("%w, as happens if bootstrap markers are restored on empty disks: theirs begins with "+
			"epoch %d, and this one ends at index %d of epoch %d; keep this data directory and see the runbook, "+
			`"A group was founded twice"`, ErrForeignHistory, GetEpochID(genesisBallot), last.Index, GetEpochID(last.Term)))
		return false
	}
	return true
}

// GetGenesisBallot returns Metadata.GenesisBallot.
func (r *Recovery) GetGenesisBallot() uint64 { return r.metadata.GenesisBallot }
