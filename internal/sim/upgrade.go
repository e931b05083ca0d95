package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

// upgradeSeedInterval selects the seeds whose cluster is created at the oldest protocol version.
const upgradeSeedInterval = 7

func getInitialProtocolVersion(seed uint64) uint32 {
	if seed%upgradeSeedInterval == upgradeSeedInterval-1 {
		return version.Supported.Oldest
	}
	return version.Supported.Newest
}

// isSeedWithoutUpgrade selects half of the seeds that begin at the oldest
// version. They are odd, so none has ModeRestore, which upgrades the cluster.
func isSeedWithoutUpgrade(seed uint64) bool {
	return seed%(2*upgradeSeedInterval) == 2*upgradeSeedInterval-1
}

// finalizeUpgrade raises the protocol version under load, so that the faults meet state and history of both versions.
func (o *operator) finalizeUpgrade() {
	newest := version.Supported.Newest
	if o.cluster.ProtocolVersion == newest || o.keepsOldestProtocol {
		return
	}
	o.runFor(o.drawDuration(2 * time.Second))
	raise := &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_RaiseProtocolVersion{RaiseProtocolVersion: newest}}
	o.waitForSuccess(&wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_Administration{Administration: raise}})
	o.waitUntil("the upgrade of every node", func() bool {
		return !slices.ContainsFunc(o.machines, func(m *machine) bool { return m.node.GetProtocolVersion() != newest })
	})
}
