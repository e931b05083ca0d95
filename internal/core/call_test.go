package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/sdk/limits"
)

// The modules of these tests share an entity type, which a deployment would refuse. A callee can
// therefore overwrite its caller's rows, which is the hardest case for a savepoint.

var formatCall = coretest.FormatCall

func (c *testCluster) buildArtifact(version string, change func(*wire.Manifest)) *wire.Artifact {
	artifact, manifest := coretest.NewArtifact(version), &wire.Manifest{}
	require.NoError(c.t, manifest.UnmarshalVT(artifact.Manifest))
	change(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	return artifact
}

func (c *testCluster) buildCaller(module, version string, callees ...string) *wire.Artifact {
	return c.buildArtifact(version, func(manifest *wire.Manifest) {
		manifest.Module = module
		coretest.AddTargets(manifest, "script")
		coretest.AddImports(manifest, callees...)
	})
}

// deployArtifact stages artifact everywhere, and activates it on all partitions but laggingPartitions.
func (c *testCluster) deployArtifact(artifact *wire.Artifact, laggingPartitions ...group.ID) audit.Hash {
	codeHash := execution.ComputeCodeHash(artifact)
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
	c.lastSerial++
	activation := &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2, ControlIndex: c.lastSerial}
	for id := range group.ID(len(c.partitions)) {
		require.Zero(c.t, c.applyItems(id, &corepb.Item{Operation: &corepb.Item_StageModule{StageModule: stage}})[0])
		if !slices.Contains(laggingPartitions, id) {
			c.applyItems(id, &corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: activation}})
		}
	}
	return codeHash
}

type callingCluster struct {
	*testCluster
	middleHash, innerHash audit.Hash
}

// newCallingCluster has the modules script, middle and inner, each of which can call the later ones.
func newCallingCluster(t require.TestingT, partitions ...group.ID) callingCluster {
	c := newTestCluster(t, partitions...)
	innerHash := c.deployArtifact(c.buildCaller("inner", "i1"))
	middleHash := c.deployArtifact(c.buildCaller("middle", "m1", "inner"))
	c.deployArtifact(c.buildCaller("script", "s1", "middle", "inner"))
	return callingCluster{c, middleHash, innerHash}
}

func (c *testCluster) readLastCallees(id group.ID) []audit.Hash {
	tree := c.partitions[id].GetTree()
	proof, err := tree.Prove(tree.GetSize()-1, tree.GetSize())
	require.NoError(c.t, err)
	leaf, err := audit.ParseLeaf(proof.Leaf)
	require.NoError(c.t, err)
	return leaf.CalleeCodeHashes
}

func (c *testCluster) requireBrokenRule(expectedMessage, script string) {
	rejection := c.execute(c.newCommand(script, "a/1")).Record.Rejection
	require.Equal(c.t, execution.RejectionHandlerError, rejection.GetCode(), expectedMessage)
	require.Contains(c.t, rejection.Message, expectedMessage)
}

// drawCallTree returns a script with nested calls, and one without calls that has only the changes that last.
func drawCallTree(t *rapid.T, callees []string) (script, inlined string) {
	for range rapid.IntRange(1, 7).Draw(t, "stepCount") {
		if index := rapid.IntRange(0, 4).Draw(t, "calleeIndex"); index < len(callees) {
			nested, nestedInlined := drawCallTree(t, callees[index+1:])
			ending := rapid.SampledFrom([]string{"", "", " fail:a/1", " panic"}).Draw(t, "ending")
			if script += formatCall(callees[index]+"/run1", nested+ending); ending == "" {
				inlined += nestedInlined
			}
			continue
		}
		step := fmt.Sprintf(" %s:%s:%d", rapid.SampledFrom([]string{"add", "add", "delete"}).Draw(t, "verb"),
			rapid.SampledFrom([]string{"a/1", "a/2", "b/1", "c/1"}).Draw(t, "entity"), rapid.IntRange(0, 5).Draw(t, "key"))
		script, inlined = script+step, inlined+step
	}
	return script, inlined
}

func TestCallsEqualTheirInlinedChangesUnderAnyPlacementAndInParallel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCallingCluster(t, rapid.SampledFrom([][]group.ID{{0, 0, 0}, {0, 0, 1}, {0, 1, 2}}).Draw(t, "placement")...)
		expected := newTestCluster(t, 0, 0, 0)
		var commands []*wire.Command
		var items []*corepb.Item
		for index := range rapid.IntRange(1, 4).Draw(t, "commandCount") {
			script, inlined := drawCallTree(t, []string{"middle", "inner"})
			for key := range rapid.SampledFrom([]int{0, runner.MaxUnindexedWriteCount - 1}).Draw(t, "paddingCount") {
				script = fmt.Sprintf("delete:a/1:padding%d %s", key, script)
			}
			commands = append(commands, c.newCommand(script, fmt.Sprintf("a/home%d", index)))
			items = append(items, makeCommandItem(commands[index]))
			if c.execute(commands[index]).Record.Rejection != nil {
				t.Skip("the script has too many undeclared reads")
			}
			expected.run("version:a/1"+inlined, "a/1")
		}
		require.Equal(t, expected.readRows(), c.readRows())
		c.requireIdle()
		c.requireReplayMatches()

		parallel := newCallingCluster(t, 0, 0, 0)
		parallel.partitions[0].runner.Workers = goroutineWorkers(3)
		parallel.applyItems(0, items...)
		require.Equal(t, expected.readRows(), parallel.readRows())
		parallel.requireReplayMatches()
	})
}

func TestRejectedCallDiscardsOnlyItsIntentsSendsAndTimers(t *testing.T) {
	for _, partitions := range [][]group.ID{{0, 0}, {1, 0}} {
		c := newCallingCluster(t, partitions...)
		discarded := "emit:b/1:reused send:b/1:script:add.b/1.discarded cancel:b/1:kept timer:b/1:new:5:add.b/1.discarded"
		require.Equal(t, "rejected handler_panic", c.run(
			formatCall("inner/run1", "emit:b/1:first send:b/1:script:add.b/1.a timer:b/1:kept:5:add.b/1.a")+
				formatCall("middle/run1", formatCall("inner/run1", discarded)+"fail:b/1")+
				formatCall("inner/run1", discarded+" panic")+
				formatCall("inner/run1", "emit:b/1:reused send:b/1:script:add.b/1.a"), "a/1"))
		c.runSendsFor(time.Second)
		c.requireNoSends()
		require.Equal(t, "3 -", c.run("get:b/1:a get:b/1:discarded", "b/1"))
		require.Len(t, c.listIntents(0, true), 2)
	}
}

func TestIntentOfACalleeHasItsKeyAndItsCallback(t *testing.T) {
	_, direct := newClusterWithIntent(t)
	for _, entityIDs := range [][]string{{"a/1"}, {"a/1", "b/1"}, {"b/1", "a/1"}, {"b/1"}} {
		c := newCallingCluster(t, 0, 1)
		c.deployArtifact(c.buildCaller("script", coretest.PanickingCallbackVersion, "inner"))
		c.run(formatCall("inner/run1", "emit:a/1:claim"), entityIDs...)
		intent := c.listIntents(0, true)[0]
		require.Equal(t, direct.Key, intent.Key)
		require.Equal(t, c.innerHash[:], intent.CodeHash)
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		require.Equal(t, "1", c.run("get:a/1:applied", "a/1"))
		c.requireBrokenRule("already been emitted", formatCall("inner/run1", "emit:a/1:claim"))
	}
}

func TestEveryLeafOfACommandNamesTheModulesThatRan(t *testing.T) {
	c := newCallingCluster(t, 0, 1, 2)
	rejected := formatCall("inner/run1", "fail:a/1")
	c.run(rejected+formatCall("middle/run1", "add:b/1:a"+rejected), "a/1", "b/1", "c/1")
	for id := range group.ID(3) {
		require.Equal(t, []audit.Hash{c.innerHash, c.middleHash}, c.readLastCallees(id))
	}
	require.Equal(t, "rejected", c.run(formatCall("middle/read1", "get:a/1:a")+"fail:a/1", "a/1"))
	require.Equal(t, []audit.Hash{c.middleHash}, c.readLastCallees(0))
	c.run("add:a/1:a", "a/1")
	require.Empty(t, c.readLastCallees(0))
}

func TestAttemptKeepsTheCalleeVersionsOfItsHome(t *testing.T) {
	c := newCallingCluster(t, 0, 1, 2)
	script := formatCall("middle/run1", formatCall("inner/run1", "version:a/1 get:c/1:undeclared"))
	secondHash := c.deployArtifact(c.buildCaller("inner", "i2"), 1, 2)
	require.Equal(t, "i1 -", c.run(script, "b/1", "a/1"))
	require.Equal(t, "i2 -", c.run(script, "a/1", "b/1"))

	pending := c.submit(c.newCommand(script, "a/1", "b/1"))
	c.deployArtifact(c.buildCaller("middle", "m2"))
	c.deployArtifact(c.buildArtifact("i3", func(manifest *wire.Manifest) { manifest.Module = "inner" }))
	c.reopen(0)
	c.deliverAll()
	require.Equal(t, "i2 -", c.formatResult(c.getFinalResult("account:a/1", pending)))
	require.Equal(t, []audit.Hash{c.middleHash, secondHash}, c.readLastCallees(0))
	require.Contains(t, c.submit(c.newCommand(formatCall("inner/run1", "version:a/1"), "a/1")).Message, "the callee exports no such handler")
	c.requireReplayMatches()
}

func TestDeclaredCallTakesOneAttemptAndDecidesAtTheCallee(t *testing.T) {
	c := newCallingCluster(t, 0, 1)
	c.deployArtifact(c.buildArtifact("s2", func(manifest *wire.Manifest) {
		coretest.AddImports(manifest, "inner")
		for _, handler := range manifest.Handlers[1:] {
			arguments := []*wire.CallArgument{{FieldPath: "id0", Template: "b/{id0}"}}
			handler.Calls = []*wire.CallDeclaration{{ImportName: "inner/run1", EntityCount: 1, Arguments: arguments}}
		}
	}))
	pending := c.submit(c.newCommand("add:a/1:a"+formatCall("inner/run1", "add:b/a/1:other"), "a/1"))
	c.deliver(0, 1)
	require.Equal(t, "1", c.formatResult(c.submit(c.newCommand("get:b/a/1:other", "b/a/1"))))
	c.deliver(1, 0)
	require.Equal(t, "1 1", c.formatResult(c.partitions[0].completions[pending.PendingAttempt]))
}

func TestLockThatACalleeMeetsEndsTheWholeRun(t *testing.T) {
	c := newCallingCluster(t, 0, 1)
	c.submit(c.newCommand("add:a/2:a", "a/2", "b/1"))
	result := c.submit(c.newCommand("add:a/1:a"+formatCall("inner/run1", "get:a/2:a"), "a/1"))
	require.Equal(t, state.Result{Conflict: true, LockedEntity: "account:a/2"}, result)
}

func TestEachCallHasItsOwnSeed(t *testing.T) {
	const script = "put:a/1:seed:$seed get:a/1:seed"
	call := formatCall("inner/run1", script)
	seeds := strings.Fields(newCallingCluster(t, 0).run(script+call+call, "a/1"))
	slices.Sort(seeds)
	require.Len(t, slices.Compact(seeds), 3)
}

func TestCallThatBreaksARuleRejectsTheWholeCommand(t *testing.T) {
	c := newCallingCluster(t, 0)
	const write = "add:a/1:a"
	c.requireBrokenRule("import is not in the module's manifest", write+formatCall("other/run1", write))
	c.requireBrokenRule("a query may not write", write+formatCall("inner/read1", write))
	c.requireBrokenRule("a query may not call the command", formatCall("middle/read1", formatCall("inner/run1", write)))
	c.requireBrokenRule("string is not valid UTF-8", formatCall("inner/run1", "\xff"))

	c.deployArtifact(c.buildCaller("inner", "cyclic", "script", "middle", "absent"))
	for callee, message := range map[string]string{"script": "reenter", "middle": "reenter", "absent": "not deployed"} {
		c.requireBrokenRule(message, formatCall("middle/run1", formatCall("inner/run1", formatCall(callee+"/run1", write))))
	}

	c.deployArtifact(c.buildArtifact("foreign", func(manifest *wire.Manifest) {
		coretest.AddImports(manifest)
		manifest.Module, manifest.EntityTypes[0].Name = "inner", "other"
		for _, handler := range manifest.Handlers {
			for _, entity := range handler.Entities {
				entity.EntityType = "other"
			}
		}
	}))
	for _, step := range []string{"get:a/1:a", "emit:a/1:key", "cancel:a/1:key", "get:a/2:a"} {
		c.requireBrokenRule("entity type is not in the module's manifest", formatCall("inner/run1", step))
		c.requireBrokenRule("entity type is not in the module's manifest", write+formatCall("inner/run1", step))
	}
	require.Empty(t, c.readRows())
}

func TestCallDepthAndModuleCountAreBounded(t *testing.T) {
	c := newTestCluster(t, 0)
	var modules, calls []string
	nestedCalls := []string{"add:a/1:a"}
	for index := range limits.MaxCalleeModuleCount + 1 {
		module := fmt.Sprintf("m%d", index)
		c.deployArtifact(c.buildCaller(module, "v1", modules...))
		modules, calls = append(modules, module), append(calls, formatCall(module+"/run1", "delete:a/1:a"))
		if index <= limits.MaxCallDepth {
			nestedCalls = append(nestedCalls, formatCall(module+"/run1", nestedCalls[index]))
		}
	}
	c.deployArtifact(c.buildCaller("script", "v2", modules...))
	require.Equal(t, "1", c.run(nestedCalls[limits.MaxCallDepth], "a/1"))
	c.requireBrokenRule("nested deeper than 8", nestedCalls[limits.MaxCallDepth+1])
	require.Empty(t, c.run(strings.Join(calls[1:], ""), "a/1"))
	require.Len(t, c.readLastCallees(0), limits.MaxCalleeModuleCount)
	c.requireBrokenRule("more than 15 modules", strings.Join(calls, ""))
}

func TestCandidateReplacesACallee(t *testing.T) {
	c := newCallingCluster(t, 0)
	candidate := c.buildCaller("inner", "i2")
	c.deployArtifact(candidate, 0) // The test's loader reads only staged artifacts.
	c.run(formatCall("middle/run1", formatCall("inner/run1", "version:a/1")), "a/1")
	c.run(formatCall("middle/run1", "version:a/1"), "a/1")
	machine := c.openMachine(0, kvtest.NewStore(), 0)
	var results []string
	require.NoError(t, machine.runner.SetCandidate(candidate, func(comparison *runner.Comparison) {
		results = append(results, string(comparison.Recorded.Outcome.Result), string(comparison.Candidate.Outcome.Result))
	}))
	for _, entry := range c.partitions[0].log {
		_, err := machine.Apply(entry)
		require.NoError(t, err)
	}
	require.Equal(t, []string{"i1", "i2"}, results)
	require.Equal(t, c.partitions[0].GetTree().GetRoot(), machine.GetTree().GetRoot())
}

func TestCommandIsRefusedWhileItsCalleeLacksAnImportedExport(t *testing.T) {
	c := newCallingCluster(t, 0)
	c.deployArtifact(c.buildArtifact("without exports", func(manifest *wire.Manifest) { manifest.Module = "inner" }))
	command := c.newCommand(formatCall("inner/run1", "add:a/1:a"), "a/1")
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.submit(command).Code)
	c.deployArtifact(c.buildCaller("inner", "i2"))
	require.Equal(t, "1", c.formatResult(c.submit(command)))
}
