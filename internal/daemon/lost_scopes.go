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

	"github.com/nivara-health/quorate/internal/backup"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/delay"
	"github.com/nivara-health/quorate/internal/ledger"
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
		if err := i.ledgerArchive.RecordKeyScopes(ctx, &i.config.Cluster, scopes, time.Now().UnixNano()); err != nil {
			i.logger.Debug("cannot record the key scopes in the archive", "error", err)
			interval = archiveRetryInterval
		} else {
			recorded = scopes
		}
	}
}

// addLostScopes extends the LostScopes of each gateway in options by those of the history after cut.
func addLostScopes(ctx context.Context, archive *ledger.Archive, options *ClusterOptions, cut *backup.Cut) error {
	options.Gateways = slices.Clone(options.Gateways)
	for index := range options.Gateways {
		gateway := &options.Gateways[index]
		scopes, err := archive.ListGatewayScopes(ctx, gateway.Name, cut.LossSinceUnixNanos-core.MaxClockSkewNanos)
		if err != nil {
			return fmt.Errorf("read the key scopes: %w", err)
		}
		for _, discarded := range cut.DiscardedScopes {
			if scope, isRecorded := discarded[gateway.Name]; isRecorded {
				scopes = append(scopes, scope)
			}
		}
		for _, original := range options.Original.Gateways {
			if scope, err := getFirstScope(&original); err != nil {
				return err
			} else if cut.HasFirstProtocol && original.Name == gateway.Name {
				scopes = append(scopes, scope)
			}
		}
		for _, scope := range scopes {
			gateway.LostScopes = gateway.LostScopes.AddScope(config.LostScope{Scope: scope, CutUnixNanos: cut.LogUnixNanos})
		}
	}
	return nil
}
