package backup

// Nodes that may not list their location cannot see its retired keys, so the order is reversed for them: their backups
// record their keys, and a rekey retires none that the last one names. Their chain bars a node that has missed the change.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// selectWriters sets writerNode and keyFiles, bars each node that may encrypt with a replaced key, and returns the reasons.
// responses has the answer of each of nodes to STEP_GET_CHAIN, or nil.
func (d *nodeDestination) selectWriters(nodes []uint32, responses []*backuppb.ExportResponse) (refusals error) {
	chainKeyIDs, errByNode := d.lastChain.GetKeyIds(), map[uint32]error{}
	if len(chainKeyIDs) > 1 {
		for node := range d.nodes {
			errByNode[node] = fmt.Errorf("node %s has not reported its key", group.NodeID(node))
		}
	}
	for index, response := range responses {
		if response == nil {
			continue
		}
		node, keyIDs := nodes[index], response.KeyIds
		// A file that has the current key is not outdated, whatever its order.
		if len(keyIDs) > 0 && slices.Contains(chainKeyIDs, keyIDs[0]) && !slices.Contains(keyIDs, chainKeyIDs[0]) {
			errByNode[node] = fmt.Errorf("node %s: the first key of the key file, %s, was replaced by %s; %w",
				group.NodeID(node), keyIDs[0], chainKeyIDs[0], blobstore.ErrOutdatedKeyFile)
			refusals = errors.Join(refusals, errByNode[node])
			continue
		}
		if delete(errByNode, node); d.writerNode == 0 {
			d.writerNode = node
		}
		if len(keyIDs) > 0 {
			d.keyFiles = append(d.keyFiles, keyIDs)
		}
	}
	for node, err := range errByNode {
		d.beginLeaseByNode[node] = func() error { return err }
	}
	return refusals
}

// summarizeKeyFiles returns Manifest.writer_key_ids, and the Chain.key_ids that follow previousIDs.
func summarizeKeyFiles(keyFiles [][]string, previousIDs []string) (writerKeyIDs, chainKeyIDs []string) {
	for _, keyIDs := range keyFiles {
		writerKeyIDs = append(writerKeyIDs, keyIDs[0])
	}
	if writerKeyIDs = slices.Compact(slices.Sorted(slices.Values(writerKeyIDs))); len(writerKeyIDs) != 1 {
		return writerKeyIDs, previousIDs
	}
	for _, keyID := range slices.Concat(append(keyFiles, previousIDs)...) {
		if !slices.Contains(chainKeyIDs, keyID) {
			chainKeyIDs = append(chainKeyIDs, keyID)
		}
	}
	return writerKeyIDs, chainKeyIDs
}

// RequireWriterKey returns an error if the nodes' last backup shows that one of them would go on with another key than keyID.
func RequireWriterKey(backups []*Listed, keyID string) error {
	name := findNextParent(backups)
	for _, listed := range backups {
		for _, writerKeyID := range listed.Manifest.WriterKeyIds {
			if listed.Name == name && writerKeyID != keyID {
				return fmt.Errorf("the nodes may not list their backups, and at the last one, %s, a node encrypted with key %s, expected %s; "+
					"copy the key file to every node, run 'quorate backup create --on-nodes' and repeat this or, if they write here no more, add --cluster-is-gone",
					name, writerKeyID, keyID)
			}
		}
	}
	return nil
}
