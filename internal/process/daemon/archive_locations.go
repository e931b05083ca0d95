package daemon

// Every node probes the archive's locations, and the leader of the control group repairs them.
// So does one node that can use more of them; see gossip.AccessScores.

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

const (
	// Each request to S3 has a price, so the short intervals apply only while a location is not current.
	probeInterval, degradedProbeInterval = 5 * time.Second, time.Second
	minRepairInterval, maxRepairInterval = 250 * time.Millisecond, 15 * time.Second
	// A comparison takes about as many requests as a segment of each partition, so current
	// locations are also compared no more often than every segmentsPerRepair intervals of segments.
	segmentsPerRepair = 3
	// firstScrubDelay leaves a node that has just started to its other work.
	firstScrubDelay = 15 * time.Minute
)

// maintainLocations returns when ctx ends.
func (i *instance) maintainLocations(ctx context.Context) {
	if len(i.config.Archive.OtherLocations) == 0 {
		i.probeSoleLocation(ctx)
		return
	}
	go i.repairLocations(ctx)
	var lastProbeTime time.Time
	var loggedStates []quorumstore.State
	for isRunning := true; isRunning; isRunning = delay.SleepFor(ctx, degradedProbeInterval) {
		if !areAllCurrent(i.listLocationStates()) || time.Since(lastProbeTime) >= probeInterval {
			lastProbeTime = time.Now()
			_ = i.locations.Probe(ctx) // The statuses have the reasons.
		}
		i.accessScores.SetOwnScore(computeAccessScore(i.listLocationStates()))
		for index, status := range i.locations.ListStatuses() {
			if index == len(loggedStates) {
				loggedStates = append(loggedStates, quorumstore.StateCurrent)
			}
			if status.State == loggedStates[index] || ctx.Err() != nil {
				continue
			}
			log := i.logger.Warn
			if loggedStates[index] = status.State; status.State == quorumstore.StateCurrent {
				log = i.logger.Info
			}
			log("an archive location has changed its state", "url", status.URL, "state", status.State, "detail", status.Detail)
		}
	}
}

// repairLocations doubles its interval for as long as no location changes its state.
func (i *instance) repairLocations(ctx context.Context) {
	var (
		lastStates  []quorumstore.State
		lastTime    time.Time
		lastMessage string
	)
	nextScrubTime := time.Now().Add(firstScrubDelay)
	currentInterval := max(maxRepairInterval, segmentsPerRepair*checkpoint.GetSegmentInterval(i.config.Cluster.Placement.GetPartitionCount()))
	for interval := minRepairInterval; delay.SleepFor(ctx, minRepairInterval); {
		if states := i.listLocationStates(); areAllCurrent(states) {
			lastStates, interval = states, currentInterval
		} else if !slices.Equal(states, lastStates) {
			lastStates, interval = states, minRepairInterval
		}
		isRepairer := i.accessScores.IsRepairer(i.config.ID, i.node.GetLeader(group.ControlID), systemUptime.getUptime())
		if time.Since(lastTime) < interval || !isRepairer || !i.successors.HasServingRecord() {
			continue
		}
		message := ""
		if err := i.locations.Repair(ctx, i.listVoters()); err != nil && ctx.Err() == nil {
			if message = err.Error(); message != lastMessage {
				i.logger.Warn("cannot repair the archive's locations", "error", err)
			}
		}
		lastTime, lastMessage, interval = time.Now(), message, min(2*interval, maxRepairInterval)
		if lastTime.After(nextScrubTime) && areAllCurrent(i.listLocationStates()) {
			nextScrubTime = lastTime.Add(i.scrubLocations(ctx))
		}
	}
}

// scrubLocations returns the delay before the next step.
func (i *instance) scrubLocations(ctx context.Context) time.Duration {
	copiedCount := i.locations.GetCopiedCount()
	stepDelay, err := i.ledgerArchive.ScrubLocations(ctx, i.locations, time.Now())
	if copiedCount = i.locations.GetCopiedCount() - copiedCount; copiedCount > 0 {
		i.logger.Warn("replaced missing or damaged copies in the archive; run 'quorate archive repair' to check all others now", "copy_count", copiedCount)
	}
	if err != nil && ctx.Err() == nil {
		i.logger.Error("cannot verify the archive's older objects", "error", err)
	}
	return stepDelay
}

func (i *instance) listVoters() quorumstore.Voters {
	voters := quorumstore.Voters{MayGrow: version.ArchiveLocations.AppliesAt(i.node.GetRecordedProtocolVersion())}
	liveness := i.node.GetLiveness()
	for _, member := range i.node.Describe().Nodes {
		id := group.NodeID(member.Id)
		voters.All = append(voters.All, id.String())
		if isUp, isKnown := liveness[id]; isUp || !isKnown {
			voters.Live = append(voters.Live, id.String())
		}
	}
	return voters
}

func (i *instance) listLocationStates() (states []quorumstore.State) {
	for _, status := range i.locations.ListStatuses() {
		states = append(states, status.State)
	}
	return states
}

// computeAccessScore counts a member twice, since a location that is joining for one node only is its empty mount point.
func computeAccessScore(states []quorumstore.State) uint32 {
	score, scoreByState := uint32(1), map[quorumstore.State]uint32{quorumstore.StateCurrent: 2, quorumstore.StateBehind: 2, quorumstore.StateJoining: 1}
	for _, state := range states {
		score += scoreByState[state]
	}
	return score
}

func areAllCurrent(states []quorumstore.State) bool {
	return !slices.ContainsFunc(states, func(state quorumstore.State) bool { return state != quorumstore.StateCurrent })
}

// listLocations returns nothing for an archive with one location, whose outage the lease and the frontier report.
func (i *instance) listLocations() (locations []client.ArchiveLocation) {
	statuses := i.locations.ListStatuses()
	if len(statuses) == 1 {
		return nil
	}
	for _, status := range statuses {
		locations = append(locations, client.ArchiveLocation{URL: status.URL, State: string(status.State), Detail: status.Detail})
	}
	return locations
}

func (i *instance) collectLocations(emit emitter) {
	locations := i.listLocations()
	for index, location := range locations {
		number := strconv.Itoa(index + 1)
		emit("archive_location_up", "1 if this node reaches the location, and it counts in quorums.",
			convertBool(location.State == string(quorumstore.StateCurrent) || location.State == string(quorumstore.StateBehind)), "location", number)
		emit("archive_location_current", "1 if the location also has every object, as far as this node knows.",
			convertBool(location.State == string(quorumstore.StateCurrent)), "location", number)
	}
	if len(locations) > 0 {
		emit("archive_repaired_objects_total", "Objects that this node has copied between locations.", float64(i.locations.GetCopiedCount()))
	}
}
