//go:build long

package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/callload"
	"github.com/nivara-health/quorate/internal/verify/referenceload"
	"github.com/nivara-health/quorate/internal/verify/transferload"
)

// featureLoad draws commands that use transactions, sends, timers, calls and reference tables.
type featureLoad struct {
	random    *rand.Rand
	transfers *transferload.Load
	calls     callload.Load
	prices    *referenceload.Load
}

// submitBurst submits its commands concurrently, so that they share entries and conflict.
func (l *featureLoad) submitBurst(t *testing.T, connection *client.Client) {
	raise := l.prices.CreateRaise(10)
	commands := []client.Command{{Module: referenceload.ModuleName, Name: raise.Handler, Request: raise.JSON}}
	for range 4 {
		transfer := l.transfers.DrawCommand(l.random)
		commands = append(commands, client.Command{Module: transfer.Module, Name: transfer.Handler, Request: transfer.JSON})
	}
	if order := l.calls.DrawRequest(l.random); !order.IsQuery() {
		commands = append(commands, client.Command{Module: order.Module, Name: order.Handler, Request: order.JSON})
	}
	if reader := l.prices.DrawReader(l.random, &referenceload.Session{}); reader.Handler == referenceload.HandlerStamp {
		commands = append(commands, client.Command{Module: referenceload.ModuleName, Name: reader.Handler, Request: reader.JSON})
	}
	failures := make([]error, len(commands))
	var submissions sync.WaitGroup
	for index, command := range commands {
		submissions.Go(func() { _, failures[index] = connection.Submit(t.Context(), command) })
	}
	submissions.Wait()
	require.NoError(t, errors.Join(failures...))
}

// startFeatureLoad deploys the modules of the release whose binary is at releasedPath.
func startFeatureLoad(t *testing.T, cluster *devCluster, connection *client.Client, releasedPath string) *featureLoad {
	moduleDirectories := []string{transferload.StatementsDirectory, transferload.TransfersDirectory, referenceload.ModuleDirectory}
	for _, name := range callload.ModuleNames {
		moduleDirectories = append(moduleDirectories, filepath.Join(callload.Directory, name))
	}
	for _, moduleDirectory := range moduleDirectories {
		cluster.runClientCommand(t, 0, "module", "deploy", filepath.Join(filepath.Dir(releasedPath), moduleDirectory))
	}
	var ids []string
	for index := range 16 {
		ids = append(ids, fmt.Sprintf("r%02d/A%d", index%4, index))
	}
	load := &featureLoad{random: rand.New(rand.NewPCG(1, 2)), transfers: transferload.New(ids), prices: referenceload.New(ids)}
	for _, command := range load.transfers.ListSetupCommands() {
		submitAccepted(t, connection, command.Module, command.Handler, command.JSON)
	}
	return load
}

// A change to the result of an entry that lacks its protocol gate makes the replicas of one build diverge here.
//
//ci:cpus 4
func TestMixedBuildsApplyEntriesOfProtocol5Alike(t *testing.T) {
	const burstsPerPhase = 60
	released, installedPath, directory := buildRelease(t, fifthRelease), filepath.Join(t.TempDir(), "quorate"), t.TempDir()
	installBinary(t, released, installedPath)
	cluster, connection := startDevBinary(t, installedPath, directory,
		"--base-port", strconv.Itoa(reserveBasePort(t)), "--partitions", "4", "--dedup-retention", "1m")
	load, expiry := startFeatureLoad(t, cluster, connection, released), startExpiryLoad(t, cluster, connection, released)
	jobs := startJobLoad(t, cluster, connection, released)
	runPhase := func(arguments ...string) {
		cluster.runClientCommand(t, 0, arguments...)
		for range burstsPerPhase {
			load.submitBurst(t, connection)
			expiry.submitPurchase(t)
		}
		requireNoRebuild(t, directory)
	}

	installBinary(t, executable, installedPath)
	runPhase("cluster", "restart", "--node", "n1")
	runPhase("feed", "enable")
	runPhase("cluster", "restart", "--node", "n2")
	runPhase("module", "deploy", filepath.Join("..", transferload.TransfersDirectory))
	runPhase("cluster", "restart", "--node", "n3")
	runPhase("effects", "pause")
	runPhase("effects", "resume")
	runPhase("cluster", "restart", "--node", "n4")
	runPhase("feed", "disable")
	runPhase("cluster", "restart")
	require.NotZero(t, expiry.countExpiredRows(t), "only the leaders of the release begin deletions")
	jobs.requireRevocationPausesJob(t)
	runPhase("cluster", "finalize-upgrade")
	jobs.requireEveryRunVisitsEveryRow(t)
	expiry.requireAllRowsExpire(t)
	cluster.runClientCommand(t, 0, "expiry", "stop", "purchases")
	fixtureCluster{t, directory}.waitForArchive(connection)
	requireNoRebuild(t, directory)
}
