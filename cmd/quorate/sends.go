package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/client"
)

type sendsCommand struct {
	Discard sendsDiscardCommand `cmd:"" help:"Drop the blocked sends to one handler. They will never run."`
}

type sendsDiscardCommand struct {
	Module  string `arg:"" help:"Receiving module, as 'status' shows it."`
	Handler string `arg:"" help:"Receiving command."`
	clientFlags
}

func (c *sendsDiscardCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		var failures []error
		partitionCount := 0
		for _, partition := range status.Partitions {
			if err := clusterClient.DiscardBlockedSends(ctx, partition.ID, c.Module, c.Handler); err == nil {
				partitionCount++
			} else if client.GetCode(err) != client.CodeNotFound {
				failures = append(failures, fmt.Errorf("partition %d: %w", partition.ID, err))
			}
		}
		if partitionCount > 0 {
			fmt.Printf("%d partitions will discard their blocked sends to %s/%s within a minute.\n", partitionCount, c.Module, c.Handler)
		} else if len(failures) == 0 {
			return errors.New("no partition has a blocked send")
		}
		return errors.Join(failures...)
	})
}
