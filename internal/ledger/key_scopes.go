package ledger

// A partition logs a key scope just before it pays in it, so a restore can lose the record with the payments.
// Nodes therefore also record their scopes here, as soon as they have them.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/wire"
)

const keyScopePrefix = "ledger/scopes/"

// KeyScopes maps the names of gateways to their key scopes. It is nil for a record that cannot be decrypted.
type KeyScopes map[string]uint64

// IsLostKeyScopes reports whether name is a record that no current or retired key decrypts. Older releases skip them in a rekey.
func (a *Archive) IsLostKeyScopes(ctx context.Context, name string) bool {
	if !strings.HasPrefix(name, keyScopePrefix) || name == keyScopePrefix {
		return false
	}
	_, err := a.store.Read(ctx, name)
	return isUndecryptable(err) && !errors.Is(err, blobstore.ErrRetiredKey)
}

func isUndecryptable(err error) bool {
	return errors.Is(err, blobstore.ErrUnknownKey) || errors.Is(err, blobstore.ErrDamaged)
}

func getKeyScopesName(unixNanos uint64) string {
	return fmt.Sprintf("%s%016x", keyScopePrefix, unixNanos)
}

func (a *Archive) readKeyScopes(ctx context.Context, unixNanos uint64) (scopes KeyScopes, _ error) {
	encoded, err := a.store.Read(ctx, getKeyScopesName(unixNanos))
	if isUndecryptable(err) {
		return scopes, nil
	} else if err == nil {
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

// ListGatewayScopes returns the distinct scopes of gateway in the records that were
// the last one at some time from sinceUnixNanos on. One that cannot be decrypted counts as wire.ScopeUnknown.
func (a *Archive) ListGatewayScopes(ctx context.Context, gateway string, sinceUnixNanos int64) (scopes []uint64, _ error) {
	recordTimes, err := a.listNumbers(ctx, keyScopePrefix, "")
	for _, recordTime := range slices.Backward(recordTimes) {
		record, err := a.readKeyScopes(ctx, recordTime)
		if err != nil {
			return nil, err
		} else if record == nil {
			record = KeyScopes{gateway: wire.ScopeUnknown}
		}
		if scope, isRecorded := record[gateway]; isRecorded && !slices.Contains(scopes, scope) {
			scopes = append(scopes, scope)
		}
		if recordTime < uint64(max(sinceUnixNanos, 0)) {
			break
		}
	}
	return scopes, err
}
