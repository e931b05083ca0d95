package core

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

// deployInnerWithoutEffects deploys a version of the module inner whose every emit breaks a rule.
func (c *testCluster) deployInnerWithoutEffects() {
	c.deployArtifact(c.buildArtifact("i2", func(manifest *wire.Manifest) {
		manifest.Module, manifest.Effects = "inner", nil
		coretest.AddImports(manifest)
	}))
}

// formatEmittingSend returns the step that sends a command to entities. It emits an intent in a callee's callee.
func formatEmittingSend(entities string) string {
	call := strings.TrimSpace(formatCall("middle/run1", formatCall("inner/run1", "add:b/1:a emit:b/1:claim")))
	return "send:" + entities + ":script:" + strings.ReplaceAll(call, ":", ".")
}

func TestFailedSendIsRetriedAtOnceAfterTheRollbackOfACallee(t *testing.T) {
	for _, partitions := range sendPlacements {
		c := newCallingCluster(t, partitions...)
		c.deployArtifact(c.buildCaller("script", "s2", "middle"))
		c.deployInnerWithoutEffects()
		c.run(formatEmittingSend("b/1+c/1"), "a/1")
		for range 14 {
			c.runSendsFor(time.Hour)
		}
		require.Len(t, c.listFailedSends(), 1)

		// The backoff has reached half an hour or more.
		c.deployArtifact(c.buildCaller("inner", "i1"))
		c.runSendsFor(time.Millisecond)
		require.Equal(t, "1", c.run("get:b/1:a", "b/1"))
		c.requireNoSends()
		c.requireReplayMatches()
	}
}

func TestSendThatFailsDuringTheRollbackOfACalleeIsRetriedAtOnce(t *testing.T) {
	c := newCallingCluster(t, 0, 1)
	c.deployInnerWithoutEffects()
	c.run(formatEmittingSend("a/1+b/1"), "a/1")
	c.advanceTime(time.Second)
	c.applyItems(0)
	require.Equal(t, uint64(1), c.partitions[0].GetStatus().PendingAttemptCount)
	c.deployArtifact(c.buildCaller("inner", "i1"))
	c.deliverAll()
	c.runSendsFor(10 * time.Millisecond)
	require.Equal(t, "1", c.run("get:b/1:a", "b/1"))
}
