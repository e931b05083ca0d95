package ledger

// The identity object names the first cluster of the archive, and is never replaced. Older releases wrote an empty
// one or none; the lineages then show whose archive it is.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	identityName = "ledger/identity"
	// FounderPrefix begins the names of the votes of VoteForLocation. Their content is never read.
	FounderPrefix = "founders/"
	ownerPrefix   = FounderPrefix + "owner-"
	probePrefix   = FounderPrefix + "probe-"
)

// ErrForeign means that a location belongs to a cluster that is neither this one nor related to it by restores.
var ErrForeign = quorumstore.ErrForeign

// Initialize makes the location the archive of cluster, unless it is an archive already.
func (a *Archive) Initialize(ctx context.Context, cluster *config.Cluster) error {
	_, err := a.initializeIfChosen(ctx, cluster, func(*quorumstore.Store) (bool, error) { return true, nil })
	return err
}

// VoteForLocation is Initialize for a node at the first start of a new cluster. One node cannot tell the shared
// location from an empty mount point, so a location becomes the archive only with the votes of most nodes.
func (a *Archive) VoteForLocation(
	ctx context.Context, cluster *config.Cluster, node group.NodeID,
) (isInitialized bool, _ error) {
	var voterIDs []group.NodeID
	for _, peer := range cluster.Nodes {
		voterIDs = append(voterIDs, peer.ID)
	}
	return a.castVote(ctx, cluster, getVotePrefix(cluster), node, voterIDs)
}

// LocationState is what a location means to a node with a bootstrap marker.
type LocationState int

const (
	// LocationUnchosen lacks the votes of most nodes, or cannot be read.
	LocationUnchosen LocationState = iota
	// LocationWithoutHistory is the archive of a cluster that has archived nothing.
	LocationWithoutHistory
	// LocationWithHistory is the archive of a cluster that has begun without the node.
	LocationWithHistory
	// LocationShowsEarlierStart is an archive for which HasFounded is true.
	LocationShowsEarlierStart
)

// VoteAtFirstStart calls VoteForLocation unless HasFounded is true. Both see the same directory, even if a mount returns.
func (a *Archive) VoteAtFirstStart(
	ctx context.Context, cluster *config.Cluster, node group.NodeID,
) (state LocationState, _ error) {
	if err := a.store.Create(ctx); err != nil {
		return LocationUnchosen, err
	}
	err := a.usePinned(ctx, func(pinned *Archive) error {
		state = LocationUnchosen
		if hasFounded, err := pinned.HasFounded(ctx, cluster, node); err != nil {
			return err
		} else if hasFounded {
			state = LocationShowsEarlierStart
			return nil
		}
		if isInitialized, err := pinned.VoteForLocation(ctx, cluster, node); !isInitialized {
			return err
		}
		_, err := pinned.readAnyLineage(ctx)
		if errors.Is(err, ErrEmpty) {
			state, err = LocationWithoutHistory, nil
		} else if err == nil {
			state = LocationWithHistory
		}
		return err
	})
	if err != nil {
		return LocationUnchosen, err
	}
	return state, nil
}

// VoteAfterUpgrade is VoteForLocation for a cluster of the first release that has archived nothing.
// Its votes have their own prefix, because HasFounded recognizes an older release by the absence of founders' votes.
func (a *Archive) VoteAfterUpgrade(
	ctx context.Context, cluster *config.Cluster, node group.NodeID, voterIDs []group.NodeID,
) (isInitialized bool, _ error) {
	return a.castVote(ctx, cluster, FounderPrefix+cluster.ID+".upgraded/", node, voterIDs)
}

func (a *Archive) castVote(
	ctx context.Context, cluster *config.Cluster, prefix string, node group.NodeID, voterIDs []group.NodeID,
) (isInitialized bool, _ error) {
	return a.initializeIfChosen(ctx, cluster, func(store *quorumstore.Store) (bool, error) {
		if err := store.Write(ctx, prefix+node.String(), nil); err != nil {
			return false, err
		}
		names, err := store.List(ctx, prefix)
		voteCount := 0
		for _, voterID := range voterIDs {
			if slices.Contains(names, prefix+voterID.String()) {
				voteCount++
			}
		}
		return 2*voteCount > len(voterIDs), err
	})
}

func getVotePrefix(cluster *config.Cluster) string { return FounderPrefix + cluster.ID + "/" }

func getFoundedName(cluster *config.Cluster, node group.NodeID) string {
	return getVotePrefix(cluster) + node.String() + ".founded"
}

// RecordFounded records that node has created its groups. Its vote does not show that: the start may have failed.
func (a *Archive) RecordFounded(ctx context.Context, cluster *config.Cluster, node group.NodeID) error {
	return a.writeOwned(ctx, cluster, getFoundedName(cluster, node))
}

// ProbeWrite returns nil if the archive of cluster takes a write from node.
func (a *Archive) ProbeWrite(ctx context.Context, cluster *config.Cluster, node group.NodeID) error {
	return a.writeOwned(ctx, cluster, quorumstore.ProbePrefix+node.String())
}

// writeOwned writes an empty object, unless the location fails CheckOwner.
func (a *Archive) writeOwned(ctx context.Context, cluster *config.Cluster, name string) error {
	return a.WriteOwnedObject(ctx, cluster, name, nil)
}

// HasFounded reports whether the archive shows that node has had its first start, and that cluster has a
// history. An archive that has a history and no votes is from an older release, whose founders have all started.
func (a *Archive) HasFounded(ctx context.Context, cluster *config.Cluster, node group.NodeID) (hasFounded bool, err error) {
	err = a.usePinned(ctx, func(pinned *Archive) error {
		if _, err := pinned.readAnyLineage(ctx); errors.Is(err, ErrEmpty) {
			return nil
		} else if err = cmp.Or(pinned.CheckOwner(ctx, cluster), err); err != nil {
			return err
		}
		names, err := pinned.store.List(ctx, getVotePrefix(cluster))
		hasFounded = err == nil && (len(names) == 0 || slices.Contains(names, getFoundedName(cluster, node)))
		return err
	})
	return hasFounded && err == nil, err
}

func (a *Archive) initializeIfChosen(
	ctx context.Context, cluster *config.Cluster, isChosen func(*quorumstore.Store) (bool, error),
) (isInitialized bool, err error) {
	if err := a.store.Create(ctx); err != nil {
		return false, err
	}
	err = a.usePinned(ctx, func(pinned *Archive) (err error) {
		if isInitialized, err = pinned.refuseForeign(ctx, cluster, true); isInitialized || err != nil {
			return err
		}
		if isInitialized, err = isChosen(pinned.store); !isInitialized || err != nil {
			return err
		}
		if err := pinned.claimLocation(ctx, cluster); err != nil {
			return err
		}
		return pinned.writeIdentity(ctx, cluster)
	})
	return isInitialized && err == nil, err
}

// claimLocation lets at most one of the clusters that have found no identity write it.
func (a *Archive) claimLocation(ctx context.Context, cluster *config.Cluster) error {
	originalID, _ := config.SplitClusterID(cluster.ID)
	otherID, err := a.claimExclusively(ctx, ownerPrefix, originalID)
	if otherID != "" {
		return fmt.Errorf("%w: cluster %.64q has claimed it", ErrForeign, otherID)
	}
	return err
}

// refuseForeignByNames replaces an identity in cold storage. Older releases have left no claim, but votes or a serving record.
func (a *Archive) refuseForeignByNames(ctx context.Context, originalID string) error {
	names, err := a.store.ListDirectories(ctx, FounderPrefix)
	if err == nil && !slices.Contains(names, ownerPrefix+originalID) &&
		(hasNameWithPrefix(names, ownerPrefix) || !hasNameWithPrefix(names, FounderPrefix+originalID)) {
		return fmt.Errorf("%w: %s is in cold storage, and %s does not name cluster %q", ErrForeign, identityName, FounderPrefix, originalID)
	}
	return err
}

func hasNameWithPrefix(names []string, prefix string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
}

// checkExists returns nil for a valid object, and for one in cold storage.
func (a *Archive) checkExists(ctx context.Context, name string) error {
	if _, err := a.store.OpenObject(ctx, name); !errors.Is(err, blobstore.ErrColdStorage) {
		return err
	}
	return nil
}

func (a *Archive) writeIdentity(ctx context.Context, cluster *config.Cluster) error {
	originalID, _ := config.SplitClusterID(cluster.ID)
	return a.store.Write(ctx, identityName, []byte(originalID))
}

// CheckKey returns nil if the key file of location decrypts the identity of an archive there.
func CheckKey(ctx context.Context, location *blobstore.Store) error {
	_, _, err := location.ReadVerified(ctx, identityName)
	return err
}

// CheckOwner requires that the location is an archive, and not that of another cluster.
func (a *Archive) CheckOwner(ctx context.Context, cluster *config.Cluster) error {
	hasIdentity, err := a.refuseForeign(ctx, cluster, true)
	if hasIdentity || err != nil {
		return err
	}
	return a.checkIdentity(ctx)
}

// refuseForeign returns ErrForeign if the identity names another cluster or, with
// mayReadLineages, if it names none and the lineages are of another cluster.
func (a *Archive) refuseForeign(
	ctx context.Context, cluster *config.Cluster, mayReadLineages bool,
) (hasIdentity bool, _ error) {
	originalID, restoreTime := config.SplitClusterID(cluster.ID)
	ownerID, err := a.store.Read(ctx, identityName)
	if errors.Is(err, blobstore.ErrColdStorage) {
		return true, a.refuseForeignByNames(ctx, originalID)
	} else if err != nil && !errors.Is(err, blobstore.ErrNotFound) {
		return false, err
	}
	switch {
	case len(ownerID) > 0 && string(ownerID) != originalID:
		return true, fmt.Errorf("%w: %s names cluster %.64q, expected %q", ErrForeign, identityName, ownerID, originalID)
	// A restored cluster has founders that no lineage names yet. Its restore has checked the location.
	case len(ownerID) == 0 && mayReadLineages && restoreTime == 0:
		return err == nil, a.refuseForeignLineages(ctx, cluster)
	}
	return err == nil, nil
}

// refuseForeignLineages returns ErrForeign if the location has lineages, and none with the founders of cluster.
func (a *Archive) refuseForeignLineages(ctx context.Context, cluster *config.Cluster) error {
	partitions, result := a.listPartitions(ctx)
	for _, partition := range partitions {
		lineages, err := a.readAllLineages(ctx, partition)
		if err != nil {
			return err
		}
		for _, lineage := range lineages {
			if lineage.FoundingMembership == getFoundingMembership(cluster, partition) {
				return nil
			}
			result = fmt.Errorf("%w: no lineage has the founding membership of cluster %q", ErrForeign, cluster.ID)
		}
	}
	return result
}

func getFoundingMembership(cluster *config.Cluster, partition group.ID) string {
	if int(partition) < len(cluster.AuditMemberships) {
		return cluster.AuditMemberships[partition]
	}
	return ""
}

// checkIdentity also accepts an archive from before the identity object: one with a lineage of the first release, or
// with consecutive segments. A write that a change of endpoint has sent to an empty location leaves neither.
func (a *Archive) checkIdentity(ctx context.Context) error {
	identityErr := a.checkExists(ctx, identityName)
	if !errors.Is(identityErr, blobstore.ErrNotFound) {
		return identityErr
	}
	partitions, err := a.listPartitions(ctx)
	for _, partition := range partitions {
		if hasHistory, err := a.hasHistory(ctx, partition); hasHistory || err != nil {
			return err
		}
	}
	return cmp.Or(err, identityErr)
}

func (a *Archive) hasHistory(ctx context.Context, partition group.ID) (bool, error) {
	epochIDs, err := a.listNumbers(ctx, getLineagePrefix(partition), "")
	for _, epochID := range epochIDs {
		if lineage, err := a.ReadLineage(ctx, partition, epochID); err != nil || lineage.LastIndex == 0 {
			return err == nil, err
		}
		isContinued, err := a.hasConsecutiveSegments(ctx, getEpochPrefix(partition, epochID))
		if isContinued || err != nil {
			return isContinued, err
		}
	}
	return false, err
}
