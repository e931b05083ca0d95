package guest

// Send queues a command.
func (Host) Send(target, request string) { hostSend(target, request) }

// SetTimer queues a command for later.
func (Host) SetTimer(entity, key, target, request string, delayNanos int64) {
	hostSetTimer(entity, key, target, request, delayNanos)
}

// CancelTimer reports whether the timer was pending.
func (Host) CancelTimer(entity, key string) bool { return hostCancelTimer(entity, key) != 0 }

// hostSend sends a command to target, which is "module/handler".
//
//go:wasmimport quorate send
//go:noescape
func hostSend(target, request string)

//go:wasmimport quorate set_timer
//go:noescape
func hostSetTimer(entity, key, target, request string, delayNanos int64)

// hostCancelTimer removes a timer, and returns 1 if it was pending.
//
//go:wasmimport quorate cancel_timer
//go:noescape
func hostCancelTimer(entity, key string) uint32
