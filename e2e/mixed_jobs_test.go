//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

const jobTenant = "r01/P"

var (
	serviceJobKey = client.JobKey{Module: "billing", Name: "transfer", ID: "service"}
	tenantJobKey  = client.JobKey{Module: "billing", Name: "audit", ID: "clinic", Tenant: jobTenant}
)

// jobLoad has two recurring jobs that a release has started, each with a token that is named like the job's ID. The tenant's fails for one row.
type jobLoad struct {
	cluster    *devCluster
	connection *client.Client
	tokenIDs   map[client.JobKey]string
}

// startJobLoad deploys the module billing of the release whose binary is at releasedPath.
func startJobLoad(t *testing.T, cluster *devCluster, connection *client.Client, releasedPath string) *jobLoad {
	cluster.runClientCommand(t, 0, "module", "deploy", filepath.Join(filepath.Dir(releasedPath), "internal/testmodules/billing"))
	load := &jobLoad{cluster, connection, map[client.JobKey]string{}}
	load.putCharge(t, "valid", 0)
	load.putCharge(t, "failing", 24*time.Hour)
	for _, key := range []client.JobKey{serviceJobKey, tenantJobKey} {
		secret, token, err := connection.CreateToken(t.Context(), client.TokenRequest{Name: key.ID, Tenant: key.Tenant, Roles: []string{"submit"}})
		require.NoError(t, err)
		holder, err := client.New(client.Config{URLs: []string{cluster.Nodes[0].URL}, Token: secret})
		require.NoError(t, err)
		submitAccepted(t, holder, "billing", "start_job", fmt.Sprintf(
			`{"name": %q, "job_id": %q, "tenant": %q, "start_unix_seconds": %d, "interval_seconds": 1}`, key.Name, key.ID, key.Tenant, time.Now().Unix()))
		holder.Close()
		load.tokenIDs[key] = token.ID
	}
	load.waitForJob(t, tenantJobKey, func(job client.Job) bool { return job.Run.RetryingCount == 1 })
	return load
}

func (l *jobLoad) putCharge(t *testing.T, keyPrefix string, invalidPeriod time.Duration) {
	submitAccepted(t, l.connection, "billing", "put_charges", fmt.Sprintf(
		`{"account_id": "r02/A", "payee_id": %q, "key_prefix": %q, "count": 1, "amount_cents": 5, "invalid_millis": %d}`,
		jobTenant, keyPrefix, invalidPeriod.Milliseconds()))
}

func (l *jobLoad) waitForJob(t *testing.T, key client.JobKey, isExpected func(client.Job) bool) client.Job {
	t.Helper()
	return waitForJob(t, l.connection, key, isExpected)
}

// requireRevocationPausesJob precedes finalize-upgrade.
func (l *jobLoad) requireRevocationPausesJob(t *testing.T) {
	require.Contains(t, l.cluster.runClientCommand(t, 0, "token", "revoke", l.tokenIDs[serviceJobKey]).stdout, "Paused its job billing transfer service.")
	require.Greater(t, l.waitForJob(t, serviceJobKey, func(job client.Job) bool { return job.State == client.JobPaused }).RunCount, uint64(1))
	l.waitForJob(t, tenantJobKey, func(job client.Job) bool { return job.State == client.JobRunning && job.RunCount == 1 })
}

// requireEveryRunVisitsEveryRow follows finalize-upgrade, and ends the tenant's job.
func (l *jobLoad) requireEveryRunVisitsEveryRow(t *testing.T) {
	l.cluster.runClientCommand(t, 0, "token", "revoke", l.tokenIDs[tenantJobKey])
	l.waitForJob(t, tenantJobKey, func(job client.Job) bool { return job.WaitingReason != "" })
	l.cluster.runClientCommand(t, 0, "token", "release", tenantJobKey.ID, "--tenant", jobTenant)
	l.waitForJob(t, tenantJobKey, func(job client.Job) bool { return job.OverdueVisitCount >= 2 })
	l.putCharge(t, "failing", 0)
	l.cluster.runClientCommand(t, 0, "module", "deploy", "../internal/testmodules/billing")
	correctedRunCount := l.waitForJob(t, tenantJobKey, func(job client.Job) bool { return job.OverdueVisitCount == 0 && job.State == client.JobScheduled }).RunCount
	require.NoError(t, l.connection.CancelJob(t.Context(), tenantJobKey))
	l.waitForJob(t, tenantJobKey, func(job client.Job) bool { return job.State == client.JobCancelled })

	result, err := l.connection.Query(t.Context(), client.Query{Module: "billing", Name: "list_visits", Request: json.RawMessage(`{"account_id": "r02/A"}`)})
	require.NoError(t, err)
	encoded, err := result.GetJSON()
	require.NoError(t, err)
	var visits struct {
		Rows []struct {
			Key   string
			Count int
		}
	}
	require.NoError(t, json.Unmarshal(encoded, &visits))
	require.GreaterOrEqual(t, len(visits.Rows), 2*int(correctedRunCount))
	for index, visit := range visits.Rows[:2*correctedRunCount] { // A key begins with the ID of its run.
		require.Contains(t, visit.Key, []string{" failing0 ", " valid0 "}[index%2])
		require.Equal(t, 1, visit.Count, visit.Key)
	}
}
