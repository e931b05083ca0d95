package daemon

// A node with an empty data directory takes its peers from its config, which may list nodes that have since been
// removed. It therefore keeps their IDs beside its config, and refuses them after such a start. A new machine, or
// one that has missed a removal, reads them from the archive.

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/jsonfile"
)

const (
	removedNodesSuffix = ".removed-peers"
	// archivedRemovalsTimeout bounds the delay of a start while the archive is unreachable.
	archivedRemovalsTimeout = 3 * time.Second
)

// removedNodes is the content of the file.
type removedNodes struct {
	Owner string         `json:"owner"`
	IDs   []group.NodeID `json:"ids"`
}

// getTopology returns nil until the node has one from the control group.
func (i *instance) getTopology() *wire.Topology {
	if current := i.node.GetCatalog(); current != nil {
		return current.GetWireCatalog().GetTopology()
	}
	return nil
}

// refuseRemovedNodes precedes the start of the node.
func (i *instance) refuseRemovedNodes() error {
	if i.getTopology() != nil {
		return nil
	}
	err := i.loadRemovedIDs()
	i.removedIDs = append(i.removedIDs, i.listArchivedRemovals()...)
	i.transport.SetAddresses(i.listAddresses(i.config.Cluster.Nodes))
	return err
}

// listArchivedRemovals omits this node, which learns of its own removal from its peers.
func (i *instance) listArchivedRemovals() []group.NodeID {
	ctx, cancel := context.WithTimeout(context.Background(), archivedRemovalsTimeout)
	defer cancel()
	ids, err := i.ledgerArchive.ListRemovedNodes(ctx, i.config.Cluster.ID)
	if err != nil {
		i.logger.Warn("cannot read the removed nodes from the archive", "error", err)
	}
	return slices.DeleteFunc(ids, func(id group.NodeID) bool { return id == i.config.ID })
}

func (i *instance) loadRemovedIDs() error {
	var removed removedNodes
	if err := jsonfile.Load(i.getStatePath()+removedNodesSuffix, &removed, nil); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if removed.Owner == i.getFileOwner() {
		i.removedIDs = removed.IDs
	}
	return nil
}

// newRemovalRecorder returns a task that writes the file whenever the removed nodes of getTopology have changed.
func (i *instance) newRemovalRecorder(getTopology func() *wire.Topology) func(context.Context) error {
	var savedIDs []group.NodeID
	return func(context.Context) error {
		removed := removedNodes{Owner: i.getFileOwner(), IDs: listRemovedIDs(getTopology())}
		if slices.Equal(removed.IDs, savedIDs) {
			return nil
		}
		err := config.WriteJSONFile(i.getStatePath()+removedNodesSuffix, removed)
		if err == nil {
			savedIDs = removed.IDs
		}
		return err
	}
}

func listRemovedIDs(topology *wire.Topology) (ids []group.NodeID) {
	for _, node := range topology.GetNodes() {
		if node.State == wire.NodeState_NODE_STATE_REMOVED {
			ids = append(ids, group.NodeID(node.Id))
		}
	}
	return ids
}
