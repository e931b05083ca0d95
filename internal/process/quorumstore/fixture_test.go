package quorumstore_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	clusterID    = "cluster"
	objectPrefix = "objects/"
)

var (
	voters = quorumstore.Voters{All: []string{"n1", "n2", "n3"}, Live: []string{"n1", "n2", "n3"}, MayGrow: true}
	down   = faultstore.Faults{IsDown: true}
	silent = faultstore.Faults{Latency: time.Hour}
)

// flatContent compares the objects under objectPrefix. It calls beforeCopy first, if that is set.
type flatContent struct{ beforeCopy func() }

func (c *flatContent) CopyMissing(ctx context.Context, mirror *quorumstore.Mirror, _ []byte) ([]byte, error) {
	if c.beforeCopy != nil {
		c.beforeCopy()
	}
	_, err := mirror.CopyDirectory(ctx, quorumstore.Directory{Prefix: objectPrefix, IsOwned: func(string) bool { return true }})
	return []byte("progress"), err
}

func (*flatContent) CheckCurrent(context.Context) error                    { return nil }
func (*flatContent) RefuseForeign(context.Context, *blobstore.Store) error { return nil }

// testNode is one process with its own config.
type testNode struct {
	*quorumstore.Store
	*quorumstore.Maintainer
	t       *testing.T
	content *flatContent
}

func openNode(t *testing.T, name string, backends ...*faultstore.Backend) *testNode {
	return openNodeOf(t, clusterID, name, backends...)
}

func openNodeOf(t *testing.T, clusterID, name string, backends ...*faultstore.Backend) *testNode {
	var locations []quorumstore.Location
	for index, backend := range backends {
		locations = append(locations, quorumstore.Location{URL: fmt.Sprint("url", index), Store: blobstore.NewWithTimeouts(backend, faultstore.GetKeys)})
	}
	node := &testNode{Store: quorumstore.New(locations, quorumstore.Options{ClusterID: clusterID}), t: t, content: &flatContent{}}
	node.Maintainer = quorumstore.NewMaintainer(node.Store, node.content, name)
	return node
}

func (n *testNode) writeObject(name string) error {
	return n.Write(n.t.Context(), objectPrefix+name, []byte(name))
}

func (n *testNode) listObjects() ([]string, error) {
	names, err := n.List(n.t.Context(), objectPrefix)
	for index := range names {
		names[index] = strings.TrimPrefix(names[index], objectPrefix)
	}
	return names, err
}

func (n *testNode) requireObjects(expected ...string) {
	n.t.Helper()
	names, err := n.listObjects()
	require.NoError(n.t, err)
	require.Equal(n.t, expected, names)
	for _, name := range expected {
		content, err := n.Read(n.t.Context(), objectPrefix+name)
		require.NoError(n.t, err)
		require.Equal(n.t, name, string(content))
	}
}

func (n *testNode) requireStates(expected ...quorumstore.State) {
	n.t.Helper()
	_ = n.Probe(n.t.Context()) // The states have the reasons.
	var states []quorumstore.State
	for _, status := range n.ListStatuses() {
		states = append(states, status.State)
	}
	require.Equal(n.t, expected, states, "%v", n.ListStatuses())
}

func (n *testNode) requireAllCurrent() {
	n.t.Helper()
	n.requireStates(quorumstore.StateCurrent, quorumstore.StateCurrent, quorumstore.StateCurrent)
}

func createBackends() []*faultstore.Backend {
	return []*faultstore.Backend{faultstore.New(), faultstore.New(), faultstore.New()}
}

// voteAndRepair lets every voter probe backends, and the first repair them.
func voteAndRepair(t *testing.T, clusterID string, backends ...*faultstore.Backend) *testNode {
	time.Sleep(time.Second)
	node := castVotes(t, clusterID, backends...)
	require.NoError(t, node.Repair(t.Context(), voters))
	return node
}

func castVotes(t *testing.T, clusterID string, backends ...*faultstore.Backend) (first *testNode) {
	for _, name := range slices.Backward(voters.All) {
		first = openNodeOf(t, clusterID, name, backends...)
		require.NoError(t, first.Probe(t.Context()))
	}
	return first
}

// createArchive returns three members with the object "old".
func createArchive(t *testing.T) ([]*faultstore.Backend, *testNode) {
	backends := createBackends()
	require.NoError(t, openNode(t, "", backends[0]).writeObject("old"))
	node := voteAndRepair(t, clusterID, backends...)
	node.requireAllCurrent()
	return backends, node
}

func listStoredObjects(backend *faultstore.Backend) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(backend.CopyObjects())) {
		if name, isObject := strings.CutPrefix(name, objectPrefix); isObject {
			names = append(names, name)
		}
	}
	return names
}

// forEachPair runs test, in simulated time, with the indexes of two different locations.
func forEachPair(t *testing.T, test func(t *testing.T, first, second int)) {
	for index := range 6 {
		first, second := index/2, (index/2+1+index%2)%3
		t.Run(fmt.Sprint(first, second), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, first, second) }) })
	}
}
