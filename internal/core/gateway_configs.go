package core

// A backup has the gateways of its time. The log carries their later changes to a restore, so that the restored
// cluster calls the URL, and assumes the key retention, that were in force at the cut. The machine only stores them.

import (
	"bytes"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// LogsGatewaySettings reports whether entries of protocolVersion record the settings and the configs of gateways.
func LogsGatewaySettings(protocolVersion uint32) bool {
	return version.LoggedGatewaySettings.AppliesAt(protocolVersion)
}

func (m *Machine) storeGatewayConfigs(configs []byte) {
	if len(configs) > 0 && m.outboxes.HasLoggedSettings() {
		m.store.Set([]byte{state.GatewayConfigsKey}, append(binary.BigEndian.AppendUint64(nil, uint64(m.metadata.LogUnixNanos)), configs...))
		m.ledger.RequireArchiving()
	}
}

// GetGatewayConfigs returns the last Entry.GatewayConfigs and its log time, or nil and 0. Check Err afterwards.
func (m *Machine) GetGatewayConfigs() (configs []byte, unixNanos int64) {
	stored := m.store.Get([]byte{state.GatewayConfigsKey})
	if len(stored) < 8 {
		return nil, 0
	}
	return bytes.Clone(stored[8:]), int64(binary.BigEndian.Uint64(stored))
}
