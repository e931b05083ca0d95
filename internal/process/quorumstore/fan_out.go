package quorumstore

// No call outlives its caller: a write waits for the last location too, and cancels it at the timeout. Writes that
// continued in the background would hold a segment each for as long as a location hangs.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	// A location may answer each call freeLag after a quorum, and all calls of a session lagBudget later still.
	// It then becomes a suspect, until it answers within returnLag again: the lag that the 8 calls of a segment can afford.
	freeLag   = 300 * time.Millisecond
	lagBudget = 2 * time.Second
	returnLag = freeLag + lagBudget/8
	// urgentLagBudget replaces both in an urgent session.
	urgentLagBudget = time.Second
	// hedgeDelay is how long a stage may take before the next one begins too.
	hedgeDelay = time.Second
)

// errLagging is the failure of a location that trails a quorum.
var errLagging = fmt.Errorf("%w soon enough after the other locations", blobstore.ErrTimeout)

// callFunc calls the location at index.
type callFunc[T any] func(ctx context.Context, index int, store *blobstore.Store) (T, error)

// fanOut describes one call of several locations.
type fanOut[T any] struct {
	// stages are called one after another, while there is no quorum.
	stages   []locationMask
	isQuorum func(succeeded locationMask) bool
	call     callFunc[T]
	// isFinal, if set, reports whether one value suffices.
	isFinal    func(T) bool
	isUnpinned bool
}

type answer[T any] struct {
	index int
	value T
	err   error
}

// fanOutRun is the state of one callLocations.
type fanOutRun[T any] struct {
	fanOut[T]
	session            *session
	answers            chan answer[T]
	running, succeeded locationMask
	// quorumTime is zero until succeeded is a quorum.
	quorumTime       time.Time
	firstLocationErr error
}

// callMembers calls every member, and records the answer for the session's verification.
func callMembers[T any](ctx context.Context, s *session, call callFunc[T]) ([]T, locationMask, error) {
	values, succeeded, err := callLocations(ctx, s, fanOut[T]{stages: s.table.planStages(s.view.getMembers()), isQuorum: s.view.isQuorum, call: call})
	s.recordQuorum(succeeded, err)
	return values, succeeded, err
}

// callLocations returns the values by location, once there is a quorum and no other call is running or in time.
func callLocations[T any](ctx context.Context, s *session, plan fanOut[T]) ([]T, locationMask, error) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	values := make([]T, len(s.table.locations))
	r := &fanOutRun[T]{fanOut: plan, session: s, answers: make(chan answer[T], len(values))}
	defer func() { s.chargeLag(r.getLag()) }()
	var timeout <-chan time.Time
	for {
		if r.quorumTime.IsZero() && r.running == 0 {
			timeout = r.startStage(callContext)
		}
		if r.running == 0 && r.quorumTime.IsZero() {
			return values, r.succeeded, s.table.describeMissingQuorum(r.firstLocationErr)
		} else if r.running == 0 {
			return values, r.succeeded, nil
		}
		select {
		case received := <-r.answers:
			if r.running &^= makeMask(received.index); received.err != nil && ctx.Err() != nil {
				return values, r.succeeded, received.err
			}
			if r.recordAnswer(received); received.err != nil {
				if r.quorumTime.IsZero() {
					timeout = r.startStage(callContext)
				}
				continue
			}
			if values[received.index] = received.value; r.isFinal != nil && r.isFinal(received.value) {
				r.forEachRunning(func(index int) { s.table.recordLatency(index, hedgeDelay) })
				return values, r.succeeded, nil
			}
			if r.quorumTime.IsZero() && r.isQuorum(r.succeeded) {
				r.quorumTime, timeout = time.Now(), r.startTimer(s.getMaxLag())
			}
		case <-timeout:
			if r.quorumTime.IsZero() {
				timeout = r.startStage(callContext)
				continue
			}
			r.forEachRunning(func(index int) { s.table.recordResult(index, errLagging) })
			return values, r.succeeded, nil
		}
	}
}

func (r *fanOutRun[T]) startTimer(delay time.Duration) <-chan time.Time {
	if r.session.table.isSynchronous || r.running == 0 {
		return nil
	}
	return time.After(delay)
}

// startStage calls the next stage that has a location, and returns the timer of the one after it.
func (r *fanOutRun[T]) startStage(ctx context.Context) <-chan time.Time {
	var stage locationMask
	for ; stage == 0 && len(r.stages) > 0; r.stages = r.stages[1:] {
		stage = r.stages[0]
	}
	if stage == 0 {
		return nil
	}
	table := r.session.table
	for index := range table.locations {
		if !stage.has(index) {
			continue
		}
		if r.running |= makeMask(index); table.isSynchronous || len(table.locations) == 1 {
			r.callLocation(ctx, index)
		} else {
			go r.callLocation(ctx, index)
		}
	}
	return r.startTimer(hedgeDelay)
}

func (r *fanOutRun[T]) callLocation(ctx context.Context, index int) {
	result, store := answer[T]{index: index}, r.session.table.locations[index].Store
	if !r.isUnpinned {
		store, result.err = r.session.pinLocation(ctx, index)
	}
	if result.err == nil {
		result.value, result.err = r.call(ctx, index, store)
	}
	r.answers <- result
}

func (r *fanOutRun[T]) recordAnswer(received answer[T]) {
	table := r.session.table
	if received.err == nil {
		r.succeeded |= makeMask(received.index)
		if r.getLag() > returnLag && errors.Is(table.getHealth(received.index).failure, errLagging) {
			received.err = errLagging
		}
	} else if received.index == 0 {
		r.firstLocationErr = received.err
	}
	table.recordResult(received.index, received.err)
}

func (r *fanOutRun[T]) getLag() time.Duration {
	if r.quorumTime.IsZero() || r.session.table.isSynchronous {
		return 0
	}
	return time.Since(r.quorumTime)
}

func (r *fanOutRun[T]) forEachRunning(visit func(index int)) {
	for index := range r.session.table.locations {
		if r.running.has(index) {
			visit(index)
		}
	}
}
