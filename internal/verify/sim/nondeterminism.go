package sim

import (
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	nondeterministicModule    = "nondeterministic"
	nondeterministicDirectory = "internal/process/sandbox/testdata/nondeterministic"

	counterNondeterministicReceipt = "outcome.nondeterministic_receipt"
)

// runNondeterministicHandler calls a handler that would diverge, or end the process, outside the sandbox.
// The replay of the archive later runs it once more, on another instance.
func (n *nemesis) runNondeterministicHandler(m *machine) bool {
	module := n.module.examples[nondeterministicModule]
	if n.nondeterministicDeployment == nil {
		n.nondeterministicDeployment = n.createDeploymentOf(module)
	}
	handlerName := drawElement(n.random, "use_globals", "iterate_map", "read_time", "read_random", "run_goroutines", "compute_nan",
		"open_file", "open_socket", "loop_forever", "exhaust_memory", "exhaust_stack", "panic_in_goroutine", "exit")
	n.sendRequest(m, n.nondeterministicDeployment.CloneVT(), func(*wire.Response) {
		command := n.encodeCommand(module, handlerName, fmt.Sprintf(`{"id":"s%d"}`, n.random.IntN(4)))
		command.Id = n.generateID(0)
		n.sendRequest(m, wrapCommand(command), func(response *wire.Response) {
			if response.Code == wire.Code_CODE_OK {
				n.counts[counterNondeterministicReceipt]++
			}
			n.Schedule(time.Second, n.verifier.verifyNoDivergence)
		})
	})
	return true
}

// verifyNoDivergence requires that no replica has been outvoted, unless one was corrupted on purpose.
func (v *verifier) verifyNoDivergence() {
	for _, m := range v.machines {
		if m.node == nil {
			continue
		}
		for _, report := range m.node.ListReplicas() {
			wasCorrupted := m.hasDiverged && report.Group == v.getDivergingPartition()
			v.require(report.Divergence.Count == 0 || wasCorrupted, "P6: node %s diverged from the other replicas of partition %d at log index %d",
				m.id, report.Group, report.Divergence.LogIndex)
		}
	}
}
