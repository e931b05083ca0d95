package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/client"
)

type sendsCommand struct {
	List    sendsListCommand    `cmd:"" help:"List the sends that have failed or are blocked, and wait for a retry or its outcome."`
	Discard sendsDiscardCommand `cmd:"" help:"Drop the failed and blocked sends to one handler. The dropped sends never run. It waits for the retries that are in flight, which may commit."`
}

// iterateFailedSends covers every partition, yields each send once, and ends after the first error.
func iterateFailedSends(ctx context.Context, clusterClient *client.Client) iter.Seq2[client.FailedSend, error] {
	return func(yield func(client.FailedSend, error) bool) {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			yield(client.FailedSend{}, err)
			return
		}
		isYielded := map[client.CommandID]bool{}
		for partition, cursor := 0, ""; partition < len(status.Partitions); {
			page, err := clusterClient.ListFailedSends(ctx, partition, cursor)
			if err != nil {
				yield(client.FailedSend{}, fmt.Errorf("partition %d: %w", partition, err))
				return
			}
			for _, send := range page.Sends {
				if !isYielded[send.CommandID] && !yield(send, nil) {
					return
				}
				isYielded[send.CommandID] = true
			}
			if cursor = page.NextCursor; cursor == "" {
				partition++
			}
		}
	}
}

type sendsListCommand struct {
	Limit uint `default:"100" help:"Greatest number of sends; 0 lists all."`
	JSON  bool `help:"Print JSON Lines."`
	clientFlags
}

func (c *sendsListCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) (err error) {
		var sends table
		if !c.JSON {
			sends = newTable("PARTITION", "ID", "SENDER", "TARGET", "TRIES", "NEXT TRY", "CODE", "MESSAGE")
			defer func() { err = errors.Join(err, sends.Flush()) }()
		}
		var sendCount uint
		for send, err := range iterateFailedSends(ctx, clusterClient) {
			switch sendCount++; {
			case err != nil:
			case c.Limit > 0 && sendCount > c.Limit:
				fmt.Fprintf(os.Stderr, "Showing the first %d sends; raise --limit for more.\n", c.Limit)
				return nil
			case c.JSON:
				err = printJSON(send)
			default:
				sends.addRow(send.Partition, send.CommandID, send.SenderModule, send.Module+"/"+send.Handler, send.TryCount,
					send.NextTryAt.Format(time.RFC3339), send.Code, strconv.Quote(send.Message))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

type sendsDiscardCommand struct {
	Module  string            `arg:"" help:"Receiving module, as 'sends list' shows it."`
	Handler string            `arg:"" help:"Receiving command."`
	ID      *client.CommandID `placeholder:"UUID" help:"Only the send with this ID."`
	clientFlags
}

func (c *sendsDiscardCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		if c.ID != nil {
			return c.discardOneSend(ctx, clusterClient)
		}
		return c.discardAllSends(ctx, clusterClient)
	})
}

func (c *sendsDiscardCommand) discardOneSend(ctx context.Context, clusterClient *client.Client) error {
	for send, err := range iterateFailedSends(ctx, clusterClient) {
		if err != nil {
			return err
		}
		if send.CommandID == *c.ID && send.Module == c.Module && send.Handler == c.Handler {
			if err := clusterClient.DiscardFailedSend(ctx, send); err != nil {
				return err
			}
			fmt.Printf("Partition %d will discard send %s.\n", send.Partition, send.CommandID)
			return nil
		}
	}
	status, err := clusterClient.GetStatus(ctx)
	if err != nil {
		return err
	}
	absence := fmt.Errorf("no failed or blocked send to %s/%s has ID %s", c.Module, c.Handler, c.ID)
	return confirmAbsence(status.Partitions, absence, func(partition int) error {
		// No send has a new ID.
		unknown := client.FailedSend{Partition: partition, Module: c.Module, Handler: c.Handler, CommandID: clusterClient.NewCommandID()}
		return clusterClient.DiscardFailedSend(ctx, unknown)
	})
}

// checkReceiver returns an error unless a deployed version or a failed send has the handler, whose name may be misspelled.
func (c *sendsDiscardCommand) checkReceiver(ctx context.Context, clusterClient *client.Client) error {
	modules, err := clusterClient.ListModules(ctx)
	if err != nil {
		return err
	}
	for _, module := range modules {
		for _, deployed := range module.Versions {
			if module.Name == c.Module && slices.Contains(deployed.Commands, c.Handler) {
				return nil
			}
		}
	}
	for send, err := range iterateFailedSends(ctx, clusterClient) {
		if err != nil || send.Module == c.Module && send.Handler == c.Handler {
			return err
		}
	}
	return fmt.Errorf("no failed or blocked send to %s/%s is listed, and no deployed version has that command", c.Module, c.Handler)
}

func (c *sendsDiscardCommand) discardAllSends(ctx context.Context, clusterClient *client.Client) error {
	status, err := clusterClient.GetStatus(ctx)
	if err != nil {
		return err
	}
	// The discard is recorded even for an unknown receiver, because a send may be on the way to its home.
	receiverErr := c.checkReceiver(ctx, clusterClient)
	failures := operatePartitions(status.Partitions, func(partition int) error {
		return clusterClient.DiscardBlockedSends(ctx, partition, c.Module, c.Handler)
	})
	partitionCount := len(status.Partitions) - len(failures)
	failures = slices.DeleteFunc(failures, isNotFound)
	if receiverErr != nil {
		return errors.Join(append(failures, receiverErr)...)
	}
	if partitionCount > 0 {
		fmt.Printf("%d partitions will discard their failed and blocked sends to %s/%s.\n",
			partitionCount, c.Module, c.Handler)
	} else if len(failures) == 0 {
		return errors.New("no partition has a blocked send or a failed one")
	}
	return errors.Join(failures...)
}
