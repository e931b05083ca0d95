package state

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// hostFault has a cause outside the log and the state, such as the sandbox's memory or the build's protocol versions.
type hostFault struct{ error }

func (f hostFault) Unwrap() error { return f.error }

// RecordHostFault is RecordFault for an error that a restart or another build can cure. A runtime.Error is
// not one: the sandbox returns it for a panic in a call of the handler to the state machine.
func (s *Store) RecordHostFault(err error) {
	if _, isPanic := errors.AsType[runtime.Error](err); !isPanic {
		err = hostFault{err}
	}
	s.RecordFault(err)
}

// ClassifyFailure returns the error of an entry, which has ended with panicValue unless that is nil.
// A violated assertion or a panic is group.ErrEntryFailed, unless a fault of the store or a corrupt value explains it.
func (s *Store) ClassifyFailure(panicValue any, hasReadCorruptValue func() bool) error {
	if panicValue != nil {
		s.RecordFault(fmt.Errorf("panic: %v\n%s", panicValue, debug.Stack()))
	}
	err := s.Err()
	if err == nil {
		return nil
	}
	if _, isHostFault := errors.AsType[hostFault](err); isHostFault || !errors.Is(err, s.Fault) || hasReadCorruptValue() {
		return err
	}
	return fmt.Errorf("%w: %w", group.ErrEntryFailed, err)
}
