// Package probe counts the protocol steps that a node reaches. Production
// exports the counts as metrics; the simulator fails if a step is never reached.
package probe

import "sync/atomic"

// Step is one named point in protocol code.
type Step struct {
	name  string
	count atomic.Uint64
}

// steps is appended to only during package initialization.
var steps []*Step

// NewStep registers a step. Call it only to initialize a package-level variable.
func NewStep(name string) *Step {
	step := &Step{name: name}
	steps = append(steps, step)
	return step
}

// Record counts one occurrence.
func (s *Step) Record() { s.count.Add(1) }

// GetCounts returns the count of every step in this process, by name.
func GetCounts() map[string]uint64 {
	counts := make(map[string]uint64, len(steps))
	for _, step := range steps {
		counts[step.name] = step.count.Load()
	}
	return counts
}
