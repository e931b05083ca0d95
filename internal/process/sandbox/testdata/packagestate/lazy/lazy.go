// Package lazy initializes its state in the first run that needs it.
package lazy

import "sync"

var (
	rates     []int
	fillRates = sync.OnceFunc(func() { rates = []int{7}; fillWeights() })
	// The body writes weights and limit only through these aliases.
	weights    [4]int16
	weightView = weights[1:3]
	limit      int8
	limitAlias = &limit

	count int
	steps = []func(*int){func(counter *int) { *counter++ }}
)

func fillWeights() { weightView[0], *limitAlias = 1, 1 }

// GetRate returns 7.
func GetRate() int { fillRates(); return rates[0] }

// CountRate changes a variable that the lazy initialization does not.
func CountRate() { GetRate(); steps[0](&count) }
