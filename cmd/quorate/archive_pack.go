package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const packProgressInterval = 10 * time.Second

type archivePackCommand struct {
	archiveSourceFlags
	All bool `help:"Also pack the newest segments, but for the last of each epoch. Frequent use leaves many small packs."`
	// The default is below a day, so that the next daily run deletes a pack's segments.
	MinPackAge           time.Duration `default:"12h" help:"Age of a pack from which its segments are deleted. It must exceed the duration of a copy of the archive."`
	AllowEarlierProtocol bool          `help:"Pack an archive that ends before protocol 4. No earlier release can read it afterwards."`
}

func (c *archivePackCommand) Run(ctx context.Context) error {
	if c.MinPackAge < 0 {
		return newUsageError("--min-pack-age is %s, expected 0s or more", c.MinPackAge)
	}
	return c.useStore(ctx, func(store *quorumstore.Store) error {
		lastTime := time.Now()
		options := ledger.PackOptions{
			IncludesNewest: c.All, AllowsEarlierProtocol: c.AllowEarlierProtocol, MinPackAge: c.MinPackAge, GetTime: time.Now,
			OnPack: func(report ledger.PackReport) {
				if time.Since(lastTime) >= packProgressInterval {
					lastTime = time.Now()
					fmt.Fprintf(os.Stderr, "Wrote %d new packs and replaced %d segments so far.\n", report.DeferredPackCount, report.SegmentCount)
				}
			},
		}
		report, err := ledger.NewArchive(store).Pack(ctx, options)
		if errors.Is(err, ledger.ErrEarlierProtocol) {
			return fmt.Errorf("%w; run 'quorate cluster finalize-upgrade' first, or pass --allow-earlier-protocol if none will read this archive", err)
		}
		fmt.Printf("Replaced %d segments by %d packs.\n", report.SegmentCount, report.PackCount)
		if report.DeferredPackCount > 0 {
			fmt.Printf("Wrote %d further packs, whose segments a run deletes after %s.\n", report.DeferredPackCount, c.MinPackAge)
		}
		return err
	})
}
