package sim

import (
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/wire"
)

const (
	nondeterministicModule    = "nondeterministic"
	nondeterministicDirectory = "internal/sandbox/testdata/nondeterministic"

	counterNondeterministicReceipt = "outcome.nondeterministic_receipt"
)

// runNondeterministicHandler calls a handler that would diverge, or end the process, outside the sandbox.
// The replay of the archive later runs it once more, on another instance.
func (s *simulation) runNondeterministicHandler(m *machine) bool {
	module := s.module.examples[nondeterministicModule]
	if s.nemesis.nondeterministicDeployment == nil {
		s.nemesis.nondeterministicDeployment = s.createDeploymentOf(module)
	}
	handlerName := drawElement(s, "use_globals", "iterate_map", "read_time", "read_random", "run_goroutines", "compute_nan",
		"open_file", "open_socket", "loop_forever", "exhaust_memory", "exhaust_stack", "panic_in_goroutine", "exit")
	s.sendRequest(m, s.nemesis.nondeterministicDeployment.CloneVT(), func(*wire.Response) {
		command := s.encodeCommand(module, handlerName, fmt.Sprintf(`{"id":"s%d"}`, s.random.IntN(4)))
		command.Id = s.generateID(0)
		s.sendRequest(m, wrapCommand(command), func(response *wire.Response) {
			if response.Code == wire.Code_CODE_OK {
				s.counts[counterNondeterministicReceipt]++
			}
			s.Schedule(time.Second, s.verifyNoDivergence)
		})
	})
	return true
}

// verifyNoDivergence requires that no replica has been outvoted, unless one was corrupted on purpose.
func (s *simulation) verifyNoDivergence() {
	for _, m := range s.machines {
		if m.node == nil || m.hasDiverged {
			continue
		}
		for _, report := range m.node.ListReplicas() {
			s.require(report.Divergence.Count == 0, "P6: node %s diverged from the other replicas of partition %d at log index %d",
				m.id, report.Group, report.Divergence.LogIndex)
		}
	}
}
