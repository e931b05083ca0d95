package ledger

// A partition logs a key scope just before it pays in it, so a restore can lose the record with the payments.
// Nodes therefore also record their scopes here, as soon as they have them.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/config"
)

const keyScopePrefix = "ledger/scopes/"

// KeyScopes maps the names of gateways to their key scopes.
type KeyScopes map[string]uint64

func getKeyScopesName(unixNanos uint64) string {
	return fmt.Sprintf("%s%016x", keyScopePrefix, unixNanos)
}

func (a *Archive) readKeyScopes(ctx context.Context, unixNanos uint64) (scopes KeyScopes, _ error) {
	encoded, err := a.store.Read(ctx, getKeyScopesName(unixNanos))
	if err == nil {
		err = json.Unmarshal(encoded, &scopes)
	}
	return scopes, err
}

// RecordKeyScopes records that a node of cluster has scopes at unixNanos, unless the last record is equal.
func (a *Archive) RecordKeyScopes(ctx context.Context, cluster *config.Cluster, scopes KeyScopes, unixNanos int64) error {
	encoded, err := json.Marshal(scopes)
	if err != nil {
		return err
	}
	return a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		recordTimes, err := pinned.listNumbers(ctx, keyScopePrefix, "")
		if err != nil {
			return err
		}
		lastTime := slices.Max(append(recordTimes, 0))
		if last, err := pinned.readKeyScopes(ctx, lastTime); err == nil && maps.Equal(last, scopes) {
			return nil
		}
		return pinned.store.Write(ctx, getKeyScopesName(max(uint64(unixNanos), lastTime+1)), encoded)
	})
}

// ListKeyScopes returns the records that were the last one at some time from sinceUnixNanos on.
func (a *Archive) ListKeyScopes(ctx context.Context, sinceUnixNanos int64) (records []KeyScopes, _ error) {
	recordTimes, err := a.listNumbers(ctx, keyScopePrefix, "")
	for _, recordTime := range slices.Backward(recordTimes) {
		scopes, err := a.readKeyScopes(ctx, recordTime)
		if records = append(records, scopes); err != nil || recordTime < uint64(sinceUnixNanos) {
			return records, err
		}
	}
	return records, err
}
