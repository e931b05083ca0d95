package provision

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

func TestFirstScopeIsKnownOnlyFromAConfigOlderThanTheLastStart(t *testing.T) {
	// writeFile returns once the file system's clock has passed the file's times.
	writeFile := func(path string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		time.Sleep(30 * time.Millisecond)
	}
	setAge := func(path string, age time.Duration) {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
	for name, test := range map[string]struct {
		change  func(configPath, openingPath string) error
		isKnown bool
	}{
		"unchanged":  {func(string, string) error { return nil }, true},
		"edited":     {func(path, _ string) error { writeFile(path); return nil }, false},
		"empty disk": {func(_, openingPath string) error { return os.Remove(openingPath) }, false},
		"older file": {func(path, _ string) error { setAge(path+".new", time.Hour); return os.Rename(path+".new", path) }, false},
		"new link":   {func(path, _ string) error { _ = os.Remove(path); return os.Symlink(path+".new", path) }, false},
		"copied":     {func(path, opening string) error { setAge(opening, time.Hour); setAge(path, 2*time.Hour); return nil }, true},
		"copy, edit": {func(path, opening string) error { setAge(opening, time.Hour); writeFile(path); return nil }, false},
	} {
		t.Run(name, func(t *testing.T) {
			node := &config.Node{DataDirectory: t.TempDir()}
			node.Cluster.Gateways = []config.Gateway{{Name: "bank", URL: "http://127.0.0.1/payouts"}}
			configPath := filepath.Join(t.TempDir(), "n1.json")
			openingPath := filepath.Join(node.DataDirectory, "store", "state", "OPTIONS-000003")
			writeFile(configPath + ".new")
			writeFile(configPath)
			writeFile(openingPath)
			require.NoError(t, test.change(configPath, openingPath))
			require.NoError(t, LoadFirstScopes(configPath, node))
			scope := node.Cluster.Gateways[0].FirstProtocolScope
			require.Equal(t, test.isKnown, scope > wire.ScopeUnused)

			writeFile(openingPath)
			node.Cluster.Gateways[0].URL += "2"
			require.NoError(t, LoadFirstScopes(configPath, node))
			require.Equal(t, scope, node.Cluster.Gateways[0].FirstProtocolScope, "a later start keeps the first one's record")
		})
	}
}
