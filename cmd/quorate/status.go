package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
)

type statusCommand struct {
	Node string `placeholder:"NAME" help:"Show this node's own replicas, such as n1's, instead of the leaders."`
	JSON bool   `help:"Print JSON."`
	clientFlags
}

func (c *statusCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		status, err := c.getStatus(ctx, clusterClient)
		if err != nil {
			return err
		}
		if c.JSON {
			err = printJSON(status)
		} else {
			err = printStatus(status, c.Node != "")
		}
		stoppedCount := 0
		for _, partition := range status.Partitions {
			if !partition.Serving {
				stoppedCount++
			}
		}
		if c.Node == "" && stoppedCount > 0 {
			return errors.Join(err, fmt.Errorf("%d of %d partitions do not serve", stoppedCount, len(status.Partitions)))
		}
		return err
	})
}

func (c *statusCommand) getStatus(ctx context.Context, clusterClient *client.Client) (*client.Status, error) {
	if c.Node == "" {
		return clusterClient.GetStatus(ctx)
	}
	nodeURL, err := c.findNodeURL(c.Node)
	if err != nil {
		return nil, err
	}
	return clusterClient.GetLocalStatus(ctx, nodeURL)
}

func printStatus(status *client.Status, isLocal bool) error {
	fmt.Printf("%d nodes, as %s sees them: %s; control group leader: %s\n",
		len(status.Nodes), status.Node, describeLiveness(status.Nodes), cmp.Or(status.Control.Leader, "none"))
	partitions := newTable("PARTITION", "LEADER", "CURRENT", "REPLICAS", "LEAVES", "LOCKS", "PENDING EFFECTS", "STATE")
	for _, partition := range status.Partitions {
		var pendingCount uint64
		for _, outbox := range partition.Outboxes {
			pendingCount += outbox.PendingCount + outbox.CallbackPendingCount
		}
		formatCount := func(count any) any {
			if partition.Error != "" {
				return "unknown"
			}
			return count
		}
		partitions.addRow(partition.ID, cmp.Or(partition.Leader, "-"), formatCount(len(partition.CurrentReplicas)),
			describeReplicas(partition), formatCount(partition.TreeSize), formatCount(partition.LockCount),
			formatCount(pendingCount), describePartitionState(partition))
	}
	err := partitions.Flush()
	for _, partition := range status.Partitions {
		if partition.Hot != nil {
			fmt.Println(describeHotPartition(partition))
		}
	}
	printExpirySummary(status.Partitions)
	printJobWarnings(status.Partitions)
	for _, line := range describeIndexes(status.Partitions) {
		fmt.Println(line)
	}
	printAwaitedPartitions(status.AwaitedPartitions)
	printArchiveLocations(status.ArchiveLocations)
	printZones(status.Zones)
	if !isLocal {
		printActivations(status.Activations)
	}
	return err
}

func printAwaitedPartitions(partitions []int) {
	if len(partitions) == 1 {
		fmt.Printf("Effects wait for partition %d, whose last entries the archive lacks.\n", partitions[0])
	} else if len(partitions) > 1 {
		fmt.Printf("Effects wait for partitions %v, whose last entries the archive lacks.\n", partitions)
	}
}

func printArchiveLocations(locations []client.ArchiveLocation) {
	for index, location := range locations {
		fmt.Printf("Archive location %d, %s, is %s", index+1, cmp.Or(location.URL, "unknown"), location.State)
		if location.Detail != "" {
			fmt.Printf(": %s", location.Detail)
		}
		fmt.Println(".")
	}
}

// describeLiveness names the nodes that are not up.
func describeLiveness(nodes []client.NodeStatus) string {
	names := map[client.Liveness][]string{}
	for _, node := range nodes {
		liveness := cmp.Or(node.Liveness, client.LivenessUnknown)
		names[liveness] = append(names[liveness], node.ID)
	}
	text := fmt.Sprintf("%d up", len(names[client.LivenessUp]))
	for _, liveness := range []client.Liveness{client.LivenessDown, client.LivenessUnknown} {
		if count := len(names[liveness]); count > 0 {
			text += fmt.Sprintf(", %d %s (%s)", count, liveness, strings.Join(names[liveness], ","))
		}
	}
	return text
}

func printActivations(activations []client.Activation) {
	if activations == nil {
		fmt.Println("Waiting activations are unknown: the control group's leader did not list them.")
	}
	for _, activation := range activations {
		fmt.Printf("Version %.16s of %s is being activated", activation.CodeHash, activation.Module)
		if len(activation.WaitingPartitions) > 0 {
			fmt.Printf(", and waits for partitions %v: %s", activation.WaitingPartitions, activation.Reason)
		}
		fmt.Println(".")
	}
}

func describePartitionState(partition client.PartitionStatus) string {
	state := "not serving"
	switch {
	case partition.Error != "":
		state = partition.Error
	case partition.HaltReason != "":
		state = "halted: " + partition.HaltReason
	case partition.Serving:
		state = "serving"
	case partition.UnavailableReason != "":
		state += ": " + partition.UnavailableReason
	}
	for _, outbox := range partition.Outboxes {
		if outbox.Paused {
			state += fmt.Sprintf("; %s is paused", outbox.Gateway)
		}
		state += describeMatching(outbox)
		if !outbox.ReconcileSince.IsZero() {
			state += fmt.Sprintf("; %s is reconciling", outbox.Gateway)
		}
		if outbox.LastError != "" && outbox.PendingCount > 0 {
			state += fmt.Sprintf("; last error of %s at %s: %s", outbox.Gateway, outbox.LastErrorAt.Format(time.RFC3339), outbox.LastError)
		}
		if outbox.UnconfirmedCount > 0 {
			state += fmt.Sprintf("; %d payments at %s are unconfirmed", outbox.UnconfirmedCount, outbox.Gateway)
		}
		if count := outbox.NeedsReviewCount + outbox.CallbackFailedCount; count > 0 {
			state += fmt.Sprintf("; %d effects need an operator", count)
		}
	}
	if byteCount := partition.Sends.QueuedBytes; byteCount >= sendqueue.MaxQueuedSendBytesForClients/2 {
		state += fmt.Sprintf("; sends and timers take %d MiB, and a module's commands are refused from %d MiB",
			byteCount>>20, sendqueue.MaxQueuedSendBytesForClients>>20)
	}
	if count := partition.Sends.FailedCount; count > 0 {
		state += fmt.Sprintf("; %d sends have failed", count)
	}
	if sends := partition.Sends; sends.BlockedCount > 0 {
		state += fmt.Sprintf("; %d sends are blocked (%s)", sends.BlockedCount, sends.BlockedReason)
	}
	return state
}
