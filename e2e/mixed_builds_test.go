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
	"github.com/nivara-health/quorate/internal/library/version"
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

// A change to the result of an entry that lacks its protocol gate makes the replicas of one build diverge here.
//
//ci:cpus 4
func TestMixedBuildsApplyEntriesAlike(t *testing.T) {
	for _, source := range []release{secondRelease, thirdRelease} {
		t.Run(source.commit, func(t *testing.T) { verifyMixedBuilds(t, source) })
	}
}

//ci:cpus 4
func TestMixedBuildsApplyEntriesOfProtocol4Alike(t *testing.T) { verifyMixedBuilds(t, fourthRelease) }

//ci:cpus 4
func TestMixedBuildsApplyEntriesOfProtocol5Alike(t *testing.T) { verifyMixedBuilds(t, fifthRelease) }

var tenantTokenArguments = []string{"token", "create", "clinic", "--role", "submit", "--tenant", "r01/P"}

// requireNoCallersBeforeUpgrade holds whichever build takes the request or leads the control group.
func requireNoCallersBeforeUpgrade(t *testing.T, cluster *devCluster, source release) {
	if version.Callers.AppliesAt(source.protocolVersion) {
		return
	}
	require.Regexp(t, `needs protocol version 4|unknown object member name "tenant"`, cluster.runClientCommand(t, 1, tenantTokenArguments...).stderr)
	require.Regexp(t, `need protocol version 4|unknown import "get_caller"`, cluster.runClientCommand(t, 1, "module", "deploy", clinicsDirectory).stderr)
}

func verifyMixedBuilds(t *testing.T, source release) {
	const burstsPerPhase = 60
	released, installedPath, directory := buildRelease(t, source), filepath.Join(t.TempDir(), "quorate"), t.TempDir()
	installBinary(t, released, installedPath)
	cluster, connection := startDevBinary(t, installedPath, directory,
		"--base-port", strconv.Itoa(reserveBasePort(t)), "--partitions", "4", "--dedup-retention", "1m")
	moduleDirectories := []string{transferload.StatementsDirectory, transferload.TransfersDirectory, referenceload.ModuleDirectory}
	for _, name := range callload.ModuleNames {
		moduleDirectories = append(moduleDirectories, filepath.Join(callload.Directory, name))
	}
	for _, moduleDirectory := range moduleDirectories {
		cluster.runClientCommand(t, 0, "module", "deploy", filepath.Join(filepath.Dir(released), moduleDirectory))
	}
	var ids []string
	for index := range 16 {
		ids = append(ids, fmt.Sprintf("r%02d/A%d", index%4, index))
	}
	load := &featureLoad{random: rand.New(rand.NewPCG(1, 2)), transfers: transferload.New(ids), prices: referenceload.New(ids)}
	for _, command := range load.transfers.ListSetupCommands() {
		submitAccepted(t, connection, command.Module, command.Handler, command.JSON)
	}
	runPhase := func(arguments ...string) {
		cluster.runClientCommand(t, 0, arguments...)
		for range burstsPerPhase {
			load.submitBurst(t, connection)
		}
		requireNoRebuild(t, directory)
	}

	if source.protocolVersion < thirdRelease.protocolVersion {
		upgradeToThirdRelease(t, cluster, installedPath)
	}
	installBinary(t, executable, installedPath)
	runPhase("cluster", "restart", "--node", "n1")
	runPhase("feed", "enable")
	requireNoCallersBeforeUpgrade(t, cluster, source)
	runPhase("cluster", "restart", "--node", "n2")
	runPhase("module", "deploy", filepath.Join("..", transferload.TransfersDirectory))
	runPhase("cluster", "restart", "--node", "n3")
	runPhase("effects", "pause")
	runPhase("effects", "resume")
	runPhase("cluster", "restart", "--node", "n4")
	runPhase("feed", "disable")
	runPhase("cluster", "restart")
	requireNoCallersBeforeUpgrade(t, cluster, source)
	runPhase("cluster", "finalize-upgrade")
	cluster.runClientCommand(t, 0, tenantTokenArguments...)
	fixtureCluster{t, directory}.waitForArchive(connection)
	requireNoRebuild(t, directory)
}
