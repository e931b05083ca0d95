// Package cache is exempted by the main package.
package cache

// Cache counts its uses.
type Cache struct{ useCount int }

// Shared is also a variable of the main package.
var Shared = map[int]int{}

// Use changes c and Shared.
func (c *Cache) Use() { c.useCount++; Shared[1]++ }
