//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

const expiringPurchaseCount = 64

// expiryLoad keeps the rows of the module purchases expiring. Most have their dependents on another partition, and some of those are kept.
type expiryLoad struct {
	connection *client.Client
	lastSerial int
}

// startExpiryLoad deploys the module of the release whose binary is at releasedPath.
func startExpiryLoad(t *testing.T, cluster *devCluster, connection *client.Client, releasedPath string) *expiryLoad {
	cluster.runClientCommand(t, 0, "module", "deploy", filepath.Join(filepath.Dir(releasedPath), "internal/testmodules/purchases"))
	cluster.runClientCommand(t, 0, "expiry", "set", "purchases", "2s", "--yes")
	return &expiryLoad{connection: connection}
}

func formatPurchase(serial int) string {
	index := serial % expiringPurchaseCount
	return fmt.Sprintf(`{"buyer_id": "r%02d/U", "seller_id": "r%02d/S", "purchase_id": "%d", "serial": %d, "issued_unix_seconds": %d, "has_appeal": %t}`,
		index%4, index/4%4, index, serial, time.Now().Unix(), index%3 == 0)
}

func (l *expiryLoad) submitPurchase(t *testing.T) {
	l.lastSerial++
	submitAccepted(t, l.connection, "purchases", "buy", formatPurchase(l.lastSerial))
}

func (l *expiryLoad) countExpiredRows(t *testing.T) (rowCount uint64) {
	status, err := l.connection.GetStatus(t.Context())
	require.NoError(t, err)
	for _, partition := range status.Partitions {
		for _, expiry := range partition.Expiries {
			rowCount += expiry.ExpiredRowCount
		}
	}
	return rowCount
}

// requireAllRowsExpire includes the dependents that the earlier protocol has left waiting.
func (l *expiryLoad) requireAllRowsExpire(t *testing.T) {
	for index := range expiringPurchaseCount {
		submitAccepted(t, l.connection, "purchases", "close_appeal", formatPurchase(index))
	}
	for index := range expiringPurchaseCount {
		waitUntil(t, func() error {
			result, err := l.connection.Query(t.Context(), client.Query{Module: "purchases", Name: "inspect_purchase", Request: json.RawMessage(formatPurchase(index))})
			if err != nil {
				return err
			}
			encoded, err := result.GetJSON()
			require.NoError(t, err)
			var inspection struct {
				Violation   string `json:"violation"`
				HasPurchase bool   `json:"has_purchase"`
				HasShipment bool   `json:"has_shipment"`
			}
			require.NoError(t, json.Unmarshal(encoded, &inspection))
			require.Empty(t, inspection.Violation)
			if inspection.HasPurchase || inspection.HasShipment {
				return fmt.Errorf("purchase %d has not expired: %s", index, encoded)
			}
			return nil
		})
	}
}
