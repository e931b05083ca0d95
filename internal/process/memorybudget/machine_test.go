package memorybudget

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

// newNodeConfig returns that of the first of the nodes on hosts.
func newNodeConfig(hosts ...string) *config.Node {
	node := &config.Node{ID: 1}
	for index, host := range hosts {
		node.Cluster.Nodes = append(node.Cluster.Nodes, config.Peer{ID: group.NodeID(index + 1), URL: fmt.Sprintf("https://%s:%d", host, 7000+index)})
	}
	return node
}

func TestDefaultBudgetIsAShareOfTheMachine(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	for _, testCase := range []struct {
		hosts         []string
		memoryGiB     int64
		expectedScale int
	}{
		{[]string{"a.test", "b.test", "c.test"}, 32, 22},
		{[]string{"a.test", "a.test", "a.test", "b.test"}, 32, 6},
		{[]string{"a.test", "b.test", "b.test"}, 8, 4},
		{[]string{"a.test"}, 4, 1},
		{[]string{"a.test"}, 2, 1},
		{[]string{"a.test"}, 0, 1},
		{[]string{"a.test"}, 1024, config.MaxCacheScale},
		{[]string{"127.0.0.1"}, 32, 1},
		{[]string{"127.0.0.2", "127.0.0.3"}, 32, 1},
		{[]string{"[::1]"}, 32, 1},
		{[]string{"localhost"}, 32, 1},
	} {
		require.Equal(t, testCase.expectedScale, computeCacheScale(newNodeConfig(testCase.hosts...), testCase.memoryGiB<<30), "%+v", testCase)
	}
}

func TestConfiguredScaleOverridesTheMachine(t *testing.T) {
	for _, node := range []*config.Node{newNodeConfig("a.test"), newNodeConfig("127.0.0.1")} {
		for _, node.CacheScale = range []int{1, 5} {
			require.Equal(t, node.CacheScale, SelectCacheScale(node, slog.New(slog.DiscardHandler)))
		}
	}
}

func TestBudgetShrinksWhileTheMachineIsShort(t *testing.T) {
	const budgetBytes, residentBytes = 24 << 30, 10 << 30
	require.EqualValues(t, budgetBytes, machineMemory{32 << 30, 21 << 30}.limitBudget(budgetBytes, residentBytes))
	require.EqualValues(t, 9<<30, machineMemory{32 << 30, 1 << 30}.limitBudget(budgetBytes, residentBytes))
	require.EqualValues(t, baseBudgetBytes, machineMemory{32 << 30, 0}.limitBudget(budgetBytes, 1<<30))
	require.EqualValues(t, budgetBytes, machineMemory{}.limitBudget(budgetBytes, residentBytes))
}

func TestTunedCollectorKeepsTheSmallestDefault(t *testing.T) {
	for name, value := range map[string]string{"GOMEMLIMIT": "2GiB", "GOGC": "400"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, value)
			node := newNodeConfig("a.test")
			require.Equal(t, 1, computeCacheScale(node, 32<<30))
			node.CacheScale = 5
			require.Equal(t, 5, SelectCacheScale(node, slog.New(slog.DiscardHandler)))
		})
	}
}
