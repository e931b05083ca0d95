package osdisk

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	redactable "github.com/cockroachdb/errors"
	"github.com/cockroachdb/redact"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	// backgroundRetryDelay slows Pebble, which retries a failed flush or compaction at once.
	backgroundRetryDelay = 50 * time.Millisecond
	// closeTimeout bounds the wait for Pebble to close after a fault.
	closeTimeout = 2 * time.Second
)

// classifyError treats every error of Pebble as corruption, unless the
// operating system refused an operation for a reason other than a missing file.
// Pebble does not mark all the errors that damaged files cause.
func classifyError(err error) error {
	if err == nil || errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: state engine: %w", disk.ErrCorrupt, redactedError{err})
}

// formatRedacted omits the values that Pebble has not marked as safe. Keys are among them, and hold entity IDs.
func formatRedacted(format string, arguments ...any) string {
	return redact.Sprintf(format, arguments...).Redact().StripMarkers()
}

type redactedError struct{ cause error }

func (e redactedError) Error() string { return formatRedacted("%v", e.cause) }

func (e redactedError) Unwrap() error { return e.cause }

func convertPanic(err *error) {
	if recovered := recover(); recovered != nil {
		*err = redactable.Newf("panic: %v", recovered)
	}
}

// faultReporter is Pebble's logger and event listener. It turns the failures
// on which Pebble would exit, or retry for ever, into one fault.
type faultReporter struct {
	logger  *slog.Logger
	onFault func(error)

	once sync.Once
	// failed is closed once fault is set.
	failed chan struct{}
	fault  error
	// isAbandoned is set once Pebble has failed to close within closeTimeout.
	isAbandoned atomic.Bool
}

func (r *faultReporter) reportFault(err error) {
	r.once.Do(func() {
		r.fault = classifyError(err)
		close(r.failed)
		r.onFault(r.fault)
	})
}

func (r *faultReporter) reportBackgroundError(err error) {
	r.reportFault(err)
	time.Sleep(backgroundRetryDelay)
}

func (r *faultReporter) Infof(format string, arguments ...any) {
	r.logger.Debug("pebble: " + formatRedacted(format, arguments...))
}

func (r *faultReporter) Errorf(format string, arguments ...any) {
	r.logger.Error("pebble: " + formatRedacted(format, arguments...))
}

// Fatalf must not return, so it blocks its goroutine for good.
func (r *faultReporter) Fatalf(format string, arguments ...any) {
	err := redactable.Newf(format, arguments...)
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			err = redactable.Wrap(cause, "pebble cannot continue")
		}
	}
	r.reportFault(err)
	select {}
}

func startOperation(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		var err error
		defer func() { result <- err }()
		defer convertPanic(&err)
		err = operation()
	}()
	return result
}

// runInterruptibly runs an operation that may block for good after a fault, and then returns that fault.
func (r *faultReporter) runInterruptibly(operation func() error) error {
	select {
	case <-r.failed:
		return r.fault
	default:
	}
	select {
	case err := <-startOperation(operation):
		return err
	case <-r.failed:
		return r.fault
	}
}

// runToCompletion is like runInterruptibly, but gives the operation closeTimeout after a fault.
func (r *faultReporter) runToCompletion(operation func() error) error {
	result := startOperation(operation)
	select {
	case err := <-result:
		return err
	case <-r.failed:
	}
	select {
	case err := <-result:
		return err
	case <-time.After(closeTimeout):
		r.isAbandoned.Store(true)
		return r.fault
	}
}
