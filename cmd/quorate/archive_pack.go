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

const (
	packProgressInterval = 10 * time.Second
	// minPackAge is below a day, so that the next daily run deletes a pack's segments.
	minPackAge = 12 * time.Hour
)

type archivePackCommand struct {
	archiveSourceFlags
	All                  bool `help:"Also pack the newest segments, but for the last of each epoch, and delete them at once, so no copy of the archive may be in progress. Frequent use leaves many small packs."`
	AllowEarlierProtocol bool `help:"Pack an archive that ends before protocol 4. No earlier release can read it afterwards."`
}

func (c *archivePackCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *quorumstore.Store) error {
		lastTime := time.Now()
		options := ledger.PackOptions{
			IncludesNewest: c.All, AllowsEarlierProtocol: c.AllowEarlierProtocol, GetTime: time.Now,
			OnPack: func(report ledger.PackReport) {
				if time.Since(lastTime) >= packProgressInterval {
					lastTime = time.Now()
					fmt.Fprintf(os.Stderr, "Wrote %d new packs and replaced %d segments so far.\n", report.DeferredPackCount, report.SegmentCount)
				}
			},
		}
		if !c.All {
			options.MinPackAge = minPackAge
		}
		report, err := ledger.NewArchive(store).Pack(ctx, options)
		if errors.Is(err, ledger.ErrEarlierProtocol) {
			return fmt.Errorf("%w; run 'quorate cluster finalize-upgrade' first, or pass --allow-earlier-protocol if none will read this archive", err)
		}
		fmt.Printf("Replaced %d segments by %d packs.\n", report.SegmentCount, report.PackCount)
		if report.DeferredPackCount > 0 {
			fmt.Printf("Wrote %d further packs, whose segments a run deletes after %.0f hours.\n", report.DeferredPackCount, minPackAge.Hours())
		}
		return err
	})
}
