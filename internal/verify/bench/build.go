package bench

import (
	"context"
	"debug/buildinfo"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
)

// describeBuild names the build of the node at nodeURL. Only the executable shows
// whether it uses cgo, which gives Pebble the C allocator.
func (h *Harness) describeBuild(ctx context.Context, nodeURL string) (string, error) {
	process, err := h.Client.GetProcess(ctx, nodeURL)
	if err != nil {
		return "", fmt.Errorf("get the build of %s: %w", nodeURL, err)
	}
	path := fmt.Sprintf("/proc/%d/exe", h.ClusterFile.Nodes[0].PID)
	if h.LocalCluster != nil {
		if path = h.options.LocalCluster.Executable; path == "" {
			path, _ = os.Executable() // The cluster has started from it.
		}
	}
	info, _ := buildinfo.ReadFile(path) // It is nil for a node on another machine.
	switch {
	case info == nil || info.Main.Version != process.Build:
		return process.Build + ", cgo unknown", nil
	case slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}):
		return process.Build + ", with cgo", nil
	}
	return process.Build + ", without cgo", nil
}
