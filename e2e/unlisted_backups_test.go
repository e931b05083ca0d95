//go:build long

package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// startClusterWithoutListing returns a cluster that may not list its backups, and encrypts them with keyFile.
func startClusterWithoutListing(t *testing.T, backups config.BlobStore, keyFile string) *localcluster.Cluster {
	bucketURL, serverAddress, _ := strings.Cut(backups.URL, "?endpoint=http://")
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: serverAddress})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("list-type") {
			w.WriteHeader(http.StatusForbidden)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	backups.URL, backups.KeyFile = bucketURL+"?endpoint="+server.URL, keyFile
	return startLocalCluster(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: backups, Interval: config.Duration(2 * time.Hour)}
	}})
}

func TestNodeThatMayNotListWritesNoBackupUnderARetiredKey(t *testing.T) {
	t.Parallel()
	backups := blobtest.NewS3(t)
	nodeKeyFile, oldKeyFile := filepath.Join(t.TempDir(), "backup-keys"), filepath.Join(t.TempDir(), "backup-keys")
	copyKeyFile(t, backups.KeyFile, nodeKeyFile)
	copyKeyFile(t, backups.KeyFile, oldKeyFile)
	cluster := startClusterWithoutListing(t, backups, nodeKeyFile)
	runWithCredentials := func(arguments ...string) error {
		command := newCommand(t, arguments...)
		command.Env = append(command.Environ(), "AWS_ACCESS_KEY_ID="+backups.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+backups.SecretAccessKey)
		if output, err := command.CombinedOutput(); err != nil {
			return errors.Join(err, errors.New(string(output)))
		}
		return nil
	}
	create := []string{"backup", "create", "--on-nodes", "--cluster", cluster.GetClusterFilePath()}
	rekey := []string{"archive", "rekey", "--archive", backups.URL, "--archive-keys", backups.KeyFile}
	verify := []string{"backup", "verify", "--no-archive", "--url", backups.URL, "--key-file", backups.KeyFile, "--work-dir", t.TempDir()}
	runCommand(t, 0, create...)
	runCommand(t, 0, "archive", "add-key", backups.KeyFile)
	require.ErrorContains(t, runWithCredentials(rekey...), "copy the key file to every node")
	copyKeyFile(t, backups.KeyFile, nodeKeyFile)
	runCommand(t, 0, create...)
	require.NoError(t, runWithCredentials(rekey...))
	keepFirstKey(t, backups.KeyFile)

	copyKeyFile(t, oldKeyFile, nodeKeyFile)
	require.ErrorContains(t, runWithCredentials(create...), "expected the current key file")
	require.NoError(t, runWithCredentials(verify...))
	copyKeyFile(t, backups.KeyFile, nodeKeyFile)
	runCommand(t, 0, create...)
	require.NoError(t, runWithCredentials(verify...))

	// The flag overrides the check, and a backup under the retired key can still be recovered.
	runCommand(t, 0, "archive", "add-key", backups.KeyFile)
	require.NoError(t, runWithCredentials(append(rekey, "--cluster-is-gone")...))
	keepFirstKey(t, backups.KeyFile)
	runCommand(t, 0, create...)
	require.Error(t, runWithCredentials(verify...))
	require.NoError(t, runWithCredentials(append(rekey, "--use-retired-keys", "--cluster-is-gone")...))
	require.NoError(t, runWithCredentials(verify...))
}
