// Package lazy initializes its state in the first run that needs it.
package lazy

import "sync"

var (
	rates     []int
	fillRates = sync.OnceFunc(func() { rates = []int{7} })
)

// GetRate returns 7.
func GetRate() int { fillRates(); return rates[0] }
