package blobstore

import (
	"context"
	"crypto/rand"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestStore(t *testing.T, configuration Config) *Store {
	configuration.KeyFile = filepath.Join(t.TempDir(), "keys")
	_, err := AddKey(configuration.KeyFile)
	require.NoError(t, err)
	store, err := Open(t.Context(), configuration)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func listCalls(ctx context.Context, store *Store) []func() error {
	return []func() error{
		func() error { return store.Write(ctx, "a/b", nil) },
		func() error { return store.Delete(ctx, "a/b") },
		func() error { _, err := store.Read(ctx, "a/b"); return err },
		func() error { _, err := store.List(ctx, "a/"); return err },
	}
}

func TestMissingDirectoryIsNotEmpty(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	for _, call := range listCalls(t.Context(), openTestStore(t, Config{URL: directory})) {
		require.ErrorIs(t, call(), fs.ErrNotExist)
	}
	require.NoDirExists(t, directory)
}

func TestUnreadableDirectoryFailsTheListing(t *testing.T) {
	directory := t.TempDir()
	store, path := openTestStore(t, Config{URL: directory}), filepath.Join(directory, "a", "b")
	require.NoError(t, store.Write(t.Context(), "a/b/c", nil))
	if os.Geteuid() == 0 {
		// Permissions do not bind the superuser, but a cycle of links does.
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Symlink("b", path))
	} else {
		require.NoError(t, os.Chmod(path, 0))
		defer func() { require.NoError(t, os.Chmod(path, 0o700)) }()
	}
	for _, prefix := range []string{"", "a/", "a/b/"} {
		_, err := store.List(t.Context(), prefix)
		require.Error(t, err, prefix)
	}
	_, _, err := store.RekeyAll(t.Context(), func(string) bool { return true }, nil)
	require.Error(t, err)
}

func TestPinnedStoreStaysWithItsDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "mount")
	store := openTestStore(t, Config{URL: directory})
	require.NoError(t, store.Create(t.Context()))
	require.NoError(t, store.UsePinned(t.Context(), func(pinned *Store) error {
		require.NoError(t, os.Rename(directory, directory+".away"))
		require.NoError(t, os.Mkdir(directory, 0o700))
		return pinned.Write(t.Context(), "a/b", nil)
	}))
	require.FileExists(t, filepath.Join(directory+".away", "a", "b"))
	require.NoDirExists(t, filepath.Join(directory, "a"))
}

func TestRekeyRefusesATruncatedObject(t *testing.T) {
	directory, content := t.TempDir(), make([]byte, 4*initialReadBytes)
	store := openTestStore(t, Config{URL: directory})
	_, _ = rand.Read(content)
	require.NoError(t, store.Write(t.Context(), "object", content))
	require.NoError(t, os.Truncate(filepath.Join(directory, "object"), 2*initialReadBytes))
	_, err := store.Rekey(t.Context(), "object")
	require.ErrorIs(t, err, ErrDamaged)
}

func TestEveryCallToASilentEndpointTimesOut(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(server.Close)
	url := "s3://bucket?endpoint=" + server.URL
	store := openTestStore(t, Config{URL: url, AccessKeyID: "id", SecretAccessKey: "key"})
	store.limits.timeout = 50 * time.Millisecond
	for _, call := range listCalls(t.Context(), store) {
		require.ErrorIs(t, call(), ErrTimeout)
	}
}

func TestCallThatIgnoresItsContextTimesOut(t *testing.T) {
	limits := &callLimits{timeout: time.Millisecond, semaphore: make(chan struct{}, 1)}
	for range 2 {
		require.ErrorIs(t, runAction(t.Context(), limits, func(context.Context) error {
			<-t.Context().Done()
			return nil
		}), ErrTimeout)
	}
}
