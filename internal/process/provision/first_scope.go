package provision

// Protocol 1 keeps no key scope in its log, so each node keeps the scopes of the first release in a file beside
// its config. The evidence is that the first release read the config only at its start: a config that has not
// changed since then is the one that it sent with. That evidence ends when this build opens the store.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

const (
	firstScopesSuffix = ".first-scopes"
	// maxWriteDuration bounds the time between the last write of a file and the last change of its inode.
	maxWriteDuration = time.Second
)

// firstScopes is the content of the file. It has no entry for a gateway whose scope is unknown.
type firstScopes struct {
	ClusterID string            `json:"cluster_id"`
	Scopes    map[string]uint64 `json:"scopes"`
}

// LoadFirstScopes sets FirstProtocolScope in each gateway of node. It must precede the opening of the store.
func LoadFirstScopes(configPath string, node *config.Node) error {
	saved, err := readFirstScopes(configPath, node)
	if saved == nil && err == nil {
		var gateways []config.Gateway
		if isFirstStart, _ := HasBootstrapMarker(configPath, node); isFirstStart || isConfigUnchanged(configPath, node) {
			gateways = node.Cluster.Gateways
		}
		saved, err = writeFirstScopes(configPath, node, gateways)
	}
	if err != nil {
		return err
	}
	for index := range node.Cluster.Gateways {
		gateway := &node.Cluster.Gateways[index]
		gateway.FirstProtocolScope = max(saved.Scopes[gateway.Name], wire.ScopeUnused)
	}
	return nil
}

// RecordFirstScopes does what the first start of this build does, for a caller that is about to edit the config.
// isKnown states that the first release used the gateways of node, whatever the age of the config.
func RecordFirstScopes(configPath string, node *config.Node, isKnown bool) error {
	saved, err := readFirstScopes(configPath, node)
	if saved == nil && err == nil && (isKnown || isConfigUnchanged(configPath, node)) {
		_, err = writeFirstScopes(configPath, node, node.Cluster.Gateways)
	}
	return err
}

// readFirstScopes returns nil if there is no file of node's cluster.
func readFirstScopes(configPath string, node *config.Node) (*firstScopes, error) {
	content, err := os.ReadFile(configPath + firstScopesSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	saved := &firstScopes{}
	if err == nil {
		err = json.Unmarshal(content, saved)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, which another node's copy can replace: %w", configPath+firstScopesSuffix, err)
	}
	if saved.ClusterID != node.Cluster.ID {
		return nil, nil
	}
	return saved, nil
}

// WriteFirstScopes records gateways as a backup reports them.
func WriteFirstScopes(configPath string, node *config.Node, gateways []config.Gateway) error {
	_, err := writeFirstScopes(configPath, node, gateways)
	return err
}

func writeFirstScopes(configPath string, node *config.Node, gateways []config.Gateway) (_ *firstScopes, err error) {
	saved := &firstScopes{ClusterID: node.Cluster.ID, Scopes: map[string]uint64{}}
	for _, gateway := range gateways {
		if saved.Scopes[gateway.Name], err = getFirstScope(&gateway); err != nil {
			return nil, err
		}
	}
	return saved, config.WriteJSONFile(configPath+firstScopesSuffix, saved)
}

// getFirstScope returns the scope of gateway under protocol 1. The first release does not record it.
func getFirstScope(gateway *config.Gateway) (uint64, error) {
	if gateway.FirstProtocolScope == wire.ScopeUnrecorded {
		return httpgateway.ComputeFirstScope(gateway)
	}
	return gateway.FirstProtocolScope, nil
}

// isConfigUnchanged reports whether the config is provably older than the last opening of the store.
func isConfigUnchanged(configPath string, node *config.Node) bool {
	var opening, target, link unix.Stat_t
	openingPath := osdisk.FindOpeningFile(node.DataDirectory)
	if errors.Join(unix.Stat(openingPath, &opening), unix.Stat(configPath, &target), unix.Lstat(configPath, &link)) != nil {
		return false
	}
	openedAt := opening.Mtim.Nano()
	if time.Duration(opening.Ctim.Nano()-openedAt) > maxWriteDuration {
		// The files were copied or given another owner, which has reset every inode's change time.
		return max(target.Mtim.Nano(), link.Mtim.Nano()) <= openedAt
	}
	// Unlike the modification time, the change time shows that an older file was moved into place.
	return max(target.Ctim.Nano(), link.Ctim.Nano()) <= openedAt
}
