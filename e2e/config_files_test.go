package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestAmbiguousSettingsCreateNoCluster(t *testing.T) {
	t.Parallel()
	directory, specificationPath := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "specification.json")
	nodeURL := "http://" + reserveAddress(t)
	for fields, expected := range map[string]string{
		`"partitions": 4, "Partitions": 2`: `the key "Partitions" repeats`,
		`"partitions": 4, "partitions": 2`: `the key "partitions" repeats`,
		`"partitions": 0`:                  "partitions is 0, expected 1 to 1024",
		`"partitions": null`:               "partitions is null",
		`"replicas": 0`:                    "replicas is 0, expected 1 to 1",
		`"dedup_retention": "0s"`:          "dedup_retention is zero or empty",
		`"dedup_retention": "7d"`:          "dedup_retention is invalid, expected a duration",
		`"replace_after": "0s"`:            "replace_after is zero or empty",
		`"archive": {"url": ""}`:           "archive.url is zero or empty",
		`"gateways": [{"name": "bank"}]`:   "gateways[0]",
	} {
		content := "\uFEFF{\"nodes\": [{\"url\": \"" + nodeURL + "\"}],\r\n" + fields + "}\r\n"
		require.NoError(t, os.WriteFile(specificationPath, []byte(content), 0o600))
		require.Contains(t, runCommand(t, 1, "cluster", "create", directory, "--config", specificationPath).stderr, "line 2: "+expected)
	}
	create := []string{"cluster", "create", directory, "--node-url", nodeURL}
	for flags, expected := range map[string]string{
		"--partitions=4 --partitions=2": "--partitions is repeated",
		"--partitions=0":                "--partitions is 0",
		"--partitions=0x10":             "expected a decimal integer",
		"--archive=":                    "--archive is empty",
		"--archive=a --archive=":        "--archive is empty",
		"--archive=a --archive=b":       "the archive has 2 locations, expected 1 or 3",
	} {
		require.Contains(t, runCommand(t, 2, append(create, strings.Fields(flags)...)...).stderr, expected)
	}
	require.NoDirExists(t, directory)

	runCommand(t, 0, append(create, "--partitions=010")...)
	node, err := config.LoadNode(filepath.Join(directory, "n1.json"))
	require.NoError(t, err)
	require.Equal(t, 10, node.Cluster.Placement.GetPartitionCount())
}

func TestEditedFilesAreRefusedWithTheLine(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, 0, "cluster", "create", directory, "--node-url", "http://"+reserveAddress(t))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "dev.json"), []byte("{\n\"format_version\": 1, \"token\": \"t\",\n\"base_port\": 2}"), 0o600))
	commands := map[string][]string{
		"n1.json":      {"audit", "replay", "--config", filepath.Join(directory, "n1.json")},
		"cluster.json": {"status", "--timeout=1s", "--cluster", filepath.Join(directory, "cluster.json")},
		"dev.json":     {"dev", "--data-dir", directory, "--nodes=2"},
	}
	for _, test := range []struct{ name, original, edited, expected string }{
		{"n1.json", `"partition_count": 8`, `"partition_count": 8, "Partition_Count": 8`, `the key "Partition_Count" repeats`},
		{"n1.json", `"partition_count": 8`, `"partition_count": 0`, "cluster: placement.partition_count is 0"},
		{"n1.json", `"use_huge_pages": true`, `"use_huge_pages": null`, "use_huge_pages is null"},
		{"n1.json", `"use_huge_pages": true`, `"cache_scale": 257`, "cache_scale is 257, expected 1 to 256"},
		{"cluster.json", `"trust_root"`, `"trust_roots"`, `unknown field "trust_roots"`},
		{"cluster.json", `"trust_root"`, `"token": "other", "trust_root"`, `the key "token" repeats`},
		{"dev.json", `"base_port": 2`, `"base_port": 0`, "base_port is 0"},
		{"dev.json", `"base_port": 2`, `"base_port": 2, "base_port": 3`, `the key "base_port" repeats`},
	} {
		path := filepath.Join(directory, test.name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		before, after, found := strings.Cut(string(content), test.original)
		require.True(t, found, test.original)
		require.NoError(t, os.WriteFile(path, []byte(before+test.edited+after), 0o600))
		line := strconv.Itoa(1 + strings.Count(before, "\n"))
		require.Contains(t, runCommand(t, 1, commands[test.name]...).stderr, test.name+": line "+line+": "+test.expected)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}
