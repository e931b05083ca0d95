// Package membership is the operator's side of adding and removing nodes. It keeps
// the cluster's directory, which holds the cluster file, in step with the control group.
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/jsonfile"
	"github.com/nivara-health/quorate/internal/process/provision"
)

const (
	maxSeedCount = 9
	pollInterval = 250 * time.Millisecond
)

// AddNode registers a node and writes its config beside the cluster file. A repeat returns the same node.
func AddNode(ctx context.Context, clusterClient *client.Client, clusterFilePath string, address client.NodeAddress) (client.ClusterNode, error) {
	address.URL = strings.TrimSuffix(address.URL, "/")
	directory := filepath.Dir(clusterFilePath)
	nodeConfig, err := registerNode(ctx, clusterClient, directory, address)
	if err != nil {
		return client.ClusterNode{}, err
	}
	self := nodeConfig.Cluster.Nodes[0]
	created, err := provision.SaveJoiningNode(directory, nodeConfig)
	executable, executableErr := os.Executable()
	if err := errors.Join(err, executableErr); err != nil {
		return client.ClusterNode{}, fmt.Errorf("%s is registered, but its files are incomplete; repeat the command: %w", self.ID, err)
	}
	added := client.ClusterNode{
		ID: self.ID.String(), URL: self.URL, DataDirectory: created.DataDirectory, Command: []string{executable, "node", "--config", created.ConfigPath},
	}
	return added, editClusterFile(clusterFilePath, func(file *client.ClusterFile) {
		if !slices.ContainsFunc(file.Nodes, func(node client.ClusterNode) bool { return node.ID == added.ID }) {
			file.Nodes = append(file.Nodes, added)
		}
	})
}

// registerNode returns the config of the registered node. It chooses another ID whenever a concurrent addition has taken its own.
func registerNode(ctx context.Context, clusterClient *client.Client, directory string, address client.NodeAddress) (*config.Node, error) {
	var failedID group.NodeID
	var failure error
	for {
		list, err := clusterClient.ListConfirmedNodes(ctx)
		if err != nil {
			return nil, cmp.Or(failure, err)
		}
		self, seeds, err := chooseIdentity(list, address)
		if err != nil {
			return nil, err
		} else if self.ID == failedID {
			return nil, failure
		}
		nodeConfig, err := provision.BuildJoiningNode(directory, self, seeds)
		if err != nil {
			return nil, err
		}
		if failure = clusterClient.AddNode(ctx, self.ID.String(), address); client.GetCode(failure) != client.CodeInvalidRequest {
			return nodeConfig, failure
		}
		failedID = self.ID
	}
}

// checkAddressIsFree refuses another spelling of a member's URL, unless that member is peer. The control group refuses an equal URL.
func checkAddressIsFree(list *client.NodeList, peer config.Peer) error {
	for _, node := range list.Nodes {
		if node.State != client.NodeRemoved && node.ID != peer.ID.String() && node.URL != peer.URL && peer.HasSameAddress(config.Peer{URL: node.URL}) {
			return fmt.Errorf("url %s is the address of %s, which is registered as %s", peer.URL, node.ID, node.URL)
		}
	}
	return nil
}

// chooseIdentity gives address the ID that it has, or else the next one. The
// seeds are spread over the other nodes that hold replicas, and so over their zones.
func chooseIdentity(list *client.NodeList, address client.NodeAddress) (self config.Peer, seeds []config.Peer, err error) {
	self = config.Peer{URL: address.URL, Zone: address.Zone}
	var candidates []config.Peer
	var lastID group.NodeID
	for _, node := range list.Nodes {
		if lastID, err = group.ParseNodeID(node.ID); err != nil {
			return self, nil, err
		}
		if node.State != client.NodeRemoved && (node.Zone == "") != (address.Zone == "") {
			return self, nil, fmt.Errorf("the new node's zone is %q and that of %s is %q, expected a zone for all nodes or for none", address.Zone, node.ID, node.Zone)
		}
		if node.URL == address.URL && node.State != client.NodeRemoved {
			self.ID = lastID
		} else if node.ReplicaCount > 0 {
			candidates = append(candidates, config.Peer{ID: lastID, URL: node.URL, Zone: node.Zone})
		}
	}
	if self.ID == 0 {
		self.ID = lastID + 1
	}
	seedCount := min(len(candidates), maxSeedCount)
	for index := range seedCount {
		seeds = append(seeds, candidates[index*len(candidates)/seedCount])
	}
	return self, seeds, checkAddressIsFree(list, self)
}

// WaitUntilEmpty returns once the named nodes have no replica and none is still
// leaving. It calls onProgress with each new count of the replicas that remain.
func WaitUntilEmpty(ctx context.Context, clusterClient *client.Client, names []string, onProgress func(replicaCount int)) error {
	for previousCount := 0; ; {
		list, err := clusterClient.ListConfirmedNodes(ctx)
		if err != nil {
			return err
		}
		// A node of an earlier release may answer with a list from before the request.
		count, unfinished := 0, slices.Clone(names)
		for _, node := range list.Nodes {
			if slices.Contains(names, node.ID) {
				count += node.ReplicaCount
			}
			if node.State == client.NodeDraining || node.State == client.NodeRemoved {
				unfinished = slices.DeleteFunc(unfinished, func(name string) bool { return name == node.ID })
			}
		}
		if count == 0 && len(unfinished) == 0 {
			return nil
		}
		if count != previousCount && count > 0 {
			previousCount = count
			onProgress(count)
		}
		if !delay.SleepFor(ctx, pollInterval) {
			return fmt.Errorf("stopped waiting with %d replicas left; the moves continue: %w", count, ctx.Err())
		}
	}
}

// ForgetNodes takes removed nodes out of the cluster file, and retires their configs beside it.
func ForgetNodes(clusterFilePath string, names []string) error {
	for _, name := range names {
		id, err := group.ParseNodeID(name)
		if err == nil {
			err = provision.RetireNodeConfig(filepath.Dir(clusterFilePath), id)
		}
		if err != nil {
			return err
		}
	}
	return editClusterFile(clusterFilePath, func(file *client.ClusterFile) {
		file.Nodes = slices.DeleteFunc(file.Nodes, func(node client.ClusterNode) bool { return slices.Contains(names, node.ID) })
	})
}

// editClusterFile keeps the file's relative paths, which client.LoadClusterFile would resolve.
func editClusterFile(path string, edit func(*client.ClusterFile)) error {
	lock, err := config.LockDirectoryOf(path)
	if err != nil {
		return fmt.Errorf("lock cluster file: %w", err)
	}
	defer lock.Close()
	file := &client.ClusterFile{}
	if err := jsonfile.Load(path, file, nil); err != nil {
		return fmt.Errorf("update cluster file: %w", err)
	}
	edit(file)
	return config.WriteJSONFile(path, file)
}
