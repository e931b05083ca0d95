package control

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
)

// RestoredPartition is a partition's state after a restore.
type RestoredPartition interface {
	ListStagedVersions() []*wire.ModuleVersion
	GetActivation(module string) *wire.ActivateModule
	ReadCompressedArtifact(codeHash []byte) []byte
}

// RestoreOptions is the argument of RestoreState.
type RestoreOptions struct {
	// Store and the Entries after it give a state of the control group that is older than that of every partition.
	Store      kv.Store
	Entries    []group.Entry
	Partitions []RestoredPartition
	// UnixNanos dates the versions that only the partitions know, unless they do.
	UnixNanos int64
	// Until, if it is set, is the time at which the Partitions end.
	Until time.Time
	// KeepTokens keeps the credentials. RestrictCredential, if it is set, applies what has been withdrawn of each since.
	KeepTokens         bool
	RestrictCredential func(*wire.Credential)
}

// RestoreState prepares a backed-up state for a new cluster, offline. The
// control group's log is not archived, so the partitions may know later
// deployments: their versions enter the catalog, and the newest activation of
// each module becomes a pending deployment, which the first leader completes.
func RestoreState(options RestoreOptions) error {
	m := &machine{store: options.Store}
	if err := m.load(); err != nil {
		return err
	}
	for _, entry := range options.Entries {
		if entry.Epoch == nil && entry.Data == nil {
			continue
		}
		if err := m.apply(entry); err != nil {
			return err
		}
	}
	stagedCounts := map[string]int{}
	for _, partition := range options.Partitions {
		for _, version := range partition.ListStagedVersions() {
			stagedCounts[string(version.CodeHash)]++
			version.DeployedUnixNanos = cmp.Or(version.DeployedUnixNanos, options.UnixNanos)
			if m.addVersion(version); m.store.Get(getArtifactKey(version.CodeHash)) == nil {
				m.storeArtifact(version.CodeHash, partition.ReadCompressedArtifact(version.CodeHash))
			}
		}
	}
	if err := m.checkDeployedBefore(options.Until, stagedCounts); err != nil {
		return err
	}
	for _, module := range m.catalog.Modules {
		m.resumeNewestActivation(module, options.Partitions)
	}
	// A send may fall back on any version that was active on its sender.
	for _, pending := range m.state.Pending {
		for _, version := range m.findModule(pending.Module).Versions {
			count := stagedCounts[string(version.CodeHash)]
			if count > 0 && count < len(options.Partitions) && !bytes.Equal(version.CodeHash, pending.CodeHash) {
				pending.MissingCodeHashes = append(pending.MissingCodeHashes, version.CodeHash)
			}
		}
	}
	m.sortCalleesFirst()
	// The first leader records the new nodes, whose configs have every partition.
	if m.catalog.Topology, m.catalog.AddedMemberships = nil, nil; !options.KeepTokens {
		m.catalog.Credentials = nil
	}
	// The token in the old nodes' configs ends with those configs.
	m.catalog.Credentials = slices.DeleteFunc(m.catalog.Credentials, func(credential *wire.Credential) bool {
		return credential.CreatedUnixNanos == 0 && credential.ExpiresUnixNanos == 0 && !credential.Revoked
	})
	for _, credential := range m.catalog.Credentials {
		// A rotated one stays listed, so that an old config's token_hash cannot revive it.
		credential.Revoked = credential.Revoked || credential.CreatedUnixNanos == 0
		if options.RestrictCredential != nil {
			options.RestrictCredential(credential)
		}
	}
	m.state.Catalog = wire.Marshal(m.catalog)
	m.store.Set(stateKey, wire.Marshal(m.state))
	return m.store.Err()
}

// checkDeployedBefore refuses a deployment that began after until. One that has finished, or that a partition has staged,
// precedes until by the order of the backup. Only the others are judged by their stamps, which a fast clock may have given.
func (m *machine) checkDeployedBefore(until time.Time, stagedCounts map[string]int) error {
	for _, pending := range m.state.Pending {
		for _, version := range m.findModule(pending.Module).Versions {
			isUnstaged := bytes.Equal(version.CodeHash, pending.CodeHash) && stagedCounts[string(version.CodeHash)] == 0
			if deployed := time.Unix(0, version.DeployedUnixNanos).UTC(); isUnstaged && !until.IsZero() && until.Before(deployed) {
				return fmt.Errorf("until is %s, expected a time after the deployment of %s at %s, or an earlier backup",
					until.Format(time.RFC3339Nano), pending.Module, deployed.Format(time.RFC3339Nano))
			}
		}
	}
	return nil
}

// addVersion adds version to the catalog unless it is there.
func (m *machine) addVersion(version *wire.ModuleVersion) {
	module := m.findModule(version.Manifest.Module)
	if module == nil {
		module = &wire.CatalogModule{Name: version.Manifest.Module}
		m.catalog.Modules = append(m.catalog.Modules, module)
	}
	if !hasVersion(module, version.CodeHash) {
		module.Versions = append(module.Versions, version)
	}
}

func (m *machine) resumeNewestActivation(module *wire.CatalogModule, partitions []RestoredPartition) {
	isBefore := func(epoch, index uint64, activation *wire.ActivateModule) bool {
		return cmp.Or(cmp.Compare(epoch, activation.GetControlEpoch()), cmp.Compare(index, activation.GetControlIndex())) < 0
	}
	var newest *wire.ActivateModule
	for _, partition := range partitions {
		if activation := partition.GetActivation(module.Name); isBefore(newest.GetControlEpoch(), newest.GetControlIndex(), activation) {
			newest = activation
		}
	}
	// The control group already knows every deployment up to its own position.
	if !isBefore(m.catalog.Epoch, m.catalog.LogIndex, newest) {
		return
	}
	m.state.Pending = slices.DeleteFunc(m.state.Pending, func(pending *controlpb.PendingDeployment) bool {
		return pending.Module == module.Name
	})
	operationID := sha256.Sum256(fmt.Appendf(nil, "restore %s %d %d", module.Name, newest.ControlEpoch, newest.ControlIndex))
	pending := &controlpb.PendingDeployment{OperationId: operationID[:operationIDBytes], Module: module.Name, CodeHash: bytes.Clone(newest.CodeHash)}
	m.state.Pending = append(m.state.Pending, pending)
}
