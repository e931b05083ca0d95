package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/client"
)

// maxPrintedEntityCount keeps a row short. The JSON has all entities.
const maxPrintedEntityCount = 3

type partitionCommand struct {
	List partitionListCommand `cmd:"" help:"List each partition's state, load, size and busiest entities."`
}

type partitionListCommand struct {
	Sort string `enum:"id,commands,busy,size" default:"id" help:"Order of the rows: id, or the greatest commands, busy or size first."`
	JSON bool   `help:"Print JSON."`
	clientFlags
}

func (c *partitionListCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		list, err := clusterClient.ListPartitions(ctx)
		if err != nil {
			return err
		}
		slices.SortStableFunc(list.Partitions, func(a, b client.PartitionSummary) int { return cmp.Compare(c.getSortKey(b), c.getSortKey(a)) })
		if c.JSON {
			return printJSON(list)
		}
		rows := newTable("PARTITION", "STATE", "LEADER", "COMMANDS/S", "DECIDED/S", "QUERIES/S", "BUSY", "SIZE", "BUSIEST ENTITIES")
		for _, partition := range list.Partitions {
			load := partition.Load
			if load == nil {
				rows.addRow(partition.ID, partition.State, cmp.Or(partition.Leader, "-"), "-", "-", "-", "-", "-", cmp.Or(partition.Error, "-"))
				continue
			}
			state := string(partition.State)
			if load.IsHot {
				state += ", hot"
			}
			rows.addRow(partition.ID, state, partition.Leader, formatRate(load.CommandRate), formatRate(load.DecidedRate), formatRate(load.QueryRate),
				formatPercent(load.BusyShare), fmt.Sprintf("%.1f MiB", float64(load.StoredBytes)/(1<<20)), describeEntities(load.BusiestEntities))
		}
		return rows.Flush()
	})
}

func (c *partitionListCommand) getSortKey(partition client.PartitionSummary) float64 {
	load := cmp.Or(partition.Load, &client.PartitionLoad{})
	return map[string]float64{"commands": load.CommandRate, "busy": load.BusyShare, "size": float64(load.StoredBytes)}[c.Sort]
}

func formatRate(rate float64) string { return fmt.Sprintf("%.0f", rate) }

func formatPercent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func describeEntities(entities []client.EntityLoad) string {
	var descriptions []string
	for _, entity := range entities[:min(len(entities), maxPrintedEntityCount)] {
		name := entity.Type
		if entity.ID != "" {
			name += " " + strconv.Quote(entity.ID) // A client has chosen the ID, which may have control characters.
		}
		descriptions = append(descriptions, name+" "+formatPercent(entity.Share))
	}
	return cmp.Or(strings.Join(descriptions, ", "), "-")
}

// describeHotPartition returns the line of `quorate status` for a partition whose Hot is set.
func describeHotPartition(partition client.PartitionStatus) string {
	cause := "No single entity causes that, so spread its entities over more partitions"
	if share := partition.Hot.BusiestEntityShare; share >= 0.5 {
		cause = formatPercent(share) + " of its commands write one entity, which `quorate partition list` names"
	}
	return fmt.Sprintf("Partition %d is hot: it executes for %s of the time. %s.", partition.ID, formatPercent(partition.Hot.BusyShare), cause)
}
