package partition

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// createChangedDeployment returns the requests that stage and activate a version. Like those of an earlier release, they name no protocol.
func createChangedDeployment(t *testing.T, change func(*wire.Manifest)) (stage, activation *wire.Request) {
	artifact, manifest := coretest.NewExpiringArtifact(1), &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
	change(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	return &wire.Request{Operation: &wire.Request_StageModule{StageModule: &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}}},
		&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2}}}
}

func TestVersionThatALostDeploymentBarsTakesNoCommand(t *testing.T) {
	c := newMatchedCluster(t)
	c.waitUntilStable()
	keptEntryCount := len(c.group.log)
	stage, activation := createChangedDeployment(t, func(manifest *wire.Manifest) {
		tables := &manifest.EntityTypes[0].Tables
		*tables, manifest.Required = append(*tables, &wire.Table{Name: "notes"}), []string{"table account/notes"}
	})
	require.Zero(t, c.call(stage).Code)
	require.Zero(t, c.call(activation).Code)
	c.waitUntilStable()
	c.loseHistory(keptEntryCount)
	require.True(t, slices.ContainsFunc(c.listLostPayments("bank"), func(record *wire.LostPayment) bool {
		return record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION && record.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN
	}))

	response := c.group.getLeader().call(c.newCommand("put:a/1:row:1", "a/1"))
	knownbug.ExpectFailure(t, "barred_version_runs_after_restore", func() error {
		if response.Code == wire.Code_CODE_OK && response.Rejection == nil {
			return errors.New("the barred version has committed a command")
		}
		return nil
	})
}

func TestVersionFromAnEarlierControlLeaderRunsOnlyUnderItsProtocol(t *testing.T) {
	leader := newTestClusterAtVersion(t, 1, 1, 3, version.Third).groups[0].getLeader()
	stage, activation := createChangedDeployment(t, func(manifest *wire.Manifest) {
		manifest.Handlers[0].RequiredRoles = []string{"approver"}
		require.Error(t, schema.CheckProtocolFeatures(manifest, false, version.Third))
	})
	knownbug.ExpectFailure(t, "old_nodes_accept_later_feature", func() error {
		if leader.call(stage).Code == wire.Code_CODE_OK && leader.call(activation).Code == wire.Code_CODE_OK {
			return errors.New("a version with RequireRole is active under protocol 3")
		}
		return nil
	})
}
