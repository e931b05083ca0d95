package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/verify/checker"
)

const historyFileName = "history.jsonl.gz"

type checkCommand struct {
	Duration         time.Duration `default:"60s" help:"Least time under load. The load also lasts until each fault has run once."`
	Rate             int           `default:"1000" help:"Operations a second."`
	Faults           []string      `default:"all" help:"all, none, or a list of: ${fault_names}. All omits region and region-link, which run in emulated regions. None with --cluster."`
	FaultDuration    time.Duration `default:"3s" help:"Longest time for which a fault is held."`
	RefusalTimeout   time.Duration `default:"2s" help:"Time within which a minority must answer a write."`
	DedupRetention   time.Duration `placeholder:"DURATION" help:"The cluster's dedup retention. By default it outlasts the run."`
	DataDirectory    string        `name:"data-dir" placeholder:"DIR" help:"Empty directory that keeps the history, logs and data. By default a temporary one, which is kept only if a check fails."`
	History          string        `placeholder:"FILE" help:"Check this saved history instead of running a cluster."`
	Feed             bool          `default:"true" negatable:"" help:"Enable the change feed and check it. Not with --cluster."`
	RestoreCount     int           `default:"1" help:"Successive restores of the fault restore-latest."`
	RestoreArchive   string        `placeholder:"URL" help:"Empty s3:// location for the archive of that fault. By default a local directory."`
	ArchiveLocations int           `default:"1" help:"Locations of the archive: 1 or 3. The fault archive-location implies 3."`
	seedFlag
	existingClusterFlags
}

func getCheckVariables() map[string]string {
	return map[string]string{"fault_names": strings.Join(checker.GetFaultNames(), ", ")}
}

func (c *checkCommand) Run(ctx context.Context) (err error) {
	catchBrokenPipe()
	if c.History != "" {
		history, err := checker.ReadHistory(c.History)
		if err != nil {
			return err
		}
		return checkHistory(history)
	}
	options := c.buildOptions()
	options.ChecksFeed, options.RestoreCount, options.RestoreArchiveURL = c.Feed, c.RestoreCount, c.RestoreArchive
	options.ArchiveLocationCount = c.ArchiveLocations
	if c.Cluster != "" {
		if options.ClusterFile, err = c.loadClusterFile(); err != nil {
			return err
		}
	}
	if err := options.Validate(); err != nil {
		return exitError{err, exitUsage}
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "quorate-check-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || ctx.Err() != nil {
				err = errors.Join(err, os.RemoveAll(options.Directory))
			}
		}()
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	history, err := checker.Run(ctx, options)
	if err != nil || ctx.Err() != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	historyPath := filepath.Join(options.Directory, historyFileName)
	if err := errors.Join(history.WriteFile(historyPath), checkHistory(history)); err != nil {
		return fmt.Errorf("%w; the history is %s, and the logs are beside it", err, historyPath)
	}
	return nil
}

func (c *checkCommand) buildOptions() checker.Options {
	options := checker.Options{
		Seed: c.chooseSeed(), Duration: c.Duration, Rate: c.Rate, Faults: c.Faults, FaultDuration: c.FaultDuration,
		RefusalTimeout: c.RefusalTimeout, DedupRetention: c.DedupRetention, Directory: c.DataDirectory, Output: os.Stdout,
	}
	isDefault := slices.Equal(c.Faults, []string{"all"})
	if slices.Equal(c.Faults, []string{"none"}) || isDefault && c.Cluster != "" {
		options.Faults = nil
	} else if isDefault {
		options.Faults = checker.GetDefaultFaultNames()
	}
	return options
}

func checkHistory(history *checker.History) error {
	report := checker.Check(history)
	checker.PrintSummary(os.Stdout, history, report)
	if failed := report.GetFailedChecks(); len(failed) > 0 {
		return fmt.Errorf("seed %d failed the checks %s", history.Header.Seed, strings.Join(failed, ", "))
	}
	fmt.Printf("All checks passed (seed %d).\n", history.Header.Seed)
	return nil
}
