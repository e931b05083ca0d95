package quorumstore_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
)

// A rekey with the old config would not reach the copies in the new location.
func TestOldConfigSeesThatALocationIsBeingReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, _ := createArchive(t)
		checkLocations := func(given ...*faultstore.Backend) error {
			tool := openNode(t, "", given...)
			if err := tool.RequireAllMembers(t.Context()); err != nil {
				return err
			}
			return tool.RequireNoJoin(t.Context())
		}
		require.NoError(t, checkLocations(backends...))
		replaced := []*faultstore.Backend{backends[0], backends[1], faultstore.New()}
		repairer := castVotes(t, clusterID, replaced...)
		var failures []error
		repairer.content.beforeCopy = func() { failures = append(failures, checkLocations(backends...)) }
		require.NoError(t, repairer.Repair(t.Context(), voters))
		require.ErrorContains(t, failures[0], "begun to replace")
		require.Error(t, failures[1])
		require.NoError(t, checkLocations(replaced...))
	})
}
