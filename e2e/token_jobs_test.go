package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestRevocationHoldsOnlyTheJobsOfItsToken(t *testing.T) {
	t.Parallel()
	c := startJobCluster(t, 1, localcluster.Options{NodeCount: 1})
	tokenIDs := map[string]string{}
	for _, name := range []string{"stolen", "rotated"} {
		secret, token, err := c.Client.CreateToken(t.Context(), client.TokenRequest{Name: name, Roles: []string{"submit"}})
		require.NoError(t, err)
		holder, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Token: secret})
		require.NoError(t, err)
		t.Cleanup(holder.Close)
		submitAccepted(t, holder, "billing", "start_job", fmt.Sprintf(
			`{"name": "audit", "job_id": %q, "tenant": "", "start_unix_seconds": 1767225600, "interval_seconds": 315360000}`, name))
		c.waitForJob(client.JobKey{Module: "billing", Name: "audit", ID: name}, func(job client.Job) bool { return job.State == client.JobScheduled })
		tokenIDs[name] = token.ID
	}
	c.runCommand(0, "token", "revoke", tokenIDs["rotated"], "--keep-jobs")
	require.Contains(t, c.runCommand(0, "token", "revoke", tokenIDs["stolen"]).stdout, "Its timers, sends and jobs are held.")
	for name, expected := range map[string]string{"stolen": `the work of caller "stolen" is held until 'quorate token release'`, "rotated": ""} {
		job, err := c.Client.GetJob(t.Context(), client.JobKey{Module: "billing", Name: "audit", ID: name})
		require.NoError(t, err)
		require.Equal(t, expected, job.WaitingReason)
	}
}
