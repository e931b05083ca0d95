package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// upgradeSeedInterval selects the seeds whose cluster is created at an older protocol version.
	upgradeSeedInterval = 7

	counterUpgradeDuringFault = "outcome.upgrade_during_fault"
	counterUpgradeOmitted     = "outcome.upgrade_omitted"
	counterStoppedUpgrade     = "outcome.upgrade_of_stopped_cluster"
)

// upgradeTiming says when the operator finalizes the upgrade. A restore also upgrades the cluster.
type upgradeTiming int

const (
	upgradeNever upgradeTiming = iota
	// upgradeBeforeFaults is the only timing for a version below version.OldestServed.
	upgradeBeforeFaults
	upgradeDuringFault
)

type upgradePlan struct {
	initialVersion uint32
	timing         upgradeTiming
}

func getUpgradePlan(seed uint64) upgradePlan {
	switch remainder := seed % upgradeSeedInterval; {
	case getCombination(seed).hasUpgrade:
		return upgradePlan{version.OldestServed, upgradeDuringFault}
	case isCombinedSeed(seed):
		return upgradePlan{version.Supported.Newest, upgradeNever}
	case remainder == 6 && seed%2 == 1:
		return upgradePlan{[...]uint32{version.Second, version.Third, version.Fourth}[seed%3], upgradeBeforeFaults}
	case remainder == 6:
		return upgradePlan{version.First, upgradeBeforeFaults}
	case remainder == 5 && isProcedureSeed(seed):
		return upgradePlan{version.OldestServed, upgradeNever}
	case remainder == 4 && isProcedureSeed(seed):
		return upgradePlan{version.OldestServed, upgradeDuringFault}
	default:
		return upgradePlan{version.Supported.Newest, upgradeNever}
	}
}

func createUpgradeRequest() *wire.Request {
	raise := &wire.AdministrationRequest_RaiseProtocolVersion{RaiseProtocolVersion: version.Supported.Newest}
	return &wire.Request{
		Group: uint32(group.ControlID), Operation: &wire.Request_Administration{Administration: &wire.AdministrationRequest{Operation: raise}},
	}
}

// startUpgrade raises the protocol version under load, so that the faults meet state and history of both versions.
func (o *operator) startUpgrade() {
	switch o.upgradePlan.timing {
	case upgradeBeforeFaults:
		o.runFor(o.drawDuration(2 * time.Second))
		o.upgradeStoppedCluster()
		o.finalizeUpgrade()
	case upgradeDuringFault:
		o.Schedule(o.drawDuration(faultPeriod/2), o.finalizeDuringFault)
	case upgradeNever:
		if o.upgradePlan.initialVersion < version.Supported.Newest && o.mode != ModeRestore {
			o.counts[counterUpgradeOmitted]++
		}
	}
}

// upgradeStoppedCluster replaces the nodes that write an earlier protocol by ordinary ones, which must raise it unaided.
// The first release has no restart markers, so its upgrade is a cold start. That of the second follows a reboot, and is one too.
func (o *operator) upgradeStoppedCluster() {
	for _, m := range o.machines {
		if m.killProcess(); o.upgradePlan.initialVersion < version.Third {
			m.dropRestartMarker()
		}
	}
	o.minProtocolVersion = version.OldestServed
	for _, m := range o.machines {
		m.startProcess()
	}
	o.waitForProtocolVersion(version.OldestServed)
	o.counts[counterStoppedUpgrade]++
}

func (o *operator) finalizeUpgrade() {
	o.waitForSuccess(createUpgradeRequest())
	o.waitForProtocolVersion(version.Supported.Newest)
}

func (o *operator) waitForProtocolVersion(expected uint32) {
	o.waitUntil("the upgrade of every node", func() bool {
		return !slices.ContainsFunc(o.machines, func(m *machine) bool { return m.node == nil || m.node.GetRecordedProtocolVersion() != expected })
	})
}

// finalizeDuringFault sends the request only while a fault is in effect, and repeats it until it succeeds.
func (o *operator) finalizeDuringFault() {
	if o.workload.isStopped {
		return
	}
	if o.nemesis.activeCount == 0 {
		o.Schedule(10*time.Millisecond, o.finalizeDuringFault)
		return
	}
	o.sendRequest(drawElement(o.random, o.machines...), createUpgradeRequest(), func(response *wire.Response) {
		if o.logger.Info("finalize the upgrade", "code", response.Code); response.Code == wire.Code_CODE_OK {
			o.counts[counterUpgradeDuringFault]++
		} else {
			o.Schedule(maxThinkTime, o.finalizeDuringFault)
		}
	})
}
