package sdk

import (
	"math/rand/v2"
	"time"

	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Context gives a handler its rows, time and randomness. It is valid until the
// handler returns, and is not safe for concurrent use. A copy is the same context.
type Context struct {
	// call is the only field: handlers receive the result of its GetContextAddress, converted to *Context.
	call *guest.Call
}

// Now returns the command's log time in UTC. It is constant during a handler and equal on every replica.
// A strong read that calls it is answered once every node's clock has reached that time.
func (c *Context) Now() time.Time { return time.Unix(0, c.call.ReadUnixNanos()).UTC() }

// GetCommandID returns the command's ID as a UUID string.
func (c *Context) GetCommandID() string { return formatUUID(c.call.Input.CommandID) }

// GetRandom returns a generator that yields the same values on every replica.
// Its seed is in the log, so it is not suitable for secrets.
func (c *Context) GetRandom() *rand.Rand {
	if c.call.Random == nil {
		c.call.Random = rand.New(rand.NewChaCha8(c.call.Input.Seed))
	}
	return c.call.Random.(*rand.Rand)
}

// NewID returns a new UUIDv7 made from [Context.Now] and [Context.GetRandom].
// Never use it in a business key: a resubmitted command gets another ID.
func (c *Context) NewID() string {
	random := c.GetRandom()
	high := uint64(c.Now().UnixMilli())<<16 | 0x7000 | random.Uint64()>>52
	low := 1<<63 | random.Uint64()>>2
	var id [16]byte
	for index := range 8 {
		id[index], id[8+index] = byte(high>>(56-8*index)), byte(low>>(56-8*index))
	}
	return formatUUID(id)
}

// Log writes a diagnostic message, on every replica and for every attempt. It must not contain patient data.
func (c *Context) Log(message string) { c.call.Host.Log(message) }

func formatUUID(id [16]byte) string {
	const hexDigits = "0123456789abcdef"
	text := make([]byte, 0, 36)
	for index, value := range id {
		if index == 4 || index == 6 || index == 8 || index == 10 {
			text = append(text, '-')
		}
		text = append(text, hexDigits[value>>4], hexDigits[value&0xf])
	}
	return string(text)
}
