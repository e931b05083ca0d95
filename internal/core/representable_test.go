package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/version"
)

const binaryCursor = "\x0a\x01\xff"

// binaryProgram returns binaryCursor as its result or emits it as a payload.
type binaryProgram struct {
	execution.Loader
	isPayload bool
}

func (p binaryProgram) Load(execution.CodeHash, func() (*wire.Artifact, error)) (execution.Program, error) {
	return p, nil
}

func (p binaryProgram) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	if p.isPayload {
		err := host.Emit([]byte("account:a/0"), []byte("payout"), invocation.CommandID[:], []byte(binaryCursor))
		return execution.Outcome{}, err
	}
	return execution.Outcome{Result: []byte(binaryCursor)}, nil
}

type twoSerialWorkers struct{}

func (twoSerialWorkers) GetWorkerCount(int) int { return 2 }

func (twoSerialWorkers) RunWorkers(_ int, run func(int)) { run(0) }

func TestUnrepresentableOutputIsRejectedFromProtocolTwo(t *testing.T) {
	for prefix, isPayload := range map[string]bool{"result": false, "payload of effect payout": true} {
		for _, workers := range []runner.Workers{nil, twoSerialWorkers{}} {
			c := newTestClusterAtVersion(t, version.First, 0)
			machine := c.partitions[0].Machine
			machine.runner.Loader, machine.runner.Workers = binaryProgram{machine.runner.Loader, isPayload}, workers
			module, fields := machine.modules.GetActiveVersion("script"), []*wire.Field{schematest.NewString(1, "cursor")}
			module.GetHandler("run1").Result, module.GetEffect("payout").Payload = fields, fields
			submitPair := func() *wire.Rejection {
				items := []*corepb.Item{makeCommandItem(c.newCommand("x", "a/1")), makeCommandItem(c.newCommand("x", "a/2"))}
				return c.applyItems(0, items...)[0].Record.Rejection
			}
			require.Nil(t, submitPair(), "history of protocol 1 must replay")
			c.protocolVersion = version.Second
			require.Contains(t, submitPair().GetMessage(), prefix+": field cursor: string is not valid UTF-8")
		}
	}
}
