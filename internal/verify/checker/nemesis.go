package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/protocol/storage/faultdisk"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// faultKind is one kind of fault. inject returns once it has undone the fault.
type faultKind struct {
	name string
	// isBackground marks a fault that stops no replica, and so overlaps with the others.
	isBackground bool
	inject       func(*injection, context.Context) error
}

// These faults need settings for the whole run.
const (
	faultSnapshot      = "snapshot"
	faultRollbackState = "rollback-state"
	faultGatewayForget = "gateway-forget"
)

var faultKinds = []faultKind{
	{"kill", false, (*injection).killMinority},
	{"pause", false, (*injection).pauseMinority},
	{"partition", false, (*injection).isolateMinority},
	{"one-way", false, (*injection).cutOneWay},
	{"truncate", false, (*injection).truncateExecutedEntries},
	{"wipe", false, (*injection).wipeMinority},
	{"corrupt", false, (*injection).corruptMinority},
	{"rollback", false, (*injection).rollBackMinority},
	{"kill-all", false, (*injection).killAll},
	{"kill-all-damaged", false, (*injection).killAllAndDamage},
	{"restart-processes", false, (*injection).restartProcesses},
	{"power-loss", false, (*injection).cutAllPower},
	{"slow-disk", false, impairDisk(faultdisk.FaultSlow)},
	{"stuck-disk", false, impairDisk(faultdisk.FaultStuck)},
	{"stuck-state", false, impairDisk(faultdisk.FaultStuckState)},
	{"full-disk", false, impairDisk(faultdisk.FaultFull)},
	{faultRollbackState, false, (*injection).rollBackState},
	{"rollback-lagging", false, (*injection).rollBackWithLaggingPeers},
	{faultSnapshot, false, (*injection).interruptSnapshots},
	{"restart-rejoin", false, (*injection).restartDuringRejoin},
	{"restart-cold-start", false, (*injection).restartDuringColdStart},
	{faultGatewayForget, false, (*injection).pauseUntilKeysExpire},
	{"effects-pause", false, (*injection).pauseEffectsDuringLeaderPause},
	{faultRegion, false, (*injection).loseRegions},
	{faultRegionLink, false, (*injection).impairRegions},
	{faultDeploy, true, (*injection).deployModules},
	{faultArchiveLocation, true, (*injection).impairArchiveLocation},
	{"clock", true, (*injection).stepClock},
	{"clock-all", true, (*injection).stepAllClocks},
	{"gateway-limit", true, (*injection).limitGatewayRate},
	{"gateway-drop", true, (*injection).dropGatewayReplies},
	{"gateway-down", true, (*injection).takeGatewayDown},
	{"gateway-errors", true, (*injection).returnGatewayErrors},
}

// GetFaultNames returns the name of every fault.
func GetFaultNames() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return append(names, faultReference, faultJobs, faultExpiry, faultRestore, faultRestoreBacklog, faultRestoreLatest)
}

// injection is one occurrence of a fault.
type injection struct {
	*runner
	random  *rand.Rand
	details []string
}

// injectFaults injects the selected faults of one class, one at a time, in
// shuffled rounds. It stops after deadline, but not before each has run once.
// The next node fault waits until every replica has caught up, so that absent
// and old replicas never add up to a majority.
func (r *runner) injectFaults(ctx context.Context, isBackground bool, deadline time.Time) error {
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool {
		return kind.isBackground != isBackground || !slices.Contains(r.Faults, kind.name)
	})
	schedule := rand.New(rand.NewPCG(r.Seed, uint64(len(kinds))))
	for count := 0; len(kinds) > 0 && (count < len(kinds) || time.Now().Before(deadline)); count++ {
		if count%len(kinds) == 0 {
			schedule.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		current := &injection{runner: r, random: rand.New(rand.NewPCG(r.Seed, schedule.Uint64()))}
		if err := current.injectFault(ctx, kinds[count%len(kinds)]); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) injectFault(ctx context.Context, kind faultKind) error {
	if !delay.SleepFor(ctx, i.drawDuration()/2) {
		return context.Cause(ctx)
	}
	fault := &Fault{Name: kind.name, Start: i.recorder.getElapsed()}
	err := kind.inject(i, ctx)
	if err == nil && !kind.isBackground {
		err = i.waitForRecovery(ctx)
	}
	fault.Detail = strings.Join(i.details, "; ")
	i.recordFault(fault)
	if err != nil {
		return fmt.Errorf("fault %s (%s): %w", fault.Name, fault.Detail, err)
	}
	return nil
}

// recordFault records a fault that has just ended.
func (r *runner) recordFault(fault *Fault) {
	fault.End = r.recorder.getElapsed()
	appendRecord(r.recorder, &r.recorder.history.Faults, fault)
	r.printLine("%6.1f s to %5.1f s  %-16s  %s", fault.Start.Seconds(), fault.End.Seconds(), fault.Name, fault.Detail)
}

func (r *runner) waitForRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, errors.New("no recovery within "+recoveryTimeout.String()))
	defer cancel()
	return r.cluster.WaitUntilServing(ctx)
}

// drawDuration returns between a tenth of Options.FaultDuration and all of it.
func (i *injection) drawDuration() time.Duration {
	return time.Duration((0.1 + 0.9*i.random.Float64()) * float64(i.FaultDuration))
}

func (i *injection) holdFault(ctx context.Context) { delay.SleepFor(ctx, i.drawDuration()) }

func (i *injection) addDetail(format string, arguments ...any) {
	i.details = append(i.details, fmt.Sprintf(format, arguments...))
}

// drawNodes splits the nodes into count random ones and the rest. Every node leads some partitions.
func (i *injection) drawNodes(count int) (selected, others []*localcluster.Node) {
	nodes := slices.Clone(i.cluster.Nodes)
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	var names []string
	for _, node := range nodes[:count] {
		names = append(names, node.Name)
	}
	i.addDetail("%s", strings.Join(names, ", "))
	return nodes[:count], nodes[count:]
}

func (i *injection) drawMinority() (minority, majority []*localcluster.Node) {
	return i.drawNodes(1 + i.random.IntN((len(i.cluster.Nodes)-1)/2))
}
