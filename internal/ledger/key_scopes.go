package ledger

// A partition logs a key scope just before it pays in it, so a restore can lose the record with the payments.
// Nodes therefore also record their scopes here, as soon as they have them. The records also show which
// gateways the lost history had, and for how long its calls may be in flight.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/wire"
)

const keyScopePrefix = "ledger/scopes/"

// KeyScopes maps the names of gateways to their key scopes.
type KeyScopes map[string]uint64

// gatewayRecord is the content of an object. Its maps are nil if it cannot be decrypted.
type gatewayRecord struct {
	Scopes          KeyScopes                  `json:"scopes"`
	RequestTimeouts map[string]config.Duration `json:"request_timeouts"`
}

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

func (a *Archive) readGatewayRecord(ctx context.Context, unixNanos uint64) (record gatewayRecord, _ error) {
	encoded, err := a.store.Read(ctx, getKeyScopesName(unixNanos))
	if isUndecryptable(err) {
		return record, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	return record, err
}

// RecordKeyScopes records that a node of cluster has scopes and the request timeouts of cluster at unixNanos,
// unless the last record is equal.
func (a *Archive) RecordKeyScopes(ctx context.Context, cluster *config.Cluster, scopes KeyScopes, unixNanos int64) error {
	record := gatewayRecord{Scopes: scopes, RequestTimeouts: map[string]config.Duration{}}
	for _, gateway := range cluster.Gateways {
		record.RequestTimeouts[gateway.Name] = gateway.RequestTimeout
	}
	encoded, err := json.Marshal(record)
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
		last, err := pinned.readGatewayRecord(ctx, lastTime)
		if err == nil && maps.Equal(last.Scopes, scopes) && maps.Equal(last.RequestTimeouts, record.RequestTimeouts) {
			return nil
		}
		return pinned.store.Write(ctx, getKeyScopesName(max(uint64(unixNanos), lastTime+1)), encoded)
	})
}

// visitGatewayRecords visits the records that were the last one at some time from sinceUnixNanos on, newest first.
func (a *Archive) visitGatewayRecords(ctx context.Context, sinceUnixNanos int64, visit func(gatewayRecord)) error {
	recordTimes, err := a.listNumbers(ctx, keyScopePrefix, "")
	for _, recordTime := range slices.Backward(recordTimes) {
		record, err := a.readGatewayRecord(ctx, recordTime)
		if err != nil {
			return err
		}
		if visit(record); recordTime < uint64(max(sinceUnixNanos, 0)) {
			break
		}
	}
	return err
}

// ListGatewayScopes returns the distinct scopes of gateway from sinceUnixNanos on. A record
// that cannot be decrypted counts as wire.ScopeUnknown.
func (a *Archive) ListGatewayScopes(ctx context.Context, gateway string, sinceUnixNanos int64) (scopes []uint64, _ error) {
	err := a.visitGatewayRecords(ctx, sinceUnixNanos, func(record gatewayRecord) {
		if record.Scopes == nil {
			record.Scopes = KeyScopes{gateway: wire.ScopeUnknown}
		}
		if scope, isRecorded := record.Scopes[gateway]; isRecorded && !slices.Contains(scopes, scope) {
			scopes = append(scopes, scope)
		}
	})
	return scopes, err
}

// ListRequestTimeouts returns the longest request timeout of each gateway that a node of cluster had from sinceUnixNanos on.
func (a *Archive) ListRequestTimeouts(ctx context.Context, cluster *config.Cluster, sinceUnixNanos int64) (map[string]time.Duration, error) {
	timeouts := map[string]time.Duration{}
	err := a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		return pinned.visitGatewayRecords(ctx, sinceUnixNanos, func(record gatewayRecord) {
			for gateway, timeout := range record.RequestTimeouts {
				timeouts[gateway] = max(timeouts[gateway], time.Duration(timeout))
			}
		})
	})
	return timeouts, err
}
