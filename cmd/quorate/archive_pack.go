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
	All                  bool `help:"Also pack the newest segments, but for the last of each epoch. Frequent use leaves many small packs."`
	AllowEarlierProtocol bool `help:"Pack an archive that ends before protocol 4. No earlier release can read it afterwards."`
}

func (c *archivePackCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *quorumstore.Store) error {
		lastTime := time.Now()
		report, err := ledger.NewArchive(store).Pack(ctx, ledger.PackOptions{
			IncludesNewest: c.All, AllowsEarlierProtocol: c.AllowEarlierProtocol,
			OnPack: func(report ledger.PackReport) {
				if time.Since(lastTime) >= packProgressInterval {
					lastTime = time.Now()
					fmt.Fprintf(os.Stderr, "Packed %d segments so far.\n", report.SegmentCount)
				}
			},
		})
		if errors.Is(err, ledger.ErrEarlierProtocol) {
			return fmt.Errorf("%w; run 'quorate cluster finalize-upgrade' first, or pass --allow-earlier-protocol if none will read this archive", err)
		}
		fmt.Printf("Replaced %d segments by %d packs.\n", report.SegmentCount, report.PackCount)
		return err
	})
}
