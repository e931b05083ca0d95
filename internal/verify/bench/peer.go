package bench

import (
	"context"
	"runtime"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// Peer is another system that runs the workload, for comparison. Its receipts order the commands of each member.
type Peer interface {
	workload.Backend
	// ReadCPUTime returns the CPU time of all server processes together.
	ReadCPUTime() time.Duration
	CountPendingPayouts(ctx context.Context) (uint64, error)
	GetCallLogPath() string
}

// RunPeer measures peer as Run measures a cluster. The Scenario may use only Harness.RunTrial.
func RunPeer(ctx context.Context, options Options, peer Peer) (result *Result, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	h := &Harness{options: options, peer: peer, failedAttemptCounts: map[client.Code]int{}}
	if err := h.setUpEntities(ctx, peer); err != nil {
		return nil, err
	}
	environment := Environment{CPUModel: readCPUModel(), GeneratorCPUCount: runtime.NumCPU()}
	return h.measureAndVerify(ctx, &Result{Environment: environment, Workload: options.Workload, PayoutsPaused: options.PayoutsPaused})
}
