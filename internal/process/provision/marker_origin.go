package provision

// A restored bootstrap marker has the bytes of one that was never used, and new machines may have nothing else that shows an
// earlier start. But a restored file is a copy. So a marker names the file that it was created as, and the boot of that machine.

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/nivara-health/quorate/internal/library/config"
)

// describeOrigin returns a line that no copy of the file at path has, and that a rename keeps.
func describeOrigin(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("inode %d %s", info.Sys().(*syscall.Stat_t).Ino, describeCreation(path)), nil
}

func writeBootstrapMarker(configPath, clusterID string) error {
	path := GetBootstrapMarkerPath(configPath)
	if err := config.WriteFileAtomically(path, []byte(clusterID+"\n")); err != nil {
		return err
	}
	origin, err := describeOrigin(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, origin)
	return errors.Join(err, file.Sync(), file.Close())
}

// parseMarker returns the two lines of a marker. That of an earlier release has no origin.
func parseMarker(content []byte) (clusterID, origin string) {
	clusterID, origin, _ = strings.Cut(strings.TrimSpace(string(content)), "\n")
	return strings.TrimSpace(clusterID), origin
}

// IsOriginalMarker reports whether the node's bootstrap marker is the file that CreateCluster has written, since this machine's last boot.
func IsOriginalMarker(configPath string) (bool, error) {
	path := GetBootstrapMarkerPath(configPath)
	content, readErr := os.ReadFile(path)
	expected, statErr := describeOrigin(path)
	_, origin := parseMarker(content)
	return origin == expected, errors.Join(readErr, statErr)
}
