package execution

// SendHost is a Host whose handlers can also send commands. A target is "module/handler".
type SendHost interface {
	Host
	Send(target, request []byte) error
	// SetTimer replaces the entity's timer with key. A negative delayNanos counts as 0.
	SetTimer(entity, key, target, request []byte, delayNanos int64) error
	CancelTimer(entity, key []byte) (wasPending bool, err error)
}
