// Package sequence has state that only a method changes.
package sequence

type counter struct{ value int }

func (c *counter) increment() { c.value++ }

var last counter

// Advance changes the package's state.
func Advance() { last.increment() }
