package sandbox

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
)

// WithInterpreter selects wazero's interpreter.
func (o Options) WithInterpreter() Options {
	o.useInterpreter = true
	return o
}

// WithFullReset selects the reset that ignores the card table.
func (o Options) WithFullReset() Options {
	o.useFullReset = true
	return o
}

// Execution is what one invocation did.
type Execution struct {
	Outcome      execution.Outcome
	ConsumedFuel int64
}

// Instance exposes the steps of Program.Invoke.
type Instance struct{ *instance }

// NewInstance returns an instance that is not part of the program's pool.
func NewInstance(loaded execution.Program) (Instance, error) {
	in, err := loaded.(*program).pool.module.instantiate()
	return Instance{in}, err
}

// Run leaves the instance dirty.
func (in Instance) Run(invocation *execution.Invocation, host execution.Host) (Execution, error) {
	outcome, err := in.call(in.invokeExport, invocation, host, in.module.fuelLimit)
	return Execution{outcome, int64(in.module.fuelLimit) - in.fuelReserve - int64(in.fuel.Get())}, err
}

// Reset reports whether the instance can be reused.
func (in Instance) Reset() bool {
	in.memory.collectWritten()
	return in.reset()
}

// Close releases the instance.
func (in Instance) Close() { in.close() }

// GetMemory returns the memory that the guest can address.
func (in Instance) GetMemory() []byte { return in.memory.guest }

// CountMarkedCards returns the number of cards that the next reset restores.
func (in Instance) CountMarkedCards() int {
	return in.module.lineTableOffset - bytes.Count(in.memory.cards[:in.module.lineTableOffset], []byte{0})
}

// EqualsImage compares the globals and the whole mapping, cards included, with the image.
func (in Instance) EqualsImage() bool {
	var globals []uint64
	for _, global := range in.globals {
		globals = append(globals, global.Get())
	}
	beyondGuest := in.memory.mapping[len(in.memory.cards)+len(in.memory.guest):]
	return slices.Equal(globals, in.module.image.globals) && bytes.Equal(in.memory.guest, in.module.image.memory) &&
		in.CountMarkedCards() == 0 && bytes.Count(beyondGuest, []byte{0}) == len(beyondGuest)
}

// LimitToOneInstance makes every invocation of an unused program follow the previous one in its slot.
func LimitToOneInstance(loaded execution.Program) {
	pool := loaded.(*program).pool
	pool.slots = pool.slots[:1]
}
