package partition

import (
	"errors"
	"testing"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// replicaLoader applies testReplica.corruptsResults.
type replicaLoader struct {
	coretest.Loader
	replica *testReplica
}

type replicaProgram struct {
	execution.Program
	replica *testReplica
}

func (l replicaLoader) Load(codeHash execution.CodeHash, readArtifact func() (*wire.Artifact, error)) (execution.Program, error) {
	program, err := l.Loader.Load(codeHash, readArtifact)
	return replicaProgram{program, l.replica}, err
}

func (p replicaProgram) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	outcome, err := p.Program.Invoke(invocation, host)
	if p.replica.corruptsResults && len(outcome.Result) > 0 {
		outcome.Result[len(outcome.Result)-1]++
	}
	return outcome, err
}

func TestMajorityChecksTheComputationOfAQuery(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(view.BusyTickInterval)
	correct := c.call(newQuery("get:a/1:a", "a/1"))
	c.requireResult("1", correct)
	c.groups[0].getLeader().corruptsResults = true
	response := c.call(newQuery("get:a/1:a", "a/1"))
	knownbug.ExpectFailure(t, "read_check_skips_computation", func() error {
		if response.Code == wire.Code_CODE_OK && string(response.Result) != string(correct.Result) {
			return errors.New("the client has the result that only the leader has computed")
		}
		return nil
	})
}
