// Command floor is the least that a replicated claim can cost on given machines: real sockets and
// fsync, one quorum round for each entry, a fixed amount of work for each command, and no state,
// election, TLS or payout. docs/performance.md states Quorate's latency as a multiple of it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// layout is the same on every node and load generator.
type layout struct {
	Nodes  []string `required:"" placeholder:"HOST:PORT,..." help:"Address of each node."`
	Groups int      `default:"64" help:"Number of replicated logs."`
	Zones  int      `default:"1" help:"Number of distant zones, to which --nodes belong in turn. The first has all leaders."`
}

const maxReplicaCount = 5

// Validate is called by kong.
func (l *layout) Validate() error {
	if l.Zones < 1 || len(l.Nodes)%l.Zones != 0 {
		return fmt.Errorf("--zones is %d, expected a divisor of the %d nodes", l.Zones, len(l.Nodes))
	}
	return nil
}

func (l *layout) getReplicaCount() int { return min(len(l.Nodes), maxReplicaCount) }

// getReplica returns the node with a group's replica of the given rank. Rank 0 leads.
func (l *layout) getReplica(group, rank int) int {
	stride := max(min(len(l.Nodes)/l.Groups, maxReplicaCount), 1)
	if l.Zones > 1 {
		stride = l.Zones
	}
	return (group*stride + rank) % len(l.Nodes)
}

func main() {
	var commands struct {
		Node nodeCommand `cmd:"" help:"Run one node until it is interrupted."`
		Load loadCommand `cmd:"" help:"Offer the standard workload's commands in an open loop, and print their latency."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
