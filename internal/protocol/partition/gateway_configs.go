package partition

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
)

// gatewayConfigRecord has the node's gateways until the leader has proposed them. A config changes only
// with a restart, and even an idle leader begins its term with an entry, for a scrub step.
type gatewayConfigRecord struct {
	// unlogged is nil if the log has them.
	unlogged []byte
}

func newGatewayConfigRecord(machine *core.Machine, gateways []config.Gateway) gatewayConfigRecord {
	current := config.EncodeGateways(gateways)
	logged, _ := machine.GetGatewayConfigs()
	if bytes.Equal(current, logged) {
		return gatewayConfigRecord{}
	}
	return gatewayConfigRecord{unlogged: current}
}

// takeUnlogged returns Entry.GatewayConfigs for the next entry, which has protocolVersion.
func (r *gatewayConfigRecord) takeUnlogged(protocolVersion uint32) (configs []byte) {
	if core.LogsGatewaySettings(protocolVersion) {
		configs, *r = r.unlogged, gatewayConfigRecord{}
	}
	return configs
}
