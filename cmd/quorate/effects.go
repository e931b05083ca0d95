package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const effectPageSize = 1000

type effectsCommand struct {
	List              effectsListCommand              `cmd:"" help:"List the effects that need an operator, or the pending ones."`
	Pause             effectsPauseCommand             `cmd:"" help:"Stop sending effects. Commands continue, and their effects queue."`
	Resume            effectsResumeCommand            `cmd:"" help:"Send effects again."`
	Resolve           effectsResolveCommand           `cmd:"" help:"Record the outcome of an effect that needs review, or run its failed callback again."`
	Lost              effectsLostCommand              `cmd:"" help:"List the gateway's payments that the history lacks, and say why payments are held."`
	Acknowledge       effectsAcknowledgeCommand       `cmd:"" help:"Record that lost payments have been dealt with."`
	Match             effectsMatchCommand             `cmd:"" help:"Match held payments against a statement file of the gateway."`
	EndReconciliation effectsEndReconciliationCommand `cmd:"" help:"Stop looking up every effect before it is sent, after a cold start."`
}

// outboxFlags select outboxes.
type outboxFlags struct {
	Gateway   string `default:"${gateway_name}" help:"Name of the gateway."`
	Partition *int   `placeholder:"N" help:"Only this partition."`
	clientFlags
}

// useOutboxes calls action with the selected partitions.
func (f *outboxFlags) useOutboxes(ctx context.Context, action func(*client.Client, []int) error) error {
	return f.useClient(func(clusterClient *client.Client) error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		var partitions []int
		for _, partition := range status.Partitions {
			if f.Partition == nil || *f.Partition == partition.ID {
				partitions = append(partitions, partition.ID)
			}
		}
		if len(partitions) == 0 {
			return newUsageError("--partition is %d, expected 0 to %d", *f.Partition, len(status.Partitions)-1)
		}
		return action(clusterClient, partitions)
	})
}

// iterateIntents yields an error for each partition that does not answer, and continues with the next.
func (f *outboxFlags) iterateIntents(ctx context.Context, clusterClient *client.Client, partitions []int, pending bool) iter.Seq2[client.Intent, error] {
	return func(yield func(client.Intent, error) bool) {
		// status is fetched after the first failure, so that one timeout covers all partitions that are down.
		var status *client.Status
		for _, partition := range partitions {
			var err error
			if status != nil && status.Partitions[partition].Error != "" {
				err = errors.New(status.Partitions[partition].Error)
			}
			filter := client.EffectFilter{Partition: partition, Gateway: f.Gateway, Pending: pending, Limit: effectPageSize}
			for err == nil {
				var intents []client.Intent
				if intents, err = clusterClient.ListEffects(ctx, filter); err != nil {
					status, _ = clusterClient.GetStatus(ctx)
				}
				if len(intents) == 0 {
					break
				}
				for _, intent := range intents {
					if !yield(intent, nil) {
						return
					}
					filter.FirstSequence = intent.Sequence + 1
				}
			}
			if err != nil && !yield(client.Intent{}, fmt.Errorf("the effects of partition %d are unknown: %w", partition, err)) {
				return
			}
		}
	}
}

type effectsListCommand struct {
	Pending bool `help:"List the effects that wait for delivery."`
	Limit   uint `default:"100" help:"Greatest number of effects; 0 lists all."`
	JSON    bool `help:"Print JSON Lines."`
	outboxFlags
}

func (c *effectsListCommand) Run(ctx context.Context) error {
	return c.useOutboxes(ctx, func(clusterClient *client.Client, partitions []int) (err error) {
		var intents table
		if !c.JSON {
			intents = newTable("PARTITION", "SEQUENCE", "KEY", "EFFECT", "CREATED", "STATE", "DETAIL")
			defer func() { err = errors.Join(err, intents.Flush()) }()
		}
		var count uint
		var failures []error
		defer func() { err = errors.Join(append(failures, err)...) }()
		for intent, err := range c.iterateIntents(ctx, clusterClient, partitions, c.Pending) {
			if err != nil {
				failures = append(failures, err)
				continue
			}
			switch count++; {
			case c.Limit > 0 && count > c.Limit:
				fmt.Fprintf(os.Stderr, "Showing the first %d effects; raise --limit for more.\n", c.Limit)
				return nil
			case c.JSON:
				err = printJSON(intent)
			default:
				intents.addRow(intent.Partition, intent.Sequence, intent.Key, intent.Effect,
					intent.CreatedAt.Format(time.RFC3339), intent.State, cmp.Or(intent.CallbackError, intent.Detail))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// operationFlags describe an operator's action.
type operationFlags struct {
	Note string `placeholder:"TEXT" help:"Reason, which the audit log records."`
	outboxFlags
}

// operateOutboxes applies action on all selected partitions at once, so that one's retries do not delay another's pause.
func (f *operationFlags) operateOutboxes(ctx context.Context, action client.EffectAction, description string) error {
	return f.useOutboxes(ctx, func(clusterClient *client.Client, partitions []int) error {
		failures := make([]error, len(partitions))
		var operations sync.WaitGroup
		for index, partition := range partitions {
			operations.Go(func() {
				operation := client.EffectOperation{Partition: partition, Gateway: f.Gateway, Action: action, Note: f.Note}
				if err := clusterClient.OperateEffects(ctx, operation); err != nil {
					failures[index] = fmt.Errorf("partition %d: %w", partition, err)
				}
			})
		}
		operations.Wait()
		failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
		fmt.Printf("%s gateway %s on %d of %d partitions.\n", description, f.Gateway, len(partitions)-len(failures), len(partitions))
		if slices.ContainsFunc(failures, func(err error) bool { return client.GetCode(err) == client.CodeOutcomeUnknown }) {
			fmt.Println("It may be in force on others, which have not confirmed it; see 'quorate status'.")
		}
		return errors.Join(failures...)
	})
}

type effectsPauseCommand struct{ operationFlags }

func (c *effectsPauseCommand) Run(ctx context.Context) error {
	if err := c.operateOutboxes(ctx, client.EffectPause, "Paused"); err != nil {
		return err
	}
	// A deposed leader that has not seen the pause can start sends until its lease expires.
	delay.SleepFor(ctx, executor.SendLeaseDuration)
	return ctx.Err()
}

type effectsResumeCommand struct{ operationFlags }

func (c *effectsResumeCommand) Run(ctx context.Context) error {
	return c.operateOutboxes(ctx, client.EffectResume, "Resumed")
}

type effectsEndReconciliationCommand struct{ operationFlags }

func (c *effectsEndReconciliationCommand) Run(ctx context.Context) error {
	err := c.useClient(func(clusterClient *client.Client) error {
		if err := waitForUnaidedRelease(ctx, clusterClient, c.Gateway); err != nil {
			return err
		}
		return waitForOverdueSends(ctx, clusterClient.GetStatus)
	})
	if err != nil && c.Partition == nil {
		return err
	}
	return c.operateOutboxes(ctx, client.EffectEndReconciliation, "Ended the reconciliation with")
}

type effectsResolveCommand struct {
	Key        string `arg:"" help:"Idempotency key, as 'effects list' shows it."`
	Resolution string `arg:"" enum:"applied,declined,resend,retry-callback" help:"applied or declined, as the gateway's records show; resend, if they lack the key; or retry-callback."`
	operationFlags
}

func (c *effectsResolveCommand) Run(ctx context.Context) error {
	action := map[string]client.EffectAction{
		"applied": client.EffectResolveApplied, "declined": client.EffectResolveDeclined, "retry-callback": client.EffectRetryCallback,
		"resend": client.EffectResend,
	}[c.Resolution]
	return c.useOutboxes(ctx, func(clusterClient *client.Client, partitions []int) error {
		var failures []error
		for intent, err := range c.iterateIntents(ctx, clusterClient, partitions, false) {
			if err != nil {
				failures = append(failures, err)
				continue
			}
			if intent.Key != c.Key {
				continue
			}
			if err := clusterClient.OperateEffects(ctx, client.EffectOperation{
				Partition: intent.Partition, Gateway: c.Gateway, Action: action, Sequence: intent.Sequence, Key: c.Key, Note: c.Note,
			}); err != nil {
				return err
			}
			fmt.Printf("Recorded %s for effect %s on partition %d.\n", c.Resolution, c.Key, intent.Partition)
			return nil
		}
		return cmp.Or(errors.Join(failures...), fmt.Errorf("no effect with key %q needs an operator; see 'quorate effects list'", c.Key))
	})
}
