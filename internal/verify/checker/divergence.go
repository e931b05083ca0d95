package checker

import (
	"context"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const divergencePollInterval = 200 * time.Millisecond

// watchDivergences polls the nodes in turn, because a restart resets their counts.
func (r *runner) watchDivergences(ctx context.Context) {
	for index := 0; delay.SleepFor(ctx, divergencePollInterval); index++ {
		requestContext, cancel := context.WithTimeout(ctx, time.Second)
		_ = r.recordDivergences(requestContext, r.cluster.Nodes[index%len(r.cluster.Nodes)]) // A fault may fail it.
		cancel()
	}
}

// verifyNoDivergence finds what no client sees: the majority outvotes a diverged replica, which is then rebuilt.
func (r *runner) verifyNoDivergence(ctx context.Context) error {
	for _, node := range r.cluster.Nodes {
		if err := retryUntilRecovered(ctx, func() error { return r.recordDivergences(ctx, node) }); err != nil {
			return fmt.Errorf("read the metrics of %s: %w", node.Name, err)
		}
	}
	return nil
}

func (r *runner) recordDivergences(ctx context.Context, node *localcluster.Node) error {
	counts, err := r.cluster.ReadDivergenceCounts(ctx, node)
	for groupName, count := range counts {
		if replica := [2]string{node.Name, groupName}; count > 0 && !r.divergedReplicas[replica] {
			r.divergedReplicas[replica] = true
			r.addFinding(CheckRoots, fmt.Sprintf("the replica of group %s on %s diverged from the majority and was rebuilt", groupName, node.Name))
		}
	}
	return err
}
