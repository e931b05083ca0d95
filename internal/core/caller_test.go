package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/version"
)

var (
	clinicB  = wire.NewCaller("bob", "b/1", []string{"submit"})
	clinicC  = wire.NewCaller("carol", "c/1", []string{"submit"})
	service  = wire.NewCaller("service", "", []string{"submit"})
	approver = wire.NewCaller("approver", "", []string{"submit", "script:approver"})
	operator = wire.NewCaller("operator", "", []string{"admin"})
)

// deployRequirements deploys a version of module in which the second entity's ID is the tenant of run2 and read2. change may be nil.
func (c *testCluster) deployRequirements(module, versionName string, change func(handler *wire.Handler)) {
	c.deployArtifact(c.buildArtifact(versionName, func(manifest *wire.Manifest) {
		manifest.Module = module
		coretest.AddTargets(manifest, "script")
		if coretest.AddImports(manifest); module == "script" {
			coretest.AddImports(manifest, "inner")
		}
		coretest.AddRejectionHandler(manifest, "script")
		for _, handler := range manifest.Handlers {
			if handler.Name == "run2" || handler.Name == "read2" {
				handler.TenantField = "id1"
			}
			if change != nil {
				change(handler)
			}
		}
	}))
}

func newTenantCluster(t *testing.T, partitions ...group.ID) *testCluster {
	c := newTestCluster(t, partitions...)
	c.checksInvariants = true
	c.deployRequirements("inner", "i1", nil)
	c.deployRequirements("script", "s1", nil)
	return c
}

// requireApprover gives the handler run1 a required role.
func requireApprover(handler *wire.Handler) {
	if handler.Name == "run1" {
		handler.RequiredRoles = []string{"script:approver"}
	}
}

// submitItemAs applies item on the partition of home, and delivers no message.
func (c *testCluster) submitItemAs(caller wire.Caller, home string, item *corepb.Item) state.Result {
	c.callers, item.CallerNumber = [][]byte{operator, caller}, 2
	defer func() { c.callers = nil }()
	return c.applyItems(c.placement.GetPartition(home), item)[0]
}

func (c *testCluster) executeAs(caller wire.Caller, command *wire.Command) state.Result {
	result := c.submitItemAs(caller, command.Home, makeCommandItem(command))
	c.deliverAll()
	return c.getFinalResult(command.Home, result)
}

func (c *testCluster) runAs(caller wire.Caller, script string, entityIDs ...string) string {
	return c.formatResult(c.executeAs(caller, c.newCommand(script, entityIDs...)))
}

var tenantPlacements = [][]group.ID{{0, 0, 0}, {0, 1, 1}, {0, 1, 2}, {0, 0, 1}}

func TestTenantRunsOnlyHandlersThatNameIt(t *testing.T) {
	for _, partitions := range tenantPlacements {
		c := newTenantCluster(t, partitions...)
		rows := c.readRows()
		for _, entityIDs := range [][]string{{"a/1", "c/1"}, {"a/1", "b/10"}, {"a/1", "b/"}, {"b/1"}, {"b/1", "a/1"}, {"a/1", "b/1", "c/1"}} {
			require.Equal(t, wire.Code_CODE_FORBIDDEN, c.executeAs(clinicB, c.newCommand("add:a/1:a", entityIDs...)).Code, entityIDs)
			query := coretest.NewQuery("get:a/1:a", entityIDs...)
			result, isLocal := c.partitions[c.placement.GetPartition(query.Home)].RunQuery(query, clinicB, c.unixNanos, audit.Hash{})
			require.True(t, isLocal)
			require.Equal(t, wire.Code_CODE_FORBIDDEN, result.Code)
			require.Equal(t, result, c.submitItemAs(clinicB, query.Home, &corepb.Item{Operation: &corepb.Item_Query{Query: query}}))
		}
		require.Equal(t, rows, c.readRows())
		require.Equal(t, "1 bob", c.runAs(clinicB, "add:a/1:a echo:$subject", "a/1", "b/1"))
		require.Equal(t, "2 service", c.runAs(service, "add:a/1:a echo:$subject", "a/1", "c/1"))

		query := coretest.NewQuery("get:c/1:a echo:$subject", "a/1", "b/1")
		result := c.submitItemAs(clinicB, query.Home, &corepb.Item{Operation: &corepb.Item_Query{Query: query}})
		c.deliverAll()
		require.Equal(t, "- bob", c.formatResult(c.getFinalResult(query.Home, result)))
		c.requireReplayMatches()
	}
}

func TestHandlerRequiresItsRoles(t *testing.T) {
	c := newTenantCluster(t, 0)
	c.deployRequirements("script", "s2", requireApprover)
	for _, caller := range []wire.Caller{service, nil} {
		require.Equal(t, wire.Code_CODE_FORBIDDEN, c.executeAs(caller, c.newCommand("add:a/1:a", "a/1")).Code)
	}
	command := c.newCommand("add:a/1:a", "a/1")
	require.Equal(t, "1", c.formatResult(c.executeAs(approver, command)))
	require.Equal(t, wire.Code_CODE_FORBIDDEN, c.executeAs(service, command).Code, "a retry needs the role too")
	require.Equal(t, "2", c.runAs(operator, "add:a/1:a", "a/1"))
}

func TestRetryOfAnotherTenantIsAnsweredLikeANewCommand(t *testing.T) {
	for _, partitions := range tenantPlacements {
		c := newTenantCluster(t, partitions...)
		command := c.newCommand("add:a/1:a", "a/1", "b/1")
		changed := coretest.NewCommand(command.Id, "add:a/1:b", "a/1", "b/1")
		invalid := coretest.NewCommand(command.Id, "add:a/1:a", "a/1", "b/1")
		invalid.Handler = "missing"
		listAnswers := func() (answers []state.Result) {
			for _, probe := range []*wire.Command{command, changed, invalid} {
				answers = append(answers, c.submitItemAs(clinicC, probe.Home, makeCommandItem(probe)))
			}
			return answers
		}
		unused := listAnswers()
		require.Equal(t, wire.Code_CODE_FORBIDDEN, unused[0].Code)
		first := c.submitItemAs(clinicB, command.Home, makeCommandItem(command))
		require.Equal(t, unused, listAnswers(), "while the attempt is undecided")
		c.deliverAll()
		require.Equal(t, "1", c.formatResult(c.getFinalResult(command.Home, first)))
		require.Equal(t, unused, listAnswers())

		own := c.executeAs(clinicC, coretest.NewCommand(command.Id, "add:a/1:a", "a/1", "c/1"))
		require.Equal(t, state.NewRefusal(wire.Code_CODE_ID_CONFLICT, "command ID was used with a different request"), own)
		for _, caller := range []wire.Caller{clinicB, service} {
			retry := c.executeAs(caller, command)
			require.True(t, retry.Replayed)
			require.Equal(t, "1", c.formatResult(retry))
		}
	}
}

func TestRollbackToAVersionWithoutTenantsKeepsOnlyRetries(t *testing.T) {
	c := newTenantCluster(t, 0, 1, 2)
	decided, pending := c.newCommand("add:a/1:a", "a/1", "b/1"), c.newCommand("add:a/2:a", "a/2", "b/1")
	receipt := c.executeAs(clinicB, decided).Record.Receipt.CloneVT()
	attempt := c.submitItemAs(clinicB, pending.Home, makeCommandItem(pending)).PendingAttempt
	c.deployRequirements("script", "s0", func(handler *wire.Handler) { handler.TenantField = "" })

	require.Equal(t, state.Result{PendingAttempt: attempt, Replayed: true}, c.submitItemAs(clinicB, pending.Home, makeCommandItem(pending)))
	require.Equal(t, wire.Code_CODE_FORBIDDEN, c.submitItemAs(clinicC, pending.Home, makeCommandItem(pending)).Code)
	require.Equal(t, wire.Marshal(receipt), wire.Marshal(c.executeAs(clinicB, decided).Record.Receipt))
	require.Equal(t, wire.Code_CODE_FORBIDDEN, c.executeAs(clinicC, decided).Code)
	require.Equal(t, wire.Code_CODE_FORBIDDEN, c.executeAs(clinicB, c.newCommand("add:a/1:a", "a/1", "b/1")).Code)

	// A command of another token that has run without a tenant field is no tenant's.
	others := c.newCommand("add:a/1:a", "a/1", "b/1")
	require.Equal(t, "2", c.formatResult(c.executeAs(service, others)))
	require.Equal(t, wire.Code_CODE_FORBIDDEN, c.executeAs(clinicB, others).Code)

	// Forbidden would say that it has not run.
	c.advanceTime(2 * retention)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.executeAs(clinicB, decided).Code)
}

func TestSendsTimersCallsAndCallbacksInheritTheCaller(t *testing.T) {
	for _, partitions := range tenantPlacements {
		c := newTenantCluster(t, partitions...)
		c.applyFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)
		var treeSizes []uint64
		for _, partition := range c.partitions {
			treeSizes = append(treeSizes, partition.GetTree().GetSize())
		}
		// The undeclared read restarts the attempt, and the last send is rejected.
		script := "get:c/2:b emit:a/1:k timer:a/1:t:5000:echo.1 send:c/1+b/1:script:add.c/1.a,get.a/3.b send:c/1:script:fail.c/1" +
			formatCall("inner/run1", "echo:$subject")
		command := c.newCommand(script, "a/1", "b/1")
		result := c.executeAs(clinicB, command)
		require.Equal(t, "- bob", c.formatResult(result))
		require.Equal(t, clinicB, c.readReceiptLeaf(command, result).Caller)
		for range 4 {
			for id := range group.ID(len(c.partitions)) {
				c.reopen(id)
			}
			c.runSendsFor(5 * time.Second)
		}
		c.requireNoSends()
		require.Equal(t, clinicB, wire.Caller(c.listIntents(0, true)[0].Caller))
		c.settleAll()

		countByKind := map[audit.LeafKind]int{}
		for index, partition := range c.partitions {
			for leafIndex := treeSizes[index]; leafIndex < partition.GetTree().GetSize(); leafIndex++ {
				leaf, expected := c.readParsedLeaf(group.ID(index), leafIndex), clinicB
				if countByKind[leaf.Kind]++; leaf.Kind == audit.KindParticipant {
					expected = nil
				}
				require.Equal(t, expected, leaf.Caller, "%v in %v", leaf.Kind, partitions)
			}
		}
		// The command, two sends, the timer and the notice of the rejection.
		require.Equal(t, []int{5, 1}, []int{countByKind[audit.KindCommand], countByKind[audit.KindEffectResult]})

		var blocks [][]byte
		c.partitions[0].ledger.GetChangeLog().ScanBlocks(treeSizes[0], func(_ feed.BlockHeader, block []byte) bool {
			blocks = append(blocks, append([]byte{}, block...))
			return true
		})
		require.NotEmpty(t, blocks)
		for record, err := range feed.DecodeBlocks(blocks, treeSizes[0]) {
			require.NoError(t, err)
			require.Equal(t, clinicB, record.Caller)
		}
		c.requireReplayMatches()
	}
}

func TestCallbackReadsTheCallerOfItsIntent(t *testing.T) {
	c := newTenantCluster(t, 0)
	c.runAs(clinicB, "emit:a/1:k", "a/1", "b/1")
	result := newResult(c.listIntents(0, true)[0], outcomeApplied)
	result.ResponseBody = []byte("$subject")
	c.applyResults(0, result)
	require.Equal(t, "bob", c.run("get:a/1:body", "a/1"))
}

func TestCalleesAndReceiversApplyWhatTheyDeclare(t *testing.T) {
	c := newTenantCluster(t, 0, 1, 2)
	c.deployRequirements("inner", "i2", requireApprover)
	call := formatCall("inner/run1", "add:a/1:a")
	require.Equal(t, "forbidden", c.runAs(clinicB, call, "a/1", "b/1"))
	require.Equal(t, "1", c.runAs(approver, call, "a/1", "b/1"))

	rejection := c.executeAs(clinicB, c.newCommand("send:a/1+c/1:script:add.c/1.a", "a/1", "b/1")).Record.Rejection
	require.Equal(t, "request for script/run2: field id1 is not the caller's tenant", rejection.GetMessage())

	// A send that has been accepted is not lost to a later requirement.
	c.runAs(clinicB, "timer:b/1:t:5000:add.b/1.a", "a/1", "b/1")
	c.deployRequirements("script", "s2", requireApprover)
	c.runSendsFor(6 * time.Second)
	c.requireNoSends()
	require.Equal(t, "1", c.runAs(operator, "get:b/1:a", "b/1"))
}

func TestPartitionBelowProtocol4ReadsForNoTenant(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0)
	c.deployRequirements("inner", "i1", nil)
	c.deployRequirements("script", "s1", nil)
	query := coretest.NewQuery("echo:[$subject]", "a/1", "b/1")
	result, _ := c.partitions[0].RunQuery(query, clinicB, c.unixNanos, audit.Hash{})
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, result.Code)
	result, _ = c.partitions[0].RunQuery(query, service, c.unixNanos, audit.Hash{})
	require.Equal(t, "[]", c.formatResult(result))
}

func TestEntryWithAnUnlistedCallerIsAFault(t *testing.T) {
	c := newTestCluster(t, 0)
	item := makeCommandItem(c.newCommand("add:a/1:a", "a/1"))
	item.CallerNumber = 1
	index := uint64(len(c.partitions[0].log) + 1)
	_, err := c.partitions[0].Apply(group.Entry{Index: index, Data: wire.Marshal(&corepb.Entry{Version: version.Fourth, Items: []*corepb.Item{item}})})
	require.ErrorContains(t, err, fmt.Sprintf("entry %d: item 0 has caller_number 1", index))
}

// The partitions of a node share their workspaces, so anything that one run leaves there differs between replicas.
func TestRefusedCallLeavesNoCalleeInTheNextLeaf(t *testing.T) {
	c := newTenantCluster(t, 0)
	c.deployRequirements("inner", "i2", requireApprover)
	refused := c.newCommand(formatCall("inner/run1", "add:a/1:a"), "a/1", "b/1")
	result := c.executeAs(clinicB, refused)
	require.Equal(t, "forbidden", c.formatResult(result))
	require.Len(t, c.readReceiptLeaf(refused, result).CalleeCodeHashes, 1)

	next := c.newCommand("add:a/1:a", "a/1", "b/1")
	require.Empty(t, c.readReceiptLeaf(next, c.executeAs(clinicB, next)).CalleeCodeHashes)
}
