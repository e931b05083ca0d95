package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
)

const (
	// Each resolution waits for the archive, so many run at once.
	maxResolutionConcurrency = 256
	maxPrintedFailureCount   = 20
)

var actionByResolution = map[string]client.EffectAction{
	"applied": client.EffectResolveApplied, "declined": client.EffectResolveDeclined, "accepted": client.EffectResolveAccepted,
	"resend": client.EffectResend, "retry-callback": client.EffectRetryCallback,
}

// effectsResolveListCommand takes a file, not a filter, so that each resolution names a revision that the operator has read.
type effectsResolveListCommand struct {
	File       string `arg:"" help:"Lines of 'effects list --json'."`
	Resolution string `arg:"" enum:"applied,declined,accepted,resend,retry-callback" help:"As for 'effects resolve'."`
	Note       string `placeholder:"TEXT" help:"Reason, which the audit log records."`
	clientFlags
}

func parseIntentList(content []byte) (intents []client.Intent, _ error) {
	for index, line := range bytes.Split(bytes.TrimPrefix(content, []byte("\uFEFF")), []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var intent client.Intent
		if json.Unmarshal(line, &intent) != nil || intent.Key == "" || intent.Revision == "" {
			return nil, fmt.Errorf("line %d is not a line of 'quorate effects list --json' with a key and a revision", index+1)
		}
		intents = append(intents, intent)
	}
	return intents, nil
}

func (c *effectsResolveListCommand) Run(ctx context.Context) error {
	content, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	intents, err := parseIntentList(content)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.useClient(func(clusterClient *client.Client) error {
		failures := make([]error, len(intents))
		var operations errgroup.Group
		operations.SetLimit(maxResolutionConcurrency)
		for index, intent := range intents {
			operations.Go(func() error {
				if err := clusterClient.OperateEffects(ctx, client.EffectOperation{
					Partition: intent.Partition, Gateway: intent.Gateway, Action: actionByResolution[c.Resolution],
					Sequence: intent.Sequence, Key: intent.Key, Revision: intent.Revision, Note: c.Note,
				}); err != nil {
					failures[index] = fmt.Errorf("effect %.64q: %w", intent.Key, err)
				}
				return nil
			})
		}
		_ = operations.Wait() // failures has the errors.
		failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
		fmt.Printf("Recorded %s for %d of %d effects.\n", c.Resolution, len(intents)-len(failures), len(intents))
		return errors.Join(failures[:min(len(failures), maxPrintedFailureCount)]...)
	})
}
