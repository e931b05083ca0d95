package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// createLinkedDirectory returns a link in home to a directory in volume.
func createLinkedDirectory(t *testing.T) (linkPath, home, volume string) {
	home = t.TempDir()
	volume, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, errors.Join(err, os.Mkdir(volume+"/target", 0o700), os.Symlink(volume+"/target", home+"/link")))
	return home + "/link", home, volume
}

func TestCommandsResolveParentPathsAfterALink(t *testing.T) {
	t.Parallel()
	linkPath, home, volume := createLinkedDirectory(t)
	t.Run("cluster create", func(t *testing.T) {
		nodeURL := "http://" + reserveAddress(t)
		runCommand(t, 0, "cluster", "create", volume+"/existing", "--node-url", nodeURL)
		runCommand(t, 1, "cluster", "create", linkPath+"/../existing", "--node-url", nodeURL)
	})
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	t.Run("backup create", func(t *testing.T) {
		runCommand(t, 0, "backup", "create", "--cluster", cluster.GetClusterFilePath(),
			"--url", linkPath+"/../backups", "--key-file", linkPath+"/../keys", "--new-key")
		require.DirExists(t, volume+"/backups")
		runCommand(t, 0, "archive", "rekey", "--archive", linkPath+"/../backups", "--archive-keys", linkPath+"/../keys")
	})
	t.Run("location that was recorded through the link", func(t *testing.T) {
		require.NoError(t, os.WriteFile(volume+"/old-keys.locations", []byte(linkPath+"/mount/backups\n"), 0o600))
		require.Contains(t, runCommand(t, 1, "backup", "create", "--cluster", cluster.GetClusterFilePath(),
			"--url", linkPath+"/../target/mount/backups", "--key-file", volume+"/old-keys", "--new-key").stderr, "mount/backups")
		require.NoDirExists(t, linkPath+"/mount")
	})
	t.Run("existing file", func(t *testing.T) {
		require.NoError(t, os.WriteFile(volume+"/empty.json", nil, 0o600))
		require.Contains(t, runCommand(t, 1, "archive", "rekey", "--config", linkPath+"/../empty.json").stderr, volume)
	})
	t.Run("feed read", func(t *testing.T) {
		runCommand(t, 0, "feed", "enable", "--cluster", cluster.GetClusterFilePath())
		runCommand(t, 0, "feed", "read", "--cluster", cluster.GetClusterFilePath(),
			"--cursor-file", linkPath+"/../cursors", "--output", linkPath+"/../output")
		require.FileExists(t, volume+"/output")
	})
	entries, err := os.ReadDir(home)
	require.NoError(t, err)
	require.Len(t, entries, 1, "nothing may be written beside the link")
}

func TestNodeConfigResolvesParentPathsAfterALink(t *testing.T) {
	t.Parallel()
	linkPath, home, volume := createLinkedDirectory(t)
	runCommand(t, 0, "cluster", "create", linkPath, "--node-url", "http://"+reserveAddress(t))
	configPath := linkPath + "/n1.json"
	node, err := config.ReadNode(configPath)
	require.NoError(t, err)
	node.DataDirectory, node.Archive.URL = "../data", "../archive"
	require.NoError(t, errors.Join(node.Save(configPath), os.Mkdir(home+"/data", 0o700)))

	node, err = config.LoadNode(configPath)
	require.NoError(t, err)
	require.Equal(t, volume+"/archive", node.Archive.URL)
	require.Equal(t, home+"/data", node.DataDirectory, "the data of an older release must stay in use")
	require.NoError(t, os.Mkdir(volume+"/data", 0o700))
	_, err = config.LoadNode(configPath)
	require.ErrorContains(t, err, "can mean")
}
