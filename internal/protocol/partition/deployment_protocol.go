package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// adoptDeploymentProtocol lets the next entries have the protocol version against which the control group has checked a module.
// This node's catalog may lag. Every partition stages a version before any runs it, so none runs it under an earlier protocol.
// It returns false if it has refused r.
func (l *leader) adoptDeploymentProtocol(r *request.Request) bool {
	required := max(r.GetStageModule().GetProtocolVersion(), r.GetActivateModule().GetProtocolVersion())
	if required == 0 {
		return true
	}
	if err := version.CheckSupported(required); err != nil {
		l.requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "%v", err)
		return false
	}
	l.deploymentProtocolVersion = max(l.deploymentProtocolVersion, required)
	return true
}
