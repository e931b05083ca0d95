package daemon

// A node writes what must outlive its data directory to state_directory, or else beside its config: revocations, unrecorded operator
// actions, the use of its bootstrap marker, and the verdict that its cluster is superseded. A start must not overlook them.

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/library/config"
)

// getStatePath takes the place of the config's path wherever that is extended by a suffix.
func (i *instance) getStatePath() string { return i.config.GetStatePath(i.configPath) }

// checkStateDirectory never creates state_directory, since a missing one is a missing mount.
func checkStateDirectory(node *config.Node, configPath string, logger *slog.Logger) error {
	configDirectory := filepath.Dir(configPath)
	if node.StateDirectory == "" {
		if err := unix.Access(configDirectory, unix.W_OK); err != nil {
			logger.Error("cannot write beside the config, so operator actions fail and revocations are not stored; set state_directory", "error", err)
		}
		return nil
	}
	stateInfo, err := os.Stat(node.StateDirectory)
	if err == nil && !stateInfo.IsDir() {
		err = unix.ENOTDIR
	} else if err == nil {
		err = unix.Access(node.StateDirectory, unix.W_OK)
	}
	if err != nil {
		return fmt.Errorf("state_directory is %s, expected a writable directory: %w", node.StateDirectory, err)
	}
	configInfo, statErr := os.Stat(configDirectory)
	entries, readErr := os.ReadDir(configDirectory)
	if err := errors.Join(statErr, readErr); err != nil || os.SameFile(stateInfo, configInfo) {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(configPath)+".") {
			return fmt.Errorf("%s is beside the config, where the node would overlook it; move %s.* to state_directory %s",
				entry.Name(), configPath, node.StateDirectory)
		}
	}
	return nil
}
