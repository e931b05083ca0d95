package client

import (
	"crypto/rand"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const clockSampleLifetime = time.Minute

// serverClock follows the median of the nodes' clocks, so that neither the
// local wall clock nor a minority of nodes can spoil command IDs.
type serverClock struct {
	start time.Time
	// offset is the servers' time at start, in Unix nanoseconds.
	offset atomic.Int64

	mutex   sync.Mutex
	samples map[*node]clockSample
}

type clockSample struct {
	offset int64
	taken  time.Time
}

func (s *serverClock) initialize() {
	s.start, s.samples = time.Now(), map[*node]clockSample{}
	s.offset.Store(s.start.UnixNano())
}

// addSample records a node's time. Transit delay makes it early, which is the safe side.
func (s *serverClock) addSample(source *node, unixNanos int64) {
	if unixNanos == 0 {
		return
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples[source] = clockSample{unixNanos - int64(now.Sub(s.start)), now}
}

func (s *serverClock) updateOffset() {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.samples, func(_ *node, sample clockSample) bool { return now.Sub(sample.taken) > clockSampleLifetime })
	if len(s.samples) == 0 {
		return
	}
	offsets := make([]int64, 0, len(s.samples)+1)
	for _, sample := range s.samples {
		offsets = append(offsets, sample.offset)
	}
	// The local clock only breaks a tie: the median stays between two samples.
	if len(offsets)%2 == 0 {
		offsets = append(offsets, now.UnixNano()-int64(now.Sub(s.start)))
	}
	slices.Sort(offsets)
	s.offset.Store(offsets[len(offsets)/2])
}

func (s *serverClock) getTime() time.Time {
	return time.Unix(0, s.offset.Load()).Add(time.Since(s.start))
}

// NewCommandID returns a UUIDv7 that is stamped 500 ms ahead of the cluster's time, or of the
// local time before Connect. Store it before Submit to retry after a crash.
func (c *Client) NewCommandID() CommandID {
	unixMillis := c.clock.getTime().Add(commandIDLead).UnixMilli()
	var id CommandID
	binary.BigEndian.PutUint64(id[:], uint64(unixMillis)<<16)
	rand.Read(id[6:])
	id[6], id[8] = id[6]&0x0F|0x70, id[8]&0x3F|0x80
	return id
}
