package partition

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
)

// gatewayConfigRecord makes the leader propose the node's gateways if the log has others. A config changes only
// with a restart, and even an idle leader begins its term with an entry, for a scrub step.
type gatewayConfigRecord struct {
	gateways   []config.Gateway
	logged     []byte
	isCompared bool
}

func newGatewayConfigRecord(machine *core.Machine, gateways []config.Gateway) gatewayConfigRecord {
	logged, _ := machine.GetGatewayConfigs()
	return gatewayConfigRecord{gateways: gateways, logged: bytes.Clone(logged)}
}

// takeUnlogged returns Entry.GatewayConfigs for the next entry.
func (r *gatewayConfigRecord) takeUnlogged() []byte {
	if r.isCompared {
		return nil
	}
	r.isCompared = true
	if encoded := config.EncodeGateways(r.gateways); !bytes.Equal(encoded, r.logged) {
		return encoded
	}
	return nil
}
