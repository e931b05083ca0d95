package sim

import (
	"github.com/nivara-health/quorate/internal/executor"
	"github.com/nivara-health/quorate/internal/wire"
)

// repeatingOutbox proposes effect results twice during a fault. A correct
// executor never does, so nothing else shows that apply discards the second.
type repeatingOutbox struct {
	executor.Outbox
	simulation *simulation
}

func (s *simulation) wrapOutbox(outbox executor.Outbox) executor.Outbox {
	return repeatingOutbox{outbox, s}
}

// ProposeResults implements executor.Outbox.
func (o repeatingOutbox) ProposeResults(results []*wire.EffectResult) {
	o.Outbox.ProposeResults(results)
	if o.simulation.nemesis.repeatsEffectResults {
		o.Outbox.ProposeResults(results)
	}
}

func (s *simulation) repeatEffectResults(*machine) bool {
	return s.toggleFault(func(isActive bool) { s.nemesis.repeatsEffectResults = isActive })
}
