package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// readCurrentGateways returns the gateways that were in force at the cut of partitions: those that a leader has logged
// last, or else those of the backup. The cut may fall into a rolling change, so a key retention is the shortest of any partition.
func readCurrentGateways(manifest *Manifest, partitions []*restoredPartition, archiveKeyFile string) ([]config.Gateway, error) {
	// Without the key, a URL has the path and query of the backup, or a placeholder with which no node starts.
	var archiveKeys [][32]byte
	keys, _ := blobstore.ReadKeys(archiveKeyFile)
	for _, key := range keys {
		archiveKeys = append(archiveKeys, key)
	}
	current, currentUnixNanos := slices.Clone(manifest.Cluster.Gateways), int64(0)
	retentionByName := map[string]config.Duration{}
	for _, p := range partitions {
		encoded, unixNanos := p.machine.GetGatewayConfigs()
		if err := p.machine.Err(); err != nil {
			return nil, err
		} else if encoded == nil {
			continue
		}
		logged, err := config.DecodeGateways(encoded, manifest.Cluster.Gateways, archiveKeys)
		if err != nil {
			return nil, fmt.Errorf("decode the logged gateways: %w", err)
		}
		if unixNanos > currentUnixNanos {
			current, currentUnixNanos = logged, unixNanos
		}
		for _, gateway := range logged {
			retentionByName[gateway.Name] = min(cmp.Or(retentionByName[gateway.Name], gateway.KeyRetention), gateway.KeyRetention)
		}
	}
	for index, gateway := range current {
		current[index].KeyRetention = cmp.Or(retentionByName[gateway.Name], gateway.KeyRetention)
	}
	return current, nil
}

// findLongestRequestTimeout also covers history that has logged no timeout: that of an earlier protocol, or before its first intent.
func findLongestRequestTimeout(current []config.Gateway, original *config.Cluster, partitions []*restoredPartition) (longest config.Duration) {
	for _, gateway := range current {
		longest = max(longest, gateway.RequestTimeout)
	}
	for _, gateway := range original.Gateways {
		// If the cut is within a hold, the calls from before that hold are not accounted for yet.
		if slices.ContainsFunc(partitions, func(p *restoredPartition) bool {
			_, isHeld := p.machine.GetLostHistory().FindPossibleLoss(gateway.Name)
			return isHeld
		}) {
			longest = max(longest, gateway.RequestTimeout, original.PredecessorRequestTimeout)
		}
	}
	return longest
}

func findGatewaysWithScope(partitions []*restoredPartition) map[string]bool {
	hasScope := map[string]bool{}
	for _, p := range partitions {
		for _, outbox := range p.machine.GetOutboxes().ListOutboxes() {
			// Intents of protocol 1 have a scope that the log does not record.
			if outbox.KeyScope > wire.ScopeUnused || outbox.KeyScope == wire.ScopeUnrecorded && outbox.LastSequence > 0 {
				hasScope[outbox.Gateway] = true
			}
		}
	}
	return hasScope
}
