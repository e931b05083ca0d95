package simgateway

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// earlierOutbox reports as logged the parts of a scope change that its protocol version does not store.
type earlierOutbox struct {
	executor.Outbox
	getProtocolVersion func() uint32
	changeByGateway    map[string]*wire.ScopeChange
}

// AllowEarlierProtocols lets an executor send below version.LoggedGatewaySettings, as the releases of those versions
// did. It would otherwise wait for settings that are never logged. Tests use it to produce the payments of such a history.
func AllowEarlierProtocols(outbox executor.Outbox, getProtocolVersion func() uint32) executor.Outbox {
	return &earlierOutbox{Outbox: outbox, getProtocolVersion: getProtocolVersion, changeByGateway: map[string]*wire.ScopeChange{}}
}

// ProposeScopeChange implements executor.Outbox.
func (o *earlierOutbox) ProposeScopeChange(change *wire.ScopeChange) {
	if o.changeByGateway[change.Gateway] = change; version.KeyScopes.AppliesAt(o.getProtocolVersion()) {
		o.Outbox.ProposeScopeChange(change)
	}
}

// ListOutboxes implements executor.Outbox.
func (o *earlierOutbox) ListOutboxes() (outboxes []*wire.OutboxState) {
	protocolVersion := o.getProtocolVersion()
	if version.LoggedGatewaySettings.AppliesAt(protocolVersion) {
		return o.Outbox.ListOutboxes()
	}
	for _, outbox := range o.Outbox.ListOutboxes() {
		if change := o.changeByGateway[outbox.Gateway]; change != nil {
			outbox = outbox.CloneVT()
			outbox.KeyRetentionNanos, outbox.RequestTimeoutNanos = change.KeyRetentionNanos, change.RequestTimeoutNanos
			if !version.KeyScopes.AppliesAt(protocolVersion) {
				outbox.KeyScope = change.KeyScope
			}
		}
		outboxes = append(outboxes, outbox)
	}
	return outboxes
}
