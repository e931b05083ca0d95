package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	dayDuration      = 24 * time.Hour
	maxRetentionDays = 36_600
)

type expiryCommand struct {
	Set    expirySetCommand    `cmd:"" help:"Delete a module's rows once they are older than a retention, for good. It also begins a pass at once."`
	Stop   expiryStopCommand   `cmd:"" help:"Stop deleting a module's rows. Its floor stays where it is."`
	Status expiryStatusCommand `cmd:"" help:"Show each partition's retention, floor and progress."`
}

// retention is a duration that may also be written in days.
type retention time.Duration

func (r *retention) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	if days, hasSuffix := strings.CutSuffix(string(text), "d"); hasSuffix {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(days, 10, 16)
		duration = time.Duration(dayCount) * dayDuration
	}
	if err != nil || duration < time.Second || duration > maxRetentionDays*dayDuration || duration%time.Second != 0 {
		return fmt.Errorf("expected whole days or a duration in whole seconds, such as 400d or 36h, from 1s to %dd", maxRetentionDays)
	}
	*r = retention(duration)
	return nil
}

func formatRetention(seconds int64) string {
	switch duration := time.Duration(seconds) * time.Second; {
	case duration == 0:
		return "stopped"
	case duration%dayDuration == 0:
		return strconv.FormatInt(int64(duration/dayDuration), 10) + "d"
	default:
		return duration.String()
	}
}

type expirySetCommand struct {
	Module    string    `arg:"" help:"A module with an expiry handler."`
	Retention retention `arg:"" help:"How long rows are kept, such as 400d or 36h."`
	MaxFloor  time.Time `format:"2006-01-02" placeholder:"YYYY-MM-DD" help:"Let the floor jump at most to the start of this day, in UTC. It rises with time from there."`
	Yes       bool      `help:"Confirm. Without it, the command only prints the floor that it would set."`
	clientFlags
}

func (c *expirySetCommand) Run(ctx context.Context) error {
	setting := client.ExpirySetting{
		RetentionSeconds: int64(time.Duration(c.Retention) / time.Second),
		MaxFloor:         time.Now().Add(-time.Duration(c.Retention)).UTC().Truncate(time.Second),
	}
	if !c.MaxFloor.IsZero() && c.MaxFloor.Before(setting.MaxFloor) {
		setting.MaxFloor = c.MaxFloor
	}
	floor := setting.MaxFloor.Format(time.RFC3339)
	if !c.Yes {
		return newUsageError("this would delete the rows of %s from before %s, and refuse their commands for good; check that time, and repeat with --yes", c.Module, floor)
	}
	return c.applyExpirySetting(ctx, c.Module, setting,
		fmt.Sprintf("keep the rows of %s for %s. Those from before %s are being deleted", c.Module, formatRetention(setting.RetentionSeconds), floor))
}

type expiryStopCommand struct {
	Module string `arg:"" help:"A deployed module."`
	clientFlags
}

func (c *expiryStopCommand) Run(ctx context.Context) error {
	return c.applyExpirySetting(ctx, c.Module, client.ExpirySetting{}, "have stopped deleting the rows of "+c.Module)
}

func (f *clientFlags) applyExpirySetting(ctx context.Context, module string, setting client.ExpirySetting, outcome string) error {
	return f.useClient(func(clusterClient *client.Client) error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		failures := operatePartitions(status.Partitions, func(partition int) error { return clusterClient.SetExpiry(ctx, partition, module, setting) })
		if len(failures) > 0 {
			return fmt.Errorf("%d of %d partitions have not confirmed the setting, and the command is safe to repeat: %w", len(failures), len(status.Partitions), failures[0])
		}
		fmt.Printf("%d partitions %s.\n", len(status.Partitions), outcome)
		printPassDelay(ctx, clusterClient)
		return nil
	})
}

// printPassDelay explains why no row is deleted during an upgrade.
func printPassDelay(ctx context.Context, cluster *client.Client) {
	if process, err := cluster.GetProcess(ctx, ""); err == nil && !version.AtomicExpiry.AppliesAt(process.ProtocolVersion) {
		fmt.Println("Passes wait for 'quorate cluster finalize-upgrade'.")
	}
}

type expiryStatusCommand struct {
	JSON bool `help:"Print JSON Lines."`
	clientFlags
}

type partitionExpiry struct {
	Partition int `json:"partition"`
	client.Expiry
}

func (c *expiryStatusCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		var expiries []partitionExpiry
		for _, partition := range status.Partitions {
			if partition.Error != "" {
				err = errors.Join(err, fmt.Errorf("partition %d: %s", partition.ID, partition.Error))
			}
			for _, expiry := range partition.Expiries {
				expiries = append(expiries, partitionExpiry{partition.ID, expiry})
			}
		}
		switch {
		case c.JSON:
			for _, expiry := range expiries {
				err = errors.Join(err, printJSON(expiry))
			}
		case len(expiries) > 0:
			err = errors.Join(err, printExpiryTable(expiries))
			printPassDelay(ctx, clusterClient)
		case err == nil:
			fmt.Println("No module has a retention, so no row expires.")
		}
		return err
	})
}

func printExpiryTable(expiries []partitionExpiry) error {
	rows := newTable("PARTITION", "MODULE", "RETENTION", "FLOOR", "PASSES", "NEXT PASS", "EXPIRED ROWS", "EXPIRED KEYS", "KEPT", "FAILED")
	for _, expiry := range expiries {
		nextPass := expiry.NextPass.Format(time.RFC3339)
		if expiry.RetentionSeconds == 0 {
			nextPass = "-"
		} else if expiry.NextPass.IsZero() {
			nextPass = "running"
		}
		rows.addRow(expiry.Partition, expiry.Module, formatRetention(expiry.RetentionSeconds), expiry.Floor.Format(time.RFC3339), expiry.PassCount,
			nextPass, expiry.ExpiredRowCount, expiry.ExpiredKeyCount, expiry.KeptRowCount, expiry.FailedRowCount)
	}
	return rows.Flush()
}

// printExpirySummary prints one line for each module that has a floor on any partition.
func printExpirySummary(partitions []client.PartitionStatus) {
	byModule, answerCount := map[string][]client.Expiry{}, 0
	for _, partition := range partitions {
		for _, expiry := range partition.Expiries {
			byModule[expiry.Module] = append(byModule[expiry.Module], expiry)
		}
		if partition.Error == "" {
			answerCount++
		}
	}
	for _, module := range slices.Sorted(maps.Keys(byModule)) {
		expiries := byModule[module]
		latest := slices.MaxFunc(expiries, func(a, b client.Expiry) int { return a.Floor.Compare(b.Floor) })
		fmt.Printf("Expiry of %s: retention %s, floor %s.", module, formatRetention(latest.RetentionSeconds), latest.Floor.Format(time.RFC3339))
		if len(expiries) < answerCount || slices.ContainsFunc(expiries, func(other client.Expiry) bool { return other.RetentionSeconds != latest.RetentionSeconds }) {
			fmt.Print(" The partitions differ; repeat 'quorate expiry set' or 'stop'.")
		}
		if slices.ContainsFunc(expiries, func(expiry client.Expiry) bool { return expiry.FailedRowCount > 0 }) {
			fmt.Print(" Its expiry handler has failed; see 'quorate expiry status'.")
		}
		fmt.Println()
	}
}
