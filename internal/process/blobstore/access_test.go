package blobstore_test

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

func TestWritesOfRootKeepTheOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write another user's archive")
	}
	const ownerID = 4242
	location := blobtest.NewDirectory(t)
	store := blobtest.Open(t, location)
	require.NoError(t, errors.Join(store.Create(t.Context()), os.Chown(location.URL, ownerID, ownerID),
		os.Chown(location.KeyFile, ownerID, ownerID), os.Chmod(location.KeyFile, 0o640)))
	require.NoError(t, store.Write(t.Context(), "a/b/object", nil))
	_, err := blobstore.AddKey(location.KeyFile)
	require.NoError(t, err)
	_, err = store.Rekey(t.Context(), "a/b/object")
	require.NoError(t, err)
	for path, expectedMode := range map[string]fs.FileMode{
		location.KeyFile: 0o640, location.URL + "/a": 0o700, location.URL + "/a/b": 0o700, location.URL + "/a/b/object": 0o600,
	} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		owner := info.Sys().(*syscall.Stat_t)
		require.Equal(t, [2]uint32{ownerID, ownerID}, [2]uint32{owner.Uid, owner.Gid}, path)
		require.Equal(t, expectedMode, info.Mode().Perm(), path)
	}
}

func TestRotatedKeyInTheCredentialsFileIsUsed(t *testing.T) {
	var authorization atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		authorization.Store(r.Header.Get("Authorization"))
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "credentials")
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", path+".absent")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	writeKey := func(keyID string) {
		require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id="+keyID+"\naws_secret_access_key=s\n"), 0o600))
	}
	writeKey("OLD")
	store := blobtest.Open(t, blobstore.Config{URL: "s3://bucket?endpoint=" + server.URL, KeyFile: blobtest.NewDirectory(t).KeyFile})
	isKeyUsed := func(keyID string) bool {
		return store.Delete(t.Context(), "object") == nil && strings.Contains(authorization.Load().(string), "="+keyID+"/")
	}
	require.NoError(t, os.Truncate(path, 0))
	require.True(t, isKeyUsed("OLD"), "an empty file must keep the last key")
	writeKey("NEW")
	require.Eventually(t, func() bool { return isKeyUsed("NEW") }, time.Minute, 50*time.Millisecond)
}
