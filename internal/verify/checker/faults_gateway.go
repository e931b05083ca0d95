package checker

import (
	"context"
	"errors"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// shortKeyRetention is the gateway's, in the stub and in the nodes' configs, if gateway-forget is selected.
const shortKeyRetention = 10 * time.Second

func (i *injection) limitGatewayRate(ctx context.Context) error {
	return i.holdGatewaySettings(ctx, map[string]any{"requests_per_second": max(i.Rate/10, 1)}, map[string]any{"requests_per_second": 0})
}

// pauseUntilKeysExpire pauses a node with calls in flight, and resumes it once the
// gateway has forgotten the keys that its successors paid. The latency makes their first calls meet a 409.
func (i *injection) pauseUntilKeysExpire(ctx context.Context) error {
	paused, others := i.drawNodes(1)
	if err := i.cluster.UpdateGatewaySettings(ctx, map[string]any{"latency_ms": gatewayTimeout.Milliseconds() * 3 / 4}); err != nil {
		return err
	}
	delay.SleepFor(ctx, gatewayTimeout)
	if err := applyToNodes(paused, (*localcluster.Node).Pause); err != nil {
		return err
	}
	err := errors.Join(i.waitForTakeover(ctx, others, true), i.cluster.UpdateGatewaySettings(ctx, map[string]any{"latency_ms": 0}))
	delay.SleepFor(ctx, shortKeyRetention+2*gatewayTimeout)
	return errors.Join(err, applyToNodes(paused, (*localcluster.Node).Resume))
}
