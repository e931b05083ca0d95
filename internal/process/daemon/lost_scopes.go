package daemon

// A restore takes the gateways from the backup, but the lost history may have paid under another URL or credential.
// The restored configs list every scope that it may have used. Unless a node's own scope is the
// only one, the gateway's listing and an empty look-up prove nothing about that history.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

// keyScopeCheckInterval is how often a node compares its key scopes, in memory, with those that it has recorded.
const keyScopeCheckInterval = 100 * time.Millisecond

// recordKeyScopes keeps the archive's record of the node's key scopes current until ctx ends.
func (i *instance) recordKeyScopes(ctx context.Context) {
	var recorded ledger.KeyScopes
	for interval := time.Duration(0); delay.SleepFor(ctx, interval); {
		scopes := ledger.KeyScopes{}
		for index := range i.config.Cluster.Gateways {
			gateway := &i.config.Cluster.Gateways[index]
			scopes[gateway.Name] = i.gatewayClient.GetScope(gateway)
		}
		if interval = keyScopeCheckInterval; maps.Equal(scopes, recorded) {
			continue
		}
		if err := i.ledgerArchive.RecordKeyScopes(ctx, &i.config.Cluster, i.config.ID, scopes, time.Now().UnixNano()); err != nil {
			i.logger.Debug("cannot record the key scopes in the archive", "error", err)
			interval = archiveRetryInterval
		} else {
			recorded = scopes
		}
	}
}

// endRemovedKeyScopes ends the record of each removed node until ctx ends. Its scopes would otherwise count in every later loss.
func (i *instance) endRemovedKeyScopes(ctx context.Context, getTopology func() *wire.Topology) {
	isEnded := map[group.NodeID]bool{}
	for delay.SleepFor(ctx, archiveRetryInterval) {
		for _, id := range listRemovedIDs(getTopology()) {
			isEnded[id] = isEnded[id] || i.ledgerArchive.EndKeyScopes(ctx, &i.config.Cluster, id, time.Now().UnixNano()) == nil
		}
	}
}

// addLostScopes extends the LostScopes of each gateway in options by those of the history after cut, and lists its other gateways.
// It also keeps a key retention that was lowered after the backup.
func addLostScopes(ctx context.Context, archive *ledger.Archive, options *ClusterOptions, cut *backup.Cut) error {
	sinceUnixNanos := cut.LossSinceUnixNanos - core.MaxClockSkewNanos
	timeouts, err := archive.ListRequestTimeouts(ctx, options.Original, sinceUnixNanos)
	if err != nil {
		return fmt.Errorf("read the gateways: %w", err)
	}
	lostByName := map[string]*config.LostScopes{}
	maps.Copy(lostByName, options.Original.LostGateways)
	names := slices.Collect(maps.Keys(timeouts))
	for _, logged := range cut.LoggedScopes {
		names = slices.AppendSeq(names, maps.Keys(logged))
	}
	for _, gateway := range options.Gateways {
		names, lostByName[gateway.Name] = append(names, gateway.Name), gateway.LostScopes
	}
	backupTimeouts := map[string]config.Duration{}
	for _, gateway := range options.Original.Gateways {
		backupTimeouts[gateway.Name] = gateway.RequestTimeout
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		scopes, err := archive.ListGatewayScopes(ctx, name, sinceUnixNanos)
		if err == nil {
			scopes, err = appendScopesOfCut(scopes, name, options.Original, cut)
		}
		if err != nil {
			return fmt.Errorf("read the key scopes: %w", err)
		}
		for _, scope := range scopes {
			lostByName[name] = lostByName[name].AddScope(config.LostScope{
				Scope: scope, CutUnixNanos: cut.LogUnixNanos, RequestTimeout: backupTimeouts[name],
			})
		}
	}
	options.Gateways, options.lostGateways = slices.Clone(options.Gateways), lostByName
	for index, gateway := range options.Gateways {
		options.Gateways[index].LostScopes = lostByName[gateway.Name]
		delete(lostByName, gateway.Name)
	}
	return archive.LowerKeyRetentions(ctx, options.Gateways, sinceUnixNanos)
}

// appendScopesOfCut adds the scopes of the gateway name that the log and the backup's config show.
func appendScopesOfCut(scopes []uint64, name string, original *config.Cluster, cut *backup.Cut) ([]uint64, error) {
	for _, logged := range cut.LoggedScopes {
		if scope, isLogged := logged[name]; isLogged {
			scopes = append(scopes, scope)
		}
	}
	index := slices.IndexFunc(original.Gateways, func(gateway config.Gateway) bool { return gateway.Name == name })
	computeScope := getFirstScope
	switch {
	case index < 0 || len(scopes) > 0 && !cut.HasFirstProtocol:
		return scopes, nil
	case !cut.HasFirstProtocol: // The first payment may be lost, with the only record of its scope.
		computeScope = httpgateway.ComputeScopeWithoutFiles
	}
	scope, err := computeScope(&original.Gateways[index])
	return append(scopes, scope), err
}
