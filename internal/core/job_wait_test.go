package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/jobs"
)

// newTenantJobCluster lets tenants run scripts on the entities that have their name. No row is visited yet.
func newTenantJobCluster(t *testing.T) *jobCluster {
	c := newJobCluster(t, 0, 1)
	c.controlIndex, c.mayVisitRows = c.controlIndex+1, false
	c.deployChanged(coretest.JobVersionPrefix+"tenants", c.controlIndex, func(manifest *wire.Manifest) {
		coretest.AddJobs(manifest)
		manifest.Handlers[2].TenantField = "id0"
	})
	return c
}

func (c *testCluster) runAsTenant(tenant, script string) string {
	c.callers = [][]byte{wire.NewCaller("clinic", tenant, []string{"submit"})}
	command := c.newCommand(script, tenant)
	item := makeCommandItem(command)
	item.CallerNumber = 1
	return describeResult(c.applyItems(c.placement.GetPartition(command.Home), item)[0])
}

func (c *jobCluster) startAsTenant(tenant, jobID string) {
	require.Empty(c.t, c.runAsTenant(tenant, "start:table:"+jobID+":"+countVisit))
	c.runFor(60 * time.Millisecond)
}

func TestWaitingRunsTakeNoTimerAndTenantsTakeTurns(t *testing.T) {
	c := newTenantJobCluster(t)
	for index := range jobs.MaxRunCount {
		c.startAsTenant(fmt.Sprint("a/running", index), "j")
	}
	for index := range 5 {
		c.startAsTenant("a/busy", fmt.Sprint("j", index))
	}
	c.startAsTenant("a/other", "j")
	c.requireNoSends()
	c.reopen(0)

	// Each cancellation frees one slot.
	for _, keys := range [][2]string{{"j/a/running0", "j0/a/busy"}, {"j0/a/busy", "j/a/other"}, {"j/a/other", "j1/a/busy"}} {
		require.Nil(t, c.getJob("table/" + keys[1]).Jobs[0].Run)
		c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "table/"+keys[0])
		c.runFor(60 * time.Millisecond)
		require.NotNil(t, c.getJob("table/" + keys[1]).Jobs[0].Run, keys[1])
	}
	c.mayVisitRows = true
	c.runFor(time.Second)
	require.NotNil(t, c.getJob("table/j4/a/busy").Jobs[0].Run)
	c.requireNoRuns()
	c.requireReplayMatches()
}

func TestPausedOrCancelledRunLeavesItsTurnToTheNext(t *testing.T) {
	c := newTenantJobCluster(t)
	for index := range jobs.MaxRunCount {
		c.startAsTenant(fmt.Sprint("a/running", index), "j")
	}
	for _, jobID := range []string{"cancelled", "paused", "kept", "stopped"} {
		c.startAsTenant("a/busy", jobID)
	}
	c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "table/cancelled/a/busy")
	c.operate(0, wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, "table/paused/a/busy")
	c.runAsTenant("a/busy", "stop:table:stopped")
	c.runFor(60 * time.Millisecond)
	c.mayVisitRows = true
	c.runFor(time.Second)
	for jobID, expectedCount := range map[string]uint64{"cancelled": 0, "paused": 0, "kept": 1, "stopped": 0} {
		require.Equal(t, expectedCount, c.getJob("table/" + jobID + "/a/busy").Jobs[0].RunCount, jobID)
	}
	c.operate(0, wire.EffectAction_EFFECT_ACTION_RESUME_JOB, "table/paused/a/busy")
	c.runFor(time.Second)
	c.requireCompletion("paused", "0/0/false/clinic")
	c.requireNoRuns()
}

func TestPausedRunHoldsNoSlotOfItsModule(t *testing.T) {
	c := newTenantJobCluster(t)
	operate := func(action wire.EffectAction, key string) {
		c.operate(0, action, "table/"+key)
		c.runFor(60 * time.Millisecond)
	}
	requireRun := func(key string, hasRun bool) {
		t.Helper()
		require.Equal(t, hasRun, c.getJob("table/" + key).Jobs[0].Run != nil, key)
	}
	for index := range jobs.MaxRunCount {
		c.startAsTenant(fmt.Sprint("a/running", index), "j")
	}
	c.startAsTenant("a/running0", "next")
	c.startAsTenant("a/waiting", "j")
	operate(wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, "j/a/running0")
	requireRun("j/a/waiting", true)
	requireRun("next/a/running0", false)
	operate(wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, "j/a/running1")
	c.startAsTenant("a/later", "j")
	requireRun("j/a/later", true)

	// Neither the end of a paused run nor that of a run beyond the limit frees a slot.
	operate(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "j/a/running0")
	operate(wire.EffectAction_EFFECT_ACTION_RESUME_JOB, "j/a/running1")
	operate(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "j/a/running2")
	requireRun("next/a/running0", false)
	operate(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "j/a/running3")
	requireRun("next/a/running0", true)
	c.mayVisitRows = true
	c.runFor(time.Second)
	c.requireNoRuns()
	c.requireReplayMatches()
}
