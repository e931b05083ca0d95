package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/linkfile"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// regionFlags put a local cluster into emulated regions.
type regionFlags struct {
	Regions    bool            `help:"Emulate the regions a, b and c, each with an archive location and by default two nodes."`
	RoundTrips []time.Duration `placeholder:"25ms,45ms,65ms" help:"Round trips between the regions a-b, a-c and b-c. It implies --regions."`
}

func (f *regionFlags) isSet() bool { return f.Regions || len(f.RoundTrips) > 0 }

func (f *regionFlags) fillRoundTrips(options *localcluster.Options) error {
	if f.isSet() {
		options.RoundTrips = localcluster.DefaultRoundTrips
	}
	if len(f.RoundTrips) != 0 && len(f.RoundTrips) != len(options.RoundTrips) {
		return newUsageError("--round-trips has %d values, expected %d", len(f.RoundTrips), len(options.RoundTrips))
	}
	for index, roundTrip := range f.RoundTrips {
		if roundTrip <= 0 || roundTrip > linkfile.MaxDelay {
			return newUsageError("--round-trips has the value %s, expected above 0 and at most %s", roundTrip, linkfile.MaxDelay)
		}
		options.RoundTrips[index] = config.Duration(roundTrip)
	}
	return nil
}

// followRegions says how to use the regions, and applies the user's changes to their links until ctx ends.
func followRegions(ctx context.Context, cluster *localcluster.Cluster) {
	fmt.Printf("The regions a, b and c have the round trips %s. A client in region a uses\n  %s\n",
		cluster.Regions.RoundTrips, cluster.GetRegionClusterFilePath("a"))
	fmt.Printf("Each file in %s is one direction. To cut region a off with its archive location:\n  echo silent | tee a-b a-c b-a c-a\n",
		filepath.Join(cluster.Directory, localcluster.LinkDirectoryName))
	go cluster.Regions.FollowLinkFiles(ctx, func(line string) { fmt.Println(line) })
}
