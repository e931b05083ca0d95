package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/feedfile"
)

type feedCommand struct {
	Enable  feedEnableCommand  `cmd:"" help:"Make every partition record its changes from now on."`
	Disable feedDisableCommand `cmd:"" help:"Stop recording changes. Every cursor becomes invalid."`
	Read    feedReadCommand    `cmd:"" help:"Print committed results and row changes as JSON Lines."`
	Export  feedExportCommand  `cmd:"" help:"Print the rows of tables as JSON Lines, and save the cursors that follow them."`
}

// listPartitions returns selected without repeats or, if that is empty, all partitions.
func listPartitions(ctx context.Context, clusterClient *client.Client, selected []int) (partitions []int, _ error) {
	if len(selected) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(selected))), nil
	}
	partitionCount, err := clusterClient.GetPartitionCount(ctx)
	for partition := range partitionCount {
		partitions = append(partitions, partition)
	}
	return partitions, err
}

type feedEnableCommand struct{ clientFlags }

func (c *feedEnableCommand) Run(ctx context.Context) error {
	return c.setFeedEnabled(ctx, true, "enabled")
}

type feedDisableCommand struct{ clientFlags }

func (c *feedDisableCommand) Run(ctx context.Context) error {
	return c.setFeedEnabled(ctx, false, "disabled")
}

func (f *clientFlags) setFeedEnabled(ctx context.Context, isEnabled bool, stateName string) error {
	return f.useClient(func(clusterClient *client.Client) error {
		partitions, err := listPartitions(ctx, clusterClient, nil)
		if err != nil {
			return err
		}
		for _, partition := range partitions {
			if err := clusterClient.SetFeedEnabled(ctx, partition, isEnabled); err != nil {
				return fmt.Errorf("partition %d, after %d of %d were %s: %w", partition, partition, len(partitions), stateName, err)
			}
		}
		fmt.Printf("The change feed is %s on %d partitions.\n", stateName, len(partitions))
		return nil
	})
}

type feedFlags struct {
	Partition []int `placeholder:"N" help:"Only these partitions."`
	clientFlags
}

func (f *feedFlags) useSource(ctx context.Context, tables []string, action func(feedfile.Source) error) error {
	return f.useClient(func(clusterClient *client.Client) error {
		partitions, err := listPartitions(ctx, clusterClient, f.Partition)
		if err != nil {
			return err
		}
		return action(feedfile.Source{Client: clusterClient, Partitions: partitions, Tables: tables})
	})
}

type feedReadCommand struct {
	CursorFile string            `placeholder:"FILE" help:"Resume from the cursors in this file, and keep it up to date."`
	Output     string            `placeholder:"FILE" help:"Write each record exactly once to this file, which must be empty at first. Requires --cursor-file."`
	From       client.FeedOrigin `default:"start" enum:"start,end" help:"Where a partition without a cursor begins: start or end."`
	Table      []string          `placeholder:"TYPE/TABLE" help:"Only the changes of these tables."`
	Follow     bool              `help:"Wait for further records until interrupted."`
	feedFlags
}

func (c *feedReadCommand) Run(ctx context.Context) error {
	if c.Output != "" && c.CursorFile == "" {
		return newUsageError("--output requires --cursor-file")
	}
	return c.useSource(ctx, c.Table, func(source feedfile.Source) error {
		err := feedfile.ReadChanges(ctx, source, feedfile.ReadOptions{
			CursorPath: c.CursorFile, OutputPath: c.Output, Output: os.Stdout, From: c.From, Follows: c.Follow,
			OnRetry: func(err error) { fmt.Fprintf(os.Stderr, "quorate: %v; retrying\n", err) },
		})
		if c.Follow && errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
}

type feedExportCommand struct {
	Tables         []string `arg:"" name:"type/table" help:"An entity type and one of its tables, such as member/claims."`
	CursorFile     string   `placeholder:"FILE" help:"Once all rows are printed, save the cursors for 'feed read' in this file."`
	ReplaceCursors bool     `help:"Also replace cursors that are not lost, and so skip their unread records."`
	feedFlags
}

func (c *feedExportCommand) Run(ctx context.Context) error {
	return c.useSource(ctx, c.Tables, func(source feedfile.Source) error {
		source.ReplacesCursors = c.ReplaceCursors
		return feedfile.ExportRows(ctx, source, c.CursorFile, os.Stdout)
	})
}
