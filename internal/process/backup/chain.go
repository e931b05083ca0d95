package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// Chain is a full backup and the incremental ones that continue it, oldest first.
// Within an incremental backup, a group whose changes were not available has a full image.
type Chain []*Manifest

// ReadChain returns the chain that ends with last.
func ReadChain(ctx context.Context, store ObjectStore, last *Manifest) (Chain, error) {
	return buildChain(last, func(name string) (*Manifest, error) { return ReadManifest(ctx, store, name) })
}

// buildChain ends because ParseManifest requires a parent's name to precede its child's.
func buildChain(last *Manifest, readManifest func(name string) (*Manifest, error)) (Chain, error) {
	chain := Chain{last}
	for child := last; child.ParentName != ""; child = chain[len(chain)-1] {
		parent, err := readManifest(child.ParentName)
		if err == nil {
			err = checkParent(child, parent)
		}
		if err != nil {
			return nil, fmt.Errorf("the parent of backup %s: %w", child.Name, err)
		}
		chain = append(chain, parent)
	}
	slices.Reverse(chain)
	return chain, nil
}

func checkParent(child, parent *Manifest) error {
	if parent.Cluster.ID != child.Cluster.ID {
		return fmt.Errorf("it is of cluster %s, expected %s", parent.Cluster.ID, child.Cluster.ID)
	}
	for _, described := range child.Groups {
		base := parent.GetGroup(group.ID(described.Group))
		if base == nil && described.Base != nil {
			return fmt.Errorf("it has no %s", formatGroup(group.ID(described.Group)))
		}
		if actual := convertPosition(base.GetSnapshot()); described.Base != nil && actual != convertPosition(described.Base) {
			return fmt.Errorf("its %s is at %+v, expected %+v", formatGroup(group.ID(described.Group)), actual, convertPosition(described.Base))
		}
	}
	return nil
}

// listImages returns the last backup with a full image of the group, and those after it. It is empty if the last one lacks the group.
func (c Chain) listImages(id group.ID) Chain {
	first := len(c) - 1
	if c[first].GetGroup(id) == nil {
		return nil
	}
	for c[first].GetGroup(id).Base != nil {
		first--
	}
	return c[first:]
}

func (c Chain) listParts(id group.ID) (parts []partReference) {
	for _, manifest := range c.listImages(id) {
		described := manifest.GetGroup(id)
		for index := range described.PartHashes {
			parts = append(parts, partReference{manifest.Name, described, index})
		}
	}
	return parts
}

// CountBytes returns the size of the parts that restore a group, before compression.
func (c Chain) CountBytes(id group.ID) (byteCount uint64) {
	for _, manifest := range c.listImages(id) {
		byteCount += manifest.GetGroup(id).ByteCount
	}
	return byteCount
}
