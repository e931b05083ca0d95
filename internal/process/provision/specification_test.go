package provision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/certificate"
)

const exampleSpecification = `{"partitions": 4, "replicas": 3, "dedup_retention": "1h", "replace_after": "90s", "data_directory": "/var/lib/quorate",
 "nodes": [{"url": "https://a.example:7100", "zone": "a"}, {"url": "https://b.example:7100", "zone": "b"}, {"url": "https://c.example:7100", "zone": "c"}]}`

func TestSpecificationCreatesAClusterThatANodeCanJoin(t *testing.T) {
	options, err := parseSpecification([]byte("\uFEFF" + exampleSpecification + "\r\n"))
	require.NoError(t, err)
	options.Directory = t.TempDir()
	created, err := CreateCluster(options)
	require.NoError(t, err)
	founder, err := config.LoadNode(created.Nodes[1].ConfigPath)
	require.NoError(t, err)
	require.Equal(t, config.Peer{ID: 2, URL: "https://b.example:7100", Zone: "b"}, founder.Cluster.Nodes[1])
	require.Equal(t, config.Duration(90*time.Second), founder.Cluster.ReplaceAfter)

	_, err = BuildJoiningNode(options.Directory, config.Peer{ID: 4, URL: "https://d.example:7100"}, founder.Cluster.Nodes[:1])
	require.ErrorContains(t, err, "expected a zone for all nodes or for none")
	built, err := BuildJoiningNode(options.Directory, config.Peer{ID: 4, URL: "https://d.example:7100", Zone: "a"}, founder.Cluster.Nodes[:1])
	require.NoError(t, err)
	saved, err := SaveJoiningNode(options.Directory, built)
	require.NoError(t, err)
	joining, err := config.LoadNode(saved.ConfigPath)
	require.NoError(t, err)
	require.Equal(t, "/var/lib/quorate", joining.DataDirectory)
	require.NotEqual(t, founder.SigningKey, joining.SigningKey)
	require.NoFileExists(t, GetBootstrapMarkerPath(saved.ConfigPath))
	_, err = certificate.Load(joining.TLS, joining.Cluster.ID, certificate.Node{ID: 4, Host: "d.example"})
	require.NoError(t, err)

	_, err = parseSpecification([]byte(`{"replica": 3}`))
	require.ErrorContains(t, err, `unknown field "replica"`)
}

func TestSpecificationOfALaterVersionIsRefused(t *testing.T) {
	_, err := parseSpecification([]byte(`{"format_version": 2}`))
	require.ErrorContains(t, err, "format_version is 2, expected 1")
}

func FuzzParseSpecification(f *testing.F) {
	f.Add([]byte(exampleSpecification))
	f.Fuzz(func(t *testing.T, content []byte) {
		options, err := parseSpecification(content)
		if err != nil {
			return
		}
		if cluster, err := buildCluster(&options); err == nil {
			require.Len(t, cluster.PartitionReplicas[0], options.ReplicaCount)
		}
	})
}
