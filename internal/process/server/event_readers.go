package server

import (
	"container/list"
	"sync"
)

// eventReaders bounds the bodies that are being read, and so are not authenticated yet. At the limit, a new read cancels the
// oldest. Refusing the new one would let slow requests lock out the gateway, whose own bodies arrive at once.
type eventReaders struct {
	mutex sync.Mutex
	// cancels has the func() of each read, oldest first.
	cancels list.List
}

// addReader returns the function to call at the end of the read. cancel is never called after that, and must not block.
func (e *eventReaders) addReader(cancel func()) (remove func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.cancels.Len() >= maxEventCount {
		e.cancels.Remove(e.cancels.Front()).(func())()
	}
	element := e.cancels.PushBack(cancel)
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.cancels.Remove(element)
	}
}
