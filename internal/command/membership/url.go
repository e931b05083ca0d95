package membership

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/provision"
)

// stopDetectionTimeout exceeds the time for which a node that has stopped still counts as up.
const stopDetectionTimeout = 6 * time.Second

// SetNodeURL registers a stopped node's new URL, and updates the files beside the cluster file. It can be repeated.
func SetNodeURL(ctx context.Context, clusterClient *client.Client, clusterFilePath, name, url string) error {
	id, err := group.ParseNodeID(name)
	if err != nil {
		return err
	}
	changed := config.Peer{ID: id, URL: strings.TrimSuffix(url, "/")}
	if err := cmp.Or(changed.ValidateURL(), provision.CheckNodeURL(filepath.Dir(clusterFilePath), changed)); err != nil {
		return err
	}
	if err := registerURL(ctx, clusterClient, changed); err != nil {
		return err
	}
	if err := provision.SaveNodeURL(filepath.Dir(clusterFilePath), changed); err != nil {
		return fmt.Errorf("the URL of %s is registered, but its files are incomplete; repeat the command: %w", name, err)
	}
	return editClusterFile(clusterFilePath, func(file *client.ClusterFile) {
		if index := slices.IndexFunc(file.Nodes, func(node client.ClusterNode) bool { return node.ID == name }); index >= 0 {
			file.Nodes[index].URL = changed.URL
		}
	})
}

// registerURL repeats a refusal until stopDetectionTimeout, since the nodes notice a stop at different times.
func registerURL(ctx context.Context, clusterClient *client.Client, changed config.Peer) error {
	for deadline := time.Now().Add(stopDetectionTimeout); ; {
		err := waitUntilStopped(ctx, clusterClient, changed, deadline)
		if err == nil {
			err = clusterClient.SetNodeURL(ctx, changed.ID.String(), changed.URL)
		}
		if client.GetCode(err) != client.CodeInvalidRequest || time.Now().After(deadline) || !delay.SleepFor(ctx, time.Second) {
			return err
		}
	}
}

// waitUntilStopped returns nil after deadline too. The cluster then refuses the change, with the reason.
func waitUntilStopped(ctx context.Context, clusterClient *client.Client, changed config.Peer, deadline time.Time) error {
	isRunning := func(node client.NodePlacement) bool {
		return node.ID == changed.ID.String() && node.URL != changed.URL && node.Liveness != client.LivenessDown
	}
	for {
		list, err := clusterClient.ListConfirmedNodes(ctx)
		if err == nil {
			err = checkAddressIsFree(list, changed)
		}
		if err != nil || len(list.Nodes) == 1 || !slices.ContainsFunc(list.Nodes, isRunning) || time.Now().After(deadline) {
			return err
		}
		if !delay.SleepFor(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
