package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
)

func (c expiringCluster) changeExpiringArtifact(change func(*wire.Manifest)) *wire.Artifact {
	artifact, manifest := coretest.NewExpiringArtifact(1), &wire.Manifest{}
	require.NoError(c.t, manifest.UnmarshalVT(artifact.Manifest))
	change(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	return artifact
}

// expireOnlyNotes leaves the table "rows" without an expiry handler.
func expireOnlyNotes(manifest *wire.Manifest) {
	tables := &manifest.EntityTypes[0].Tables
	*tables = append(*tables, &wire.Table{Name: "notes", Row: (*tables)[0].Row})
	manifest.Expiries[0].Table = "notes"
}

// formatToday returns the date of the cluster's clock.
func (c expiringCluster) formatToday() string {
	return time.Unix(0, c.unixNanos).UTC().Format(time.DateOnly)
}

func (c expiringCluster) requireNoMarks() {
	for _, partition := range c.partitions {
		require.Empty(c.t, readPairs(partition.store, state.DependentPrefix, state.DependentPrefix+1))
	}
}

func TestOwnerIsJudgedAgainAfterItsRoundTrip(t *testing.T) {
	requireSecondJudgement(t, newMarkingCluster)
	requireSecondJudgement(t, newExpiringCluster)
}

func requireSecondJudgement(t *testing.T, newCluster func(*testing.T) expiringCluster) {
	for name, interfere := range map[string]func(c expiringCluster){
		"new time": func(c expiringCluster) {
			c.submit(c.newCommand(fmt.Sprintf("date:a/1:claim:%d:b/1", startUnixSeconds), "a/1"))
		},
		"other dependent": func(c expiringCluster) {
			c.submit(c.newCommand(fmt.Sprintf("date:a/1:claim:%d:b/2", oldUnixSeconds), "a/1"))
		},
		"kept":    func(c expiringCluster) { c.submit(c.newCommand("put:a/1:keep:1", "a/1")) },
		"stopped": func(c expiringCluster) { c.setRetention(0, 0) },
	} {
		c := newCluster(t)
		c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
		c.run("put:b/1:claim:1", "b/1")
		c.setRetention(rowRetention, 0)
		c.runPass(0)
		interfere(c)
		c.deliverAll()
		require.True(t, c.hasRow("a/1", "claim") && c.hasRow("b/1", "claim"), name)
		c.requireNoMarks()
		c.requireIdle()
	}
}

func TestDependentExpiresOnlyOnceItsTableBarsEarlierVersions(t *testing.T) {
	c := newExpiringCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "a/2/notes")
	addNotes := func(manifest *wire.Manifest) {
		tables := &manifest.EntityTypes[0].Tables
		*tables = append(*tables, &wire.Table{Name: "notes"})
	}
	c.deployArtifact(c.changeExpiringArtifact(addNotes))
	noteKey := []byte("raccount:a/2\x00notes\x00claim")
	c.run("put:a/2/notes:claim:1", "a/2")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	require.NotNil(t, c.partitions[0].store.Get(noteKey))
	require.EqualValues(t, 1, c.getExpiry(0).FailedRowCount)

	c.deployArtifact(c.changeExpiringArtifact(func(manifest *wire.Manifest) {
		addNotes(manifest)
		manifest.Expiries = append(manifest.Expiries, &wire.TableExpiry{EntityType: "account", Table: "notes", Handler: "expire"})
	}))
	c.runPass(0)
	require.Nil(t, c.partitions[0].store.Get(noteKey))
	c.deployArtifact(c.changeExpiringArtifact(addNotes)) // The control group has lost its catalog.
	require.Contains(t, c.execute(c.newCommand("echo:x", "a/2")).Record.Rejection.GetMessage(), "rows of table account/notes may have expired")
}

func scheduleWithoutExpiry(manifest *wire.Manifest) {
	expireOnlyNotes(manifest)
	addTargets(manifest)
}

func removeTimerHandler(manifest *wire.Manifest) {
	manifest.Handlers[slices.IndexFunc(manifest.Handlers, func(handler *wire.Handler) bool { return handler.Name == "run1" })].Name = "renamed"
}

func TestTimerDoesNotFallBackOnAVersionThatIgnoresAnExpiringTable(t *testing.T) {
	c := newExpiringCluster(t)
	c.deployArtifact(c.changeExpiringArtifact(scheduleWithoutExpiry))
	c.setRetention(rowRetention, 0)
	c.run("timer:a/1:due:1000:add.a/1.a", "a/1")
	c.deployArtifact(c.changeExpiringArtifact(removeTimerHandler))
	c.runPass(0)
	c.runSendsFor(time.Second)
	require.False(t, c.hasRow("a/1", "a"))
	require.EqualValues(t, 1, c.partitions[0].GetStatus().Sends.FailedCount)
}

func TestUndatedRowOfAnEarlierVersionsTimerGetsAWholeRetention(t *testing.T) {
	c := newExpiringCluster(t)
	c.deployArtifact(c.changeExpiringArtifact(scheduleWithoutExpiry))
	c.setRetention(rowRetention, 0)
	c.run("timer:a/1:due:1000:add.a/1.a", "a/1")
	c.deployArtifact(c.changeExpiringArtifact(removeTimerHandler))
	c.runSendsFor(2 * rowRetention)
	c.runPass(0)
	require.True(t, c.hasRow("a/1", "a"))
	c.advanceTime(rowRetention + 2*time.Second)
	c.runPass(0)
	require.False(t, c.hasRow("a/1", "a"))
}

func TestDeploymentThatLetsATableExpireFailsNoCommand(t *testing.T) {
	c := newExpiringCluster(t)
	earlier := c.deployArtifact(c.changeExpiringArtifact(expireOnlyNotes))
	c.setRetention(rowRetention, 0, 1)
	command := c.newCommand("put:b/1:x:1", "a/1", "b/1")
	pinned := c.submit(command)
	later := c.deployArtifact(coretest.NewExpiringArtifact(1))
	isStepDue := func(deployed []byte) bool {
		return c.partitions[1].floors.FindDueStep(c.unixNanos, func(string) *schema.Module { return c.partitions[1].modules.GetVersion(deployed).Module }) != nil
	}
	require.False(t, isStepDue(earlier[:]), "some partition may still run the earlier version")
	require.True(t, isStepDue(later[:]))

	c.runPass(1)
	c.deliverAll()
	require.Nil(t, c.getFinalResult("account:a/1", pinned).Record, "the attempt of the earlier version has committed")
	require.Nil(t, c.execute(command).Record.Rejection)
}

func TestRowStaysWhileAPaymentOfItsTimeIsUnfinished(t *testing.T) {
	for name, pay := range map[string]func(c expiringCluster){
		"before the floor": func(c expiringCluster) {
			c.run("emit:a/1:claim", "a/1")
			c.setRetention(rowRetention, 0)
		},
		"under the floor": func(c expiringCluster) {
			c.setRetention(rowRetention, 0)
			c.runPass(0)
			c.run("emit:a/1:claim", "a/1", "b/1")
		},
		"for a row below the floor": func(c expiringCluster) {
			c.setRetention(rowRetention, 0, 1)
			c.runPass(0)
			c.advanceTime(2 * rowRetention)
			c.run("emit:a/1:claim get:a/1:claim", "a/1", "b/1")
		},
	} {
		c := newExpiringCluster(t)
		c.deployArtifact(c.changeExpiringArtifact(addSettlement))
		c.putRow("a/1", "claim", startUnixSeconds, "")
		c.putRow("a/2", "claim", startUnixSeconds, "")
		pay(c)
		tracked := trackingCluster{c.testCluster, c.listIntents(0, true)[0]}
		hasRowLater := func() bool {
			c.advanceTime(10 * rowRetention)
			c.runPass(0)
			return c.hasRow("a/1", "claim")
		}
		require.True(t, hasRowLater(), name)
		require.False(t, c.hasRow("a/2", "claim"), name)
		c.reportResult(0, tracked.intent, outcomeAccepted)
		require.True(t, hasRowLater(), name)
		tracked.reportLookup(outcomeReturned)
		require.True(t, hasRowLater(), name)
		tracked.reportLookup(0)
		require.False(t, hasRowLater(), name)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

func TestRowsOfAPayeeThatAlwaysAwaitsAPaymentExpire(t *testing.T) {
	const paymentDayCount, dayCount = 40, 100
	c := newExpiringCluster(t)
	c.setRetention(rowRetention, 0)
	for day := range dayCount {
		c.run(fmt.Sprintf("date:a/1:%d:%d emit:a/1:%[1]d", day, c.unixNanos/state.NanosPerSecond), "a/1")
		if day >= paymentDayCount {
			c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		}
		c.advanceTime(rowRetention)
		c.runPass(0)
		require.True(t, c.hasRow("a/1", fmt.Sprint(max(day-paymentDayCount+1, 0))), "day %d", day)
	}
	require.False(t, c.hasRow("a/1", fmt.Sprint(dayCount-paymentDayCount*5/4)))
}

func TestEarlierIntentsAreCountedInStepsWhileTheyChange(t *testing.T) {
	c := newExpiringCluster(t)
	c.checksInvariants = false
	for entity := range 150 {
		script := fmt.Sprintf("date:a/%d:claim:%d", entity, oldUnixSeconds)
		for key := range 10 {
			script += fmt.Sprintf(" emit:a/%d:%d", entity, key)
		}
		c.run(script, fmt.Sprint("a/", entity))
	}
	intents := c.listIntents(0, true)
	c.setRetention(rowRetention, 0)
	c.applyStep(0)
	for _, intent := range slices.Concat(intents[:10], intents[len(intents)-10:]) {
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
	c.reportResult(0, intents[10], wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
	c.checksInvariants = true
	c.runPass(0)
	require.EqualValues(t, 2, c.getExpiry(0).ExpiredRowCount)
}

func TestNoEffectKeyIsEmittedTwice(t *testing.T) {
	c := newExpiringCluster(t)
	keys := []string{"earlier/" + c.formatToday(), "welcome", "invoice/" + c.formatToday()}
	c.run("emit:a/1:"+keys[0], "a/1")
	c.setRetention(rowRetention, 0)
	c.run("emit:a/1:"+keys[1]+" emit:a/1:"+keys[2], "a/1")
	for _, intent := range c.listIntents(0, true) {
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
	c.advanceTime(2*rowRetention + time.Duration(expiry.KeyGraceNanos))
	c.runPass(0)
	require.EqualValues(t, 1, c.getExpiry(0).ExpiredKeyCount)
	for _, hasExpiringKeys := range []bool{true, false} {
		if !hasExpiringKeys {
			c.deployArtifact(c.changeExpiringArtifact(func(manifest *wire.Manifest) { manifest.ExpiringKeyTypes = nil }))
		}
		for _, key := range keys {
			require.NotNil(t, c.execute(c.newCommand("emit:a/1:"+key, "a/1", "b/1")).Record.Rejection, key)
		}
	}
}

func TestKeysOfAnEarlierSDKAreNeitherDeletedNorRefused(t *testing.T) {
	c := newExpiringCluster(t)
	c.deployArtifact(c.changeExpiringArtifact(func(manifest *wire.Manifest) { manifest.HasDatedKeys = false }))
	c.setRetention(rowRetention, 0)
	c.run("emit:a/1:invoice/2001-01-01", "a/1")
	c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.advanceTime(10 * rowRetention)
	c.runPass(0)
	require.Len(t, c.listEffectKeys().Keys, 1)
}
