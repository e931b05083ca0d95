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
	Payments          effectsPaymentsCommand          `cmd:"" help:"List the payments that finish later, with their status."`
	Pause             effectsPauseCommand             `cmd:"" help:"Stop sending effects. Commands continue, and their effects queue."`
	Resume            effectsResumeCommand            `cmd:"" help:"Send effects again."`
	Resolve           effectsResolveCommand           `cmd:"" help:"Record the outcome of an effect that needs review, or run its failed callback again."`
	ResolveList       effectsResolveListCommand       `cmd:"" help:"Resolve every effect in a file from 'effects list --json' in the same way."`
	Lost              effectsLostCommand              `cmd:"" help:"List the payments and operators' decisions that the history lacks, and say why payments are held."`
	Acknowledge       effectsAcknowledgeCommand       `cmd:"" help:"Record that lost payments have been dealt with."`
	Match             effectsMatchCommand             `cmd:"" help:"Match held payments against a statement file of the gateway."`
	Release           effectsReleaseCommand           `cmd:"" help:"End a manual hold: run the lost-payment handlers, and resume payments."`
	EndReconciliation effectsEndReconciliationCommand `cmd:"" help:"Stop looking up every effect before it is sent, after a manual hold."`
}

// outboxFlags select outboxes.
type outboxFlags struct {
	Partition *int `placeholder:"N" help:"Only this partition."`
	gatewayNameFlags
}

// outboxSelection is the result of outboxFlags.
type outboxSelection struct {
	client     *client.Client
	partitions []client.PartitionStatus
	gateways   []string
	// isGatewayNamed is false if the outboxes of gateways that were removed from the config are selected too.
	isGatewayNamed bool
	moduleGateways []string
}

func (f *outboxFlags) useOutboxes(ctx context.Context, action func(*outboxSelection) error) error {
	return f.useClient(func(clusterClient *client.Client) error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		selection := &outboxSelection{
			client: clusterClient, partitions: status.Partitions, isGatewayNamed: f.Gateway != "", moduleGateways: status.ModuleGateways,
		}
		if f.Partition != nil {
			if *f.Partition < 0 || *f.Partition >= len(status.Partitions) {
				return newUsageError("--partition is %d, expected 0 to %d", *f.Partition, len(status.Partitions)-1)
			}
			selection.partitions = status.Partitions[*f.Partition:][:1]
		}
		if selection.gateways, err = f.listGateways(ctx, clusterClient, status); err != nil {
			return err
		}
		return action(selection)
	})
}

// iterateIntents yields an error for each partition that does not answer or whose list may be incomplete, and continues with the next.
func (s *outboxSelection) iterateIntents(ctx context.Context, pending bool) iter.Seq2[client.Intent, error] {
	return func(yield func(client.Intent, error) bool) {
		// status is fetched after the first failure, so that one timeout covers all partitions that are down.
		var status *client.Status
		for _, partition := range s.partitions {
			var err error
			if status != nil && status.Partitions[partition.ID].Error != "" {
				err = errors.New(status.Partitions[partition.ID].Error)
			}
			filter, awaitsOutcome := client.EffectFilter{Partition: partition.ID, Pending: pending, Limit: effectPageSize}, false
			for gateways := s.listOutboxGateways(partition); len(gateways) > 0 && err == nil; {
				var intents []client.Intent
				filter.Gateway = gateways[0]
				if intents, err = s.client.ListEffects(ctx, filter); errors.Is(err, client.ErrOutcomeAwaited) {
					// An outcome that arrives before a gateway's last page has its intents in a later page.
					awaitsOutcome, err = awaitsOutcome || len(intents) == 0, nil
				} else if err != nil {
					status, _ = s.client.GetStatus(ctx)
				}
				if len(intents) == 0 {
					gateways, filter.FirstSequence = gateways[1:], 0
				}
				for _, intent := range intents {
					if !yield(intent, nil) {
						return
					}
					filter.FirstSequence = intent.Sequence + 1
				}
			}
			if err != nil {
				err = fmt.Errorf("the effects of partition %d are unknown: %w", partition.ID, err)
			} else if awaitsOutcome {
				err = fmt.Errorf("the list of partition %d may be incomplete: %w; 'quorate status' shows its locks", partition.ID, client.ErrOutcomeAwaited)
			}
			if err != nil && !yield(client.Intent{}, err) {
				return
			}
		}
	}
}

func (s *outboxSelection) listOutboxGateways(partition client.PartitionStatus) []string {
	gateways := slices.Clone(s.gateways)
	for _, outbox := range partition.Outboxes {
		if !s.isGatewayNamed && !slices.Contains(gateways, outbox.Gateway) {
			gateways = append(gateways, outbox.Gateway)
		}
	}
	return gateways
}

// operatePartitions calls operate for all partitions at once, so that one's retries delay no other. It returns the failures.
func operatePartitions(partitions []client.PartitionStatus, operate func(partition int) error) []error {
	failures := make([]error, len(partitions))
	var operations sync.WaitGroup
	for index, partition := range partitions {
		operations.Go(func() {
			if err := operate(partition.ID); err != nil {
				failures[index] = fmt.Errorf("partition %d: %w", partition.ID, err)
			}
		})
	}
	operations.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

func isNotFound(err error) bool { return client.GetCode(err) == client.CodeNotFound }

// confirmAbsence returns absence once no restore can bring back what a listing lacks, which an earlier decision with an
// unknown outcome may have removed. A partition answers decide, which addresses nothing, with not_found only then.
func confirmAbsence(partitions []client.PartitionStatus, absence error, decide func(partition int) error) error {
	if failures := slices.DeleteFunc(operatePartitions(partitions, decide), isNotFound); len(failures) > 0 {
		return fmt.Errorf("an earlier decision may have committed, but is not confirmed, so do not act on it yet: %w", failures[0])
	}
	return fmt.Errorf("%w; any earlier decision on it is final", absence)
}

type effectsListCommand struct {
	Pending bool `help:"List the effects that wait for delivery."`
	Limit   uint `default:"100" help:"Greatest number of effects; 0 lists all."`
	JSON    bool `help:"Print JSON Lines."`
	outboxFlags
}

func (c *effectsListCommand) Run(ctx context.Context) error {
	return c.useOutboxes(ctx, func(selection *outboxSelection) (err error) {
		var intents table
		if !c.JSON {
			intents = newTable("PARTITION", "SEQUENCE", "KEY", "EFFECT", "GATEWAY", "CREATED", "REVISION", "STATE", "DETAIL")
			defer func() { err = errors.Join(err, intents.Flush()) }()
		}
		var count uint
		var failures []error
		defer func() { err = errors.Join(append(failures, err)...) }()
		for intent, err := range selection.iterateIntents(ctx, c.Pending) {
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
				intents.addRow(intent.Partition, intent.Sequence, intent.Key, intent.Effect, intent.Gateway,
					intent.CreatedAt.Format(time.RFC3339), cmp.Or(intent.Revision, "-"), intent.State, cmp.Or(intent.CallbackError, intent.Detail))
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

// operateOutboxes applies action to all selected outboxes at once. Only a pause may cover several gateways.
func (f *operationFlags) operateOutboxes(ctx context.Context, action client.EffectAction, description string) error {
	return f.useOutboxes(ctx, func(selection *outboxSelection) error {
		if action == client.EffectPause {
			selection.addUnconfiguredGateways()
		} else if err := checkOneGateway(selection.gateways); err != nil {
			return err
		}
		var laterFailures []error
		failuresByIndex := make([][]error, len(selection.gateways))
		var operations sync.WaitGroup
		for index, gateway := range selection.gateways {
			operations.Go(func() {
				failuresByIndex[index] = operatePartitions(selection.partitions, func(partition int) error {
					return selection.client.OperateEffects(ctx, client.EffectOperation{Partition: partition, Gateway: gateway, Action: action, Note: f.Note})
				})
			})
		}
		if action == client.EffectPause && !selection.isGatewayNamed { // A pause that names no gateway covers later ones too.
			laterFailures = operatePartitions(selection.partitions, func(partition int) error {
				return selection.client.OperateEffects(ctx, client.EffectOperation{Partition: partition, Action: action, Note: f.Note})
			})
		}
		operations.Wait()
		partitionCount, failures := len(selection.partitions), slices.Concat(failuresByIndex...)
		if len(failures) == 0 { // An earlier build requires the name, and could not cover later gateways anyway.
			failures = slices.DeleteFunc(laterFailures, func(err error) bool { return client.GetCode(err) == client.CodeInvalidRequest })
		}
		for index, gateway := range selection.gateways {
			fmt.Printf("%s gateway %s on %d of %d partitions.\n", description, gateway, partitionCount-len(failuresByIndex[index]), partitionCount)
		}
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
	err := c.useOneGateway(ctx, func(clusterClient *client.Client) error {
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
	Resolution string `arg:"" enum:"applied,declined,accepted,resend,retry-callback" help:"applied or declined, as the gateway's records show; accepted, to leave a payment that finishes later to the gateway; resend, if they lack the key; or retry-callback."`
	Revision   string `placeholder:"REVISION" help:"The revision that 'effects list' showed. Required for an unmatched event, and if the effect has had an earlier review, has gained a reason, or has an event that states another status."`
	operationFlags
}

func (c *effectsResolveCommand) Run(ctx context.Context) error {
	action := actionByResolution[c.Resolution]
	return c.useOutboxes(ctx, func(selection *outboxSelection) error {
		intent, err := selection.findIntent(ctx, c.Key, c.Revision)
		switch {
		case err != nil:
			return err
		case intent == nil:
			absence := fmt.Errorf("no effect with key %q needs an operator; see 'quorate effects list'", c.Key)
			return confirmAbsence(selection.partitions, absence, func(partition int) error {
				// No intent has sequence 0.
				return selection.client.OperateEffects(ctx, client.EffectOperation{
					Partition: partition, Gateway: selection.gateways[0], Action: action, Key: c.Key,
				})
			})
		case intent.Resent && c.Revision == "" && action != client.EffectRetryCallback:
			// The key alone does not say which of its reviews the operator has read.
			return newUsageError("--revision is missing, and the effect was resent, so it may have been paid since you checked the " +
				"gateway's records; read 'quorate effects list' and those records again")
		}
		if err := selection.client.OperateEffects(ctx, client.EffectOperation{
			Partition: intent.Partition, Gateway: intent.Gateway, Action: action,
			Sequence: intent.Sequence, Key: c.Key, Revision: c.Revision, Note: c.Note,
		}); err != nil {
			return err
		}
		fmt.Printf("Recorded %s for effect %s on partition %d.\n", c.Resolution, c.Key, intent.Partition)
		return nil
	})
}

// findIntent returns the intent with key that is not pending, or nil if every partition has answered without one.
// The review of an unmatched event can have the key of an intent, which precedes it unless revision says otherwise.
func (s *outboxSelection) findIntent(ctx context.Context, key, revision string) (found *client.Intent, failures error) {
	var event *client.Intent
	for intent, err := range s.iterateIntents(ctx, false) {
		switch {
		case found != nil && (err != nil || intent.Partition != found.Partition):
			return found, nil // A key belongs to one entity, and so to one partition.
		case err != nil:
			failures = errors.Join(failures, err)
		case intent.Key != key:
		case slices.Contains(intent.Reasons, "unmatched_event") && intent.Revision == revision:
			return &intent, nil
		case slices.Contains(intent.Reasons, "unmatched_event"):
			event = &intent
		case found != nil && found.Gateway != intent.Gateway:
			return nil, checkOneGateway([]string{found.Gateway, intent.Gateway})
		default:
			found = &intent
		}
	}
	if found != nil || failures == nil {
		return cmp.Or(found, event), nil
	}
	return nil, failures
}
