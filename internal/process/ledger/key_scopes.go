package ledger

// A partition logs a key scope just before it pays in it, so a restore can lose the record with the payments.
// Nodes therefore also record their scopes here, as soon as they have them. The records also show which
// gateways the lost history had, and for how long its calls may be in flight. Configs can differ, so each node has its own sequence.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	keyScopePrefix = "ledger/scopes/"
	// keyScopeNameFormat takes the fields of a recordName.
	keyScopeNameFormat = keyScopePrefix + "%016x-%016x%04x"
)

// KeyScopes maps the names of gateways to their key scopes.
type KeyScopes map[string]uint64

// gatewayRecord is the content of an object. Its maps are nil if it cannot be decrypted.
type gatewayRecord struct {
	Scopes          KeyScopes                  `json:"scopes"`
	RequestTimeouts map[string]config.Duration `json:"request_timeouts"`
	KeyRetentions   map[string]config.Duration `json:"key_retentions"`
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

// recordName identifies a gatewayRecord. restoreTime tells the nodes of a restored cluster from its predecessor's.
type recordName struct {
	unixNanos, restoreTime int64
	node                   group.NodeID
}

func (n recordName) String() string {
	return fmt.Sprintf(keyScopeNameFormat, n.unixNanos, n.restoreTime, uint16(n.node))
}

// listRecordNames returns the records that were a node's last one at some time from sinceUnixNanos on, newest first.
// A record of another cluster of the lineage ends all earlier ones.
func (a *Archive) listRecordNames(ctx context.Context, sinceUnixNanos int64) (names []recordName, _ error) {
	objectNames, err := a.store.List(ctx, keyScopePrefix)
	slices.Sort(objectNames)
	hasEarlierRecord, restoreTime := map[group.NodeID]bool{}, int64(0)
	for _, objectName := range slices.Backward(objectNames) {
		var name recordName
		if _, err := fmt.Sscanf(objectName, keyScopeNameFormat, &name.unixNanos, &name.restoreTime, &name.node); err != nil || name.String() != objectName {
			continue
		}
		if len(hasEarlierRecord) > 0 && name.restoreTime != restoreTime {
			break
		}
		if !hasEarlierRecord[name.node] {
			names = append(names, name)
		}
		if name.unixNanos < sinceUnixNanos {
			hasEarlierRecord[name.node], restoreTime = true, name.restoreTime
		}
	}
	return names, err
}

func (a *Archive) readGatewayRecord(ctx context.Context, name recordName) (record gatewayRecord, _ error) {
	encoded, err := a.store.Read(ctx, name.String())
	if isUndecryptable(err) {
		return record, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	return record, err
}

// RecordKeyScopes records that node has scopes and the gateway settings of cluster at unixNanos, unless its last record is equal.
func (a *Archive) RecordKeyScopes(ctx context.Context, cluster *config.Cluster, node group.NodeID, scopes KeyScopes, unixNanos int64) error {
	record := gatewayRecord{Scopes: scopes, RequestTimeouts: map[string]config.Duration{}, KeyRetentions: map[string]config.Duration{}}
	for _, gateway := range cluster.Gateways {
		record.RequestTimeouts[gateway.Name], record.KeyRetentions[gateway.Name] = gateway.RequestTimeout, gateway.KeyRetention
	}
	return a.writeGatewayRecord(ctx, cluster, node, record, unixNanos)
}

// EndKeyScopes records that node, which has been removed, has no gateway from unixNanos on.
func (a *Archive) EndKeyScopes(ctx context.Context, cluster *config.Cluster, node group.NodeID, unixNanos int64) error {
	return a.writeGatewayRecord(ctx, cluster, node, gatewayRecord{Scopes: KeyScopes{}}, unixNanos)
}

func (a *Archive) writeGatewayRecord(ctx context.Context, cluster *config.Cluster, node group.NodeID, record gatewayRecord, unixNanos int64) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	name := recordName{unixNanos: unixNanos, node: node}
	_, name.restoreTime = config.SplitClusterID(cluster.ID)
	return a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		lastNames, err := pinned.listRecordNames(ctx, math.MaxInt64)
		if err != nil {
			return err
		}
		for _, lastName := range lastNames {
			if name.unixNanos = max(name.unixNanos, lastName.unixNanos+1); lastName.node != node || lastName.restoreTime != name.restoreTime {
				continue
			}
			last, err := pinned.readGatewayRecord(ctx, lastName)
			if err == nil && last.Scopes != nil && maps.Equal(last.Scopes, record.Scopes) &&
				maps.Equal(last.RequestTimeouts, record.RequestTimeouts) && maps.Equal(last.KeyRetentions, record.KeyRetentions) {
				return nil
			}
		}
		return pinned.store.Write(ctx, name.String(), encoded)
	})
}

// visitGatewayRecords visits the records that listRecordNames returns.
func (a *Archive) visitGatewayRecords(ctx context.Context, sinceUnixNanos int64, visit func(gatewayRecord)) error {
	names, err := a.listRecordNames(ctx, sinceUnixNanos)
	if err != nil {
		return err
	}
	records, err := readConcurrently(ctx, names, a.readGatewayRecord)
	if err != nil {
		return err
	}
	for _, record := range records {
		visit(record)
	}
	return nil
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

// LowerKeyRetentions lowers the KeyRetention of each of gateways to the shortest that a node had from sinceUnixNanos on.
func (a *Archive) LowerKeyRetentions(ctx context.Context, gateways []config.Gateway, sinceUnixNanos int64) error {
	return a.visitGatewayRecords(ctx, sinceUnixNanos, func(record gatewayRecord) {
		for index, gateway := range gateways {
			if retention := record.KeyRetentions[gateway.Name]; retention > 0 {
				gateways[index].KeyRetention = min(gateway.KeyRetention, retention)
			}
		}
	})
}
