package daemon

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestPreviousSigningKeysAreKeptEncrypted(t *testing.T) {
	var stored []byte
	countKeys := func(privateKey, clusterSecret string) int {
		signer, updated, err := addSigningKey(stored, privateKey, []byte(clusterSecret))
		require.NoError(t, err)
		require.NotContains(t, string(updated), privateKey)
		stored = updated
		return len(signer.ListKeys())
	}
	for index := range maxSigningKeyCount + 1 {
		privateKey := audit.GenerateNodeKey(1)
		for range 2 {
			require.Equal(t, min(index+1, maxSigningKeyCount), countKeys(privateKey, "secret"))
		}
	}
	require.Equal(t, 1, countKeys(audit.GenerateNodeKey(1), "another secret"))
}

func TestNodeRefusesANewKeyTogetherWithANewSecret(t *testing.T) {
	node := createNodes(t, 1, nil)[0]
	startNodes(node)
	node.stop()
	changed, err := config.LoadNode(node.ConfigPath)
	require.NoError(t, err)
	previousKey := changed.SigningKey
	changed.SigningKey, changed.ClusterSecret = audit.GenerateNodeKey(1), bytes.Repeat([]byte{1}, len(changed.ClusterSecret))
	require.NoError(t, changed.Save(node.ConfigPath))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorIs(t, node.run(ctx), errSecretAndKeyChanged)

	for _, changed.SigningKey = range []string{previousKey, changed.SigningKey} {
		require.NoError(t, changed.Save(node.ConfigPath))
		startNodes(node)
		node.stop()
	}
}

func TestNodeCatchesUpOnADiskFromBeforeBothRotations(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	restartNodes := func(editConfig func(*config.Node), restarted ...*testNode) (last *config.Node) {
		for _, node := range restarted {
			node.stop()
			loaded, err := config.LoadNode(node.ConfigPath)
			require.NoError(t, err)
			editConfig(loaded)
			require.NoError(t, loaded.Save(node.ConfigPath))
			last = loaded
		}
		startNodes(restarted...)
		return last
	}
	startNodes(nodes...)
	copyPath := t.TempDir()
	restartNodes(func(node *config.Node) {
		if node.ClusterSecret = bytes.Repeat([]byte{1}, len(node.ClusterSecret)); node.ID == 3 {
			require.NoError(t, os.CopyFS(copyPath, os.DirFS(node.DataDirectory)))
		}
	}, nodes...)
	dataDirectory := restartNodes(func(node *config.Node) { node.SigningKey = audit.GenerateNodeKey(node.ID) }, nodes[2]).DataDirectory
	nodes[2].stop()
	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(copyPath))))

	knownbug.ExpectFailure(t, "old_disk_exits_after_secret_rotation", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		err := nodes[2].run(ctx)
		if err != nil {
			require.ErrorIs(t, err, errSecretAndKeyChanged)
		}
		return err
	})
	require.NoError(t, os.RemoveAll(dataDirectory))
	startNodes(nodes[2])
}

func TestFirstStartAfterAnUpgradeRefusesANewSecret(t *testing.T) {
	_, stored, err := addSigningKey(nil, audit.GenerateNodeKey(1), []byte("previous"))
	require.NoError(t, err)
	require.ErrorIs(t, checkUpgradedKeys(stored, nil, []byte("changed")), errSecretChangedInUpgrade)
	require.NoError(t, checkUpgradedKeys(stored, nil, []byte("previous")))
	require.NoError(t, checkUpgradedKeys(stored, []byte("verifier key"), []byte("changed")))
	require.NoError(t, checkUpgradedKeys(nil, nil, []byte("changed")))
}

func TestNodeStartsAfterAnEarlierReleaseHasRotatedKeyAndSecret(t *testing.T) {
	scheduler := simloop.NewScheduler(0)
	store, err := storage.Open(storage.Options{Disk: simdisk.New(scheduler), Runtime: scheduler.NewProcess(), Limits: storage.GetSmallLimits()})
	require.NoError(t, err)
	i := &instance{store: store, config: &config.Node{SigningKey: audit.GenerateNodeKey(1), ClusterSecret: []byte("previous")}}
	_, err = i.loadSigner()
	require.NoError(t, err)
	scheduler.RunFor(time.Second)

	// The fourth release stores only the list.
	i.config.SigningKey, i.config.ClusterSecret = audit.GenerateNodeKey(1), []byte("changed")
	_, stored, err := addSigningKey(nil, i.config.SigningKey, i.config.ClusterSecret)
	require.NoError(t, err)
	store.SetNodeValue(signingKeysValueName, stored, nil)
	scheduler.RunFor(time.Second)
	_, err = i.loadSigner()
	require.NoError(t, err)
}
