package versiongate

// A restore or an accepted loss can discard a deployment whose Module.Required bars the version that is active again.
// Every partition has logged that deployment itself, so each replica reads it from the partition's own discarded entries,
// and from the record that the first partition to archive it has written.
// The bar ends with a version that has the names, or with the payment hold, whose release needs an operator's decision after a loss.

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	readTimeout = time.Hour
	// lossStartMargin exceeds the skew between the clocks of two leaders.
	lossStartMargin = time.Second
	// After maxUnreadableCount reads in which the archive has answered, but not with all discarded entries, the readable
	// ones suffice. Damage is a reason to restore, so it must not stop the restored cluster. The reads continue, since
	// the failure may be transient, and each further one doubles their delay, at most maxDelayDoublings times.
	maxUnreadableCount = 3
	maxDelayDoublings  = 9
)

// lostDeployments is what the archive has beyond the history of epochID, from sinceUnixNanos on.
type lostDeployments struct {
	epochID        uint64
	sinceUnixNanos int64
	// bars are the deployments with Module.Required that any read has found.
	bars                         []ledger.LostDecision
	isReading, isRead, hasFailed bool
	unreadableCount              int
	// followsComparison is true if this process has seen the epoch begin, when no hold shows an accepted loss yet.
	followsComparison bool
	// isOptional is true if the search only repeats a finished one from an earlier start, and no staged version bars an active one.
	// A rollout stages a version everywhere before its first activation, so that search can add no bar of an active version.
	isOptional bool
}

// findLoss returns 0 unless the partition holds payments for a loss of its own history. isKnown is true if that
// follows a restore or is manual, and so is more than the precaution after each cold start.
func (g *Gate) findLoss() (sinceUnixNanos int64, isKnown bool) {
	for index := range g.Cluster.Gateways {
		if loss, isHeld := g.GetMachine().GetLostHistory().FindPossibleLoss(g.Cluster.Gateways[index].Name); isHeld && !loss.IsOfPeer {
			sinceUnixNanos = wire.SelectEarlierStart(sinceUnixNanos, loss.SinceUnixNanos)
			isKnown = isKnown || loss.ManualHold != nil || g.Cluster.IsRestored && loss.ReleasedClusterID != g.Cluster.ID
		}
	}
	return sinceUnixNanos, isKnown
}

// AdvanceSearch runs at each tick of every replica, so that an election does not wait for the archive.
// It reports whether commands must wait for a search that other replicas may have finished. It can drop the machine.
func (g *Gate) AdvanceSearch() (isBehind bool) {
	lost, isAwaited := g.findPendingSearch()
	if lost != nil && !lost.isReading && (g.ColdStart.MayArchiveEpoch() || g.ColdStart.IsAboutToPass()) {
		g.readLostDeployments(lost)
	}
	return isAwaited && (lost.hasFailed || !lost.followsComparison)
}

// findPendingSearch returns nil unless the replica has yet to read all lost deployments. isAwaited is true if commands wait for that.
func (g *Gate) findPendingSearch() (_ *lostDeployments, isAwaited bool) {
	if g.Archive == nil || !g.Status.CaughtUp {
		return nil, false
	}
	sinceUnixNanos, isKnown := g.findLoss()
	if sinceUnixNanos == 0 {
		return nil, false
	}
	if epochID := g.GetMachine().GetLineage().GetEpoch(); g.lost == nil || g.lost.epochID != epochID {
		g.lost = &lostDeployments{epochID: epochID, sinceUnixNanos: sinceUnixNanos, followsComparison: !g.ColdStart.MayArchiveEpoch()}
	} else if previous := g.lost; previous.sinceUnixNanos > sinceUnixNanos {
		g.lost = &lostDeployments{
			epochID: epochID, sinceUnixNanos: sinceUnixNanos, followsComparison: !g.ColdStart.MayArchiveEpoch(), bars: slices.Clone(previous.bars),
			isOptional: (previous.isRead || previous.isOptional) && len(g.listBarringStagedHashes()) == 0 && g.GetMachine().Err() == nil,
		}
	}
	if g.lost.isRead && !g.lost.hasFailed {
		return nil, false
	}
	return g.lost, !g.lost.isRead && !g.lost.isOptional && (isKnown || g.lost.followsComparison)
}

// GetUncheckedReason is empty unless this replica leads and must first learn which deployments are lost.
func (g *Gate) GetUncheckedReason() string {
	if _, isAwaited := g.findPendingSearch(); isAwaited && g.IsLeading() {
		return "the partition has had a cold start, and its leader is searching the archive for lost deployments"
	}
	return ""
}

// listBarringStagedHashes returns the hexadecimal code hash of each staged version whose Module.Required has a name
// that the active version lacks. Check the machine's Err afterwards.
func (g *Gate) listBarringStagedHashes() (codeHashes []string) {
	table := g.GetMachine().GetModules()
	for _, staged := range table.ListStagedVersions() {
		active := table.GetActiveVersion(staged.Manifest.Module)
		if active != nil && len(staged.Manifest.Required) > 0 && schema.CheckFallback([]*wire.ModuleVersion{staged}, active.Manifest) != nil {
			codeHashes = append(codeHashes, hex.EncodeToString(staged.CodeHash))
		}
	}
	return codeHashes
}

func (g *Gate) readLostDeployments(lost *lostDeployments) {
	end, err := ledger.ReadEnd(g.ID, g.GetMachine())
	lossStartUnixNanos, stagedHashes := lost.sinceUnixNanos-int64(lossStartMargin), g.listBarringStagedHashes()
	if !g.CheckRead(cmp.Or(err, g.GetMachine().Err())) {
		return
	}
	// A staged version that bars the active one was never activated here, but another partition may have done so at any time.
	// This partition cannot tell whether an operator has acknowledged that loss, so each of its holds has the bar.
	startUnixNanos := lossStartUnixNanos
	if len(stagedHashes) > 0 {
		startUnixNanos = 0
	}
	lost.isReading = true
	isEarly := !g.ColdStart.MayArchiveEpoch()
	g.Archive.RunTask(readTimeout, func(ctx context.Context) {
		deployments, err := g.Archive.Client.ListLostDeployments(ctx, end, startUnixNanos)
		deployments = slices.DeleteFunc(deployments, func(deployment ledger.LostDecision) bool {
			return len(stagedHashes) > 0 && deployment.Time.UnixNano() < lossStartUnixNanos && !slices.Contains(stagedHashes, deployment.Target)
		})
		g.Loop.Post(func() {
			// The comparison reports and awaits a faulty archive. A failure beside it must not count toward maxUnreadableCount.
			if err != nil && isEarly {
				lost.isReading = false
				return
			}
			if err != nil && !lost.hasFailed {
				g.Logger.Warn("cannot search the archive for lost deployments", "partition", g.ID, "error", err)
			}
			if lost.hasFailed = err != nil; errors.Is(err, ledger.ErrUnreadableLoss) {
				lost.unreadableCount++
			}
			if g.GetMachine() == nil {
				lost.hasFailed = true
			} else {
				lost.isRead = err == nil || lost.unreadableCount >= maxUnreadableCount
				lost.bars = g.appendBars(lost.bars, deployments)
			}
			if lost.hasFailed {
				doublingCount := min(max(lost.unreadableCount-maxUnreadableCount, 0), maxDelayDoublings)
				g.Loop.PostAfter(view.LossCheckRetryDelay<<doublingCount, func() { lost.isReading = false })
			}
		})
	})
}

// appendBars appends the deployments with Module.Required that bars lacks. It adds the manifests of the versions whose staging the history has kept.
func (g *Gate) appendBars(bars, deployments []ledger.LostDecision) []ledger.LostDecision {
	for _, deployment := range deployments {
		codeHash, _ := hex.DecodeString(deployment.Target) // The ledger has encoded it.
		if staged := g.GetMachine().GetModules().GetVersion(codeHash); staged != nil {
			deployment.Module, deployment.Required = staged.Manifest.Module, staged.Manifest.Required
		}
		if len(deployment.Required) > 0 && !slices.ContainsFunc(bars, func(bar ledger.LostDecision) bool { return bar.Target == deployment.Target }) {
			bars = append(bars, deployment)
		}
	}
	return bars
}

// listBars returns the lost deployments that are in force.
func (g *Gate) listBars() []ledger.LostDecision {
	if g.lost == nil || len(g.lost.bars) == 0 || g.lost.epochID != g.GetMachine().GetLineage().GetEpoch() {
		return nil
	}
	if sinceUnixNanos, _ := g.findLoss(); sinceUnixNanos == 0 {
		return nil
	}
	return g.lost.bars
}

func checkBars(bars []ledger.LostDecision, active *modules.Version) error {
	for _, bar := range bars {
		if bar.Module != active.Manifest.Module {
			continue
		}
		if name := schema.FindMissingName(bar.Required, active.Manifest); name != "" {
			return fmt.Errorf("the active version of module %s lacks %q, which the lost deployment of %.12s lists in Module.Required; "+
				"deploy that again, or await the end of the payment hold: if that is manual, acknowledge the loss and run 'quorate effects release'",
				bar.Module, name, bar.Target)
		}
	}
	return nil
}
