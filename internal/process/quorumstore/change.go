package quorumstore

// Adding locations, and replacing a lost or an emptied one, are the same change of members:
//
//  1. Most nodes vote in each new location, so that one node's typo or empty mount point never joins.
//  2. It gets the active sets and an ID. From then on it cannot be mistaken for an archive of its own.
//  3. It gets every object.
//  4. The proposal is written. Writers that see it need a majority of the old set and of the new one.
//  5. It gets what was written meanwhile, and the commit is written.
//
// Each step ends by listing the records again. The change thus needs no leader for its safety: of two concurrent ones,
// as by a cluster and its restored successor, one sees the other's proposal, and must satisfy it too.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// Voters are the nodes of the cluster.
type Voters struct {
	// All must have a majority for a new location.
	All []string
	// Live must all vote before the archive grows, since a node with only its first location then has no quorum.
	Live []string
	// MayGrow is false while a node may run a release that knows one location only.
	MayGrow bool
}

func (v *view) getCommittedSet() memberSet {
	if len(v.sets) == 0 {
		return memberSet{}
	}
	return v.sets[0]
}

// getVotePrefix changes with each commit, so that a location that returns needs new votes.
func (v *view) getVotePrefix() string {
	return fmt.Sprintf("%svotes/%s-%08d/", maintenancePrefix, v.archiveID, v.getCommittedSet().generation)
}

// getJoinRecordName names the object that shows a tool with the old config that step 3 has begun. The commit outdates it.
func (v *view) getJoinRecordName() string {
	return fmt.Sprintf("%sjoins/%s-%08d", maintenancePrefix, v.archiveID, v.getCommittedSet().generation)
}

func (m *Maintainer) voteForLocation(ctx context.Context, s *session, index int) error {
	listContext, cancel := context.WithTimeout(ctx, lagBudget)
	defer cancel()
	store, err := s.pinLocation(listContext, index)
	if err != nil {
		return err
	}
	name := s.view.getVotePrefix() + m.voter
	if names, err := store.List(listContext, name); err != nil || slices.Contains(names, name) {
		return err
	}
	// The check of a copy takes a few calls for each partition, so each has only its own timeout.
	if err := m.content.RefuseForeign(ctx, store); err != nil {
		return err
	}
	ctx, cancelWrite := context.WithTimeout(ctx, lagBudget)
	defer cancelWrite()
	return store.WriteEncoded(ctx, name, nil)
}

// changeMembers makes the configured locations the members, if they differ and have the votes.
func (m *Maintainer) changeMembers(ctx context.Context, voters Voters) (hasChanged bool, err error) {
	s := m.store.beginSession()
	defer s.endSession()
	all := m.store.getAllMask()
	if len(m.store.locations) != config.ReplicatedLocationCount || m.store.getReachable() != all || s.view.foreign != 0 ||
		len(s.view.sets) == 1 && s.view.countMembers(all, s.view.sets[0]) == len(m.store.locations) {
		return false, nil
	}
	if isChosen, err := countVotes(ctx, s, voters); !isChosen || err != nil {
		return false, err
	}
	if err := m.content.CheckCurrent(ctx); err != nil {
		return false, err
	}
	seeded := all &^ s.view.getMembers()
	proposal, err := m.prepareLocations(ctx, s)
	if err == nil {
		_, err = callEach(ctx, s, all&^seeded, func(ctx context.Context, _ int, store *blobstore.Store) (struct{}, error) {
			return struct{}{}, store.WriteEncoded(ctx, s.view.getJoinRecordName(), nil)
		})
	}
	if err != nil {
		return false, err
	}
	var progress []byte
	for _, isCommitted := range []bool{false, true} {
		if progress, err = m.copyMissing(ctx, &Mirror{session: s, participants: all, seeded: seeded}, nil); err != nil {
			return false, err
		}
		proposal.isCommitted, seeded = isCommitted, 0
		if err := s.publishSet(ctx, proposal); err != nil {
			return false, err
		}
	}
	return true, m.compareMembers(ctx, false, progress)
}

// countVotes reports whether each location that is no member may join.
func countVotes(ctx context.Context, s *session, voters Voters) (isChosen bool, _ error) {
	candidates, prefix := s.table.getAllMask()&^s.view.getMembers(), s.view.getVotePrefix()
	isGrowth := len(s.view.getCommittedSet().listIDs()) < len(s.table.locations)
	if isGrowth && !voters.MayGrow {
		return false, nil
	}
	listings, err := callEach(ctx, s, candidates, func(ctx context.Context, _ int, store *blobstore.Store) ([]string, error) {
		return store.List(ctx, prefix)
	})
	for index, names := range listings {
		lacksVote := func(voter string) bool { return !slices.Contains(names, prefix+voter) }
		voteCount := len(slices.DeleteFunc(slices.Clone(voters.All), lacksVote))
		if candidates.has(index) && (2*voteCount <= len(voters.All) || isGrowth && slices.ContainsFunc(voters.Live, lacksVote)) {
			return false, nil
		}
	}
	return err == nil, err
}

// prepareLocations gives each location an ID, and returns the set of them. It advances the view of s.
func (m *Maintainer) prepareLocations(ctx context.Context, s *session) (proposal memberSet, err error) {
	var ids []string
	for index, location := range s.table.locations {
		// The view must show the IDs that this loop has given, since two URLs may name one location.
		if err := s.requireUnchanged(ctx, 0, s.view.sets); err != nil {
			return proposal, err
		}
		if len(s.view.ids[index]) == 0 {
			if err := m.nameLocation(ctx, s, index); err != nil {
				return proposal, fmt.Errorf("%s: %w", location.URL, err)
			}
		}
		if original := s.view.findOriginal(index); original >= 0 {
			return proposal, fmt.Errorf("%s: %s", location.URL, s.table.describeCopy(original))
		}
		id := s.view.ids[index][0]
		for _, set := range s.view.sets {
			if memberID := s.view.findMemberID(index, set); memberID != "" {
				id = memberID
			}
		}
		if ids = append(ids, id); len(s.view.sets) == 0 {
			if err := s.publishSet(ctx, memberSet{joinedIDs: id, isCommitted: true}); err != nil {
				return proposal, err
			}
		}
	}
	last := s.view.sets[len(s.view.sets)-1]
	if proposal = makeProposal(last.generation+1, ids); proposal.joinedIDs == last.joinedIDs {
		proposal.generation = last.generation
	}
	return proposal, nil
}

// findOriginal returns an earlier location that has an ID of the one at index, or -1.
func (v *view) findOriginal(index int) int {
	return slices.IndexFunc(v.ids[:index], func(ids []string) bool {
		return slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(v.ids[index], id) })
	})
}

func (m *Maintainer) nameLocation(ctx context.Context, s *session, index int) error {
	store, err := s.pinLocation(ctx, index)
	if err == nil && !s.view.getMembers().has(index) {
		err = m.content.RefuseForeign(ctx, store)
	}
	if err == nil {
		err = s.writeSets(ctx, makeMask(index), s.view.sets)
	}
	if err == nil {
		err = store.WriteEncoded(ctx, formatMemberName(s.view.archiveID, m.store.options.GenerateID()), nil)
	}
	if err == nil {
		err = s.requireUnchanged(ctx, 0, s.view.sets)
	}
	if err == nil && len(s.view.ids[index]) == 0 {
		return ErrStaleListing
	}
	return err
}

// writeSets adds the records of sets that locations lack.
func (s *session) writeSets(ctx context.Context, locations locationMask, sets []memberSet) error {
	_, err := callEach(ctx, s, locations, func(ctx context.Context, _ int, store *blobstore.Store) (struct{}, error) {
		names, err := store.List(ctx, recordPrefix)
		for _, set := range sets {
			if name := set.formatName(s.view.archiveID); err == nil && !slices.Contains(names, name) {
				err = store.WriteEncoded(ctx, name, nil)
			}
		}
		return struct{}{}, err
	})
	return err
}

// publishSet writes set to every location that has an ID, and requires that no other set has appeared.
func (s *session) publishSet(ctx context.Context, set memberSet) error {
	var named locationMask
	for index, ids := range s.view.ids {
		if len(ids) > 0 {
			named |= makeMask(index)
		}
	}
	if err := s.writeSets(ctx, named, []memberSet{set}); err != nil {
		return err
	}
	return s.requireUnchanged(ctx, named, mergeSets(append(slices.Clone(s.view.sets), set)))
}

var errConcurrentChange = errors.New("the archive's locations have changed during the repair")

// requireUnchanged lists the records, and requires expectedSets, and that locations still have their IDs.
// It then advances the view of s, which must have no concurrent call.
func (s *session) requireUnchanged(ctx context.Context, locations locationMask, expectedSets []memberSet) error {
	stages := s.table.planStages(s.table.getAllMask())
	latest, succeeded, err := s.listRecords(ctx, []locationMask{stages[0] | locations, stages[1] &^ locations})
	if err != nil {
		return err
	}
	if !slices.Equal(latest.sets, expectedSets) || latest.foreign&^s.view.foreign != 0 {
		return errConcurrentChange
	}
	for index := range s.view.ids {
		if locations.has(index) && (!succeeded.has(index) || !slices.Equal(latest.ids[index], s.view.ids[index])) {
			return errConcurrentChange
		}
	}
	s.view = latest
	return nil
}
