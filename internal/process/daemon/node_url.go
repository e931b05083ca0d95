package daemon

// A node listens at the URL in its config, and its peers dial the one that the control group has registered.

import (
	"context"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/delay"
)

// urlCheckInterval lets a node whose cached topology is outdated fetch the current one before the first check.
const urlCheckInterval = 3 * time.Second

// watchURLs logs each URL of the config that differs from the registered one. If that is
// the node's own and the peers do not reach it, it reports a fault. It returns when ctx ends.
func (i *instance) watchURLs(ctx context.Context) {
	loggedURLs := map[group.NodeID]string{}
	for delay.SleepFor(ctx, urlCheckInterval) {
		for _, registered := range i.node.Describe().Nodes {
			configured, found := i.config.Cluster.GetPeer(group.NodeID(registered.Id))
			if !found || configured.URL == registered.Url {
				continue
			}
			err := fmt.Errorf("the config has url %s for %s, but the newest registration that this node knows is %s", configured.URL, configured.ID, registered.Url)
			if configured.ID == i.config.ID && !i.node.HasTokenLease() && !i.isReachedByPeer() {
				i.reportFault(fmt.Errorf("%w, and no peer reaches it; correct the config, or run 'quorate cluster set-url %s %s'", err, configured.ID, configured.URL))
			} else if loggedURLs[configured.ID] != registered.Url {
				loggedURLs[configured.ID] = registered.Url
				i.logger.Error("peers dial the registered URL; update the config if it is outdated", "error", err)
			}
		}
	}
}

func (i *instance) isReachedByPeer() bool {
	for id, isUp := range i.node.GetLiveness() {
		if isUp && id != i.config.ID {
			return true
		}
	}
	return false
}

// explainUnreadiness implements server.Config.ExplainUnreadiness.
func (i *instance) explainUnreadiness() string {
	ids := i.transport.ListPeersWithoutRoute()
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("the peers %v cannot reach its registered URL, which must work before the node is ready; "+
		"in Kubernetes, set publishNotReadyAddresses on the Service", ids)
}
