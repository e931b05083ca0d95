package partition

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
)

// gatewayConfigRecord makes the leader propose the node's gateways if the log has others. A config changes only
// with a restart, and even an idle leader begins its term with an entry, for a scrub step.
type gatewayConfigRecord struct {
	gateways []config.Gateway
	logged   []byte
	// comparedVersion is the protocol version under which gateways are encoded as logged, or 0.
	comparedVersion uint32
}

func newGatewayConfigRecord(machine *core.Machine, gateways []config.Gateway) gatewayConfigRecord {
	logged, _ := machine.GetGatewayConfigs()
	return gatewayConfigRecord{gateways: gateways, logged: bytes.Clone(logged)}
}

// takeUnlogged returns Entry.GatewayConfigs for the next entry, which has protocolVersion.
func (r *gatewayConfigRecord) takeUnlogged(protocolVersion uint32) (configs []byte) {
	if !core.LogsGatewaySettings(protocolVersion) || r.comparedVersion == protocolVersion {
		return nil
	}
	previous := r.logged
	if r.logged, r.comparedVersion = config.EncodeGateways(r.gateways, protocolVersion), protocolVersion; bytes.Equal(r.logged, previous) {
		return nil
	}
	return r.logged
}
