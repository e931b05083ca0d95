package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	gatewayName = "bank"
	// deposedLeaderDuration covers a trial of the circuit breaker, and the send after its look-up.
	deposedLeaderDuration = 3 * time.Second
)

// operateOutboxes commits action on every partition.
func operateOutboxes(ctx context.Context, clusterClient *client.Client, partitionCount int, action client.EffectAction) error {
	return runIndexed(ctx, partitionCount, func(ctx context.Context, partition int) error {
		return retryUntilRecovered(ctx, func() error {
			return clusterClient.OperateEffects(ctx, client.EffectOperation{Partition: partition, Gateway: gatewayName, Action: action})
		})
	})
}

// pauseEffectsDuringLeaderPause pauses effects while a node with a backlog of intents is paused.
// That node then runs without hearing of its successors, and must pay nothing.
func (i *injection) pauseEffectsDuringLeaderPause(ctx context.Context) error {
	paused, others := i.drawNodes(1)
	operator := i.backend.nodeClients[slices.Index(i.cluster.Nodes, others[0])]
	if err := i.cluster.UpdateGatewaySettings(ctx, map[string]any{"down": true}); err != nil {
		return err
	}
	i.holdFault(ctx)
	if err := paused[0].Pause(); err != nil {
		return err
	}
	defer i.cutLinks(others, paused, "inbound")()
	err := errors.Join(i.waitForTakeover(ctx, others, true), operateOutboxes(ctx, operator, i.cluster.PartitionCount, client.EffectPause))
	delay.SleepFor(ctx, executor.SendLeaseDuration+gatewayTimeout)
	pauseTime := time.Now()
	err = errors.Join(err, i.cluster.UpdateGatewaySettings(ctx, map[string]any{"down": false}), paused[0].Resume())
	delay.SleepFor(ctx, deposedLeaderDuration)
	if err != nil {
		return err
	}
	return errors.Join(i.verifyNoPaymentAfter(pauseTime), operateOutboxes(ctx, operator, i.cluster.PartitionCount, client.EffectResume))
}

func (r *runner) verifyNoPaymentAfter(pauseTime time.Time) error {
	return gatewaystub.ReadCallLog(r.ClusterFile.Gateway.CallLog, func(call *gatewaystub.Call) error {
		if call.Outcome == gatewaystub.OutcomeApplied && call.Time.After(pauseTime) {
			r.addFinding(CheckPayouts, fmt.Sprintf("the payout with key %s was applied while effects were paused", call.Key))
		}
		return nil
	})
}
