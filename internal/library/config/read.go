package config

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/library/jsonfile"
)

// ReadNode reads and validates the config file at path, and leaves its paths as they are written.
// The line of a validation error is found from the field's path, with which its message begins.
func ReadNode(path string) (*Node, error) {
	node := &Node{}
	// The config of a cluster without a gateway is written with null for that list.
	if err := jsonfile.Load(path, node, node.Validate, "cluster.gateways"); err != nil {
		return nil, fmt.Errorf("read node config: %w", err)
	}
	return node, nil
}
