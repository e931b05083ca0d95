package workload

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
)

// refusedOperations holds the indexes of the records that wait for ResendRefused. It is safe for concurrent use.
type refusedOperations struct {
	mutex   sync.Mutex
	indexes []int
}

func (o *refusedOperations) addIndex(index int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.indexes = append(o.indexes, index)
}

func (o *refusedOperations) takeIndexes() (indexes []int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	indexes, o.indexes = o.indexes, nil
	return indexes
}

// IsExcessLoad reports whether err ended a call at the client's OverloadTimeout.
func IsExcessLoad(err error) bool {
	return client.GetCode(err) == client.CodeOverloaded && errors.Unwrap(err) == nil
}

// OfferNext is SendNext, except that a refusal for excess load completes the operation. ResendRefused must precede Verify.
func (r *Run) OfferNext(ctx context.Context, intendedTime time.Time, observe func(Completion)) {
	r.sendNext(ctx, intendedTime, true, observe)
}

// ResendRefused gets a final answer to each operation that OfferNext has left without one.
func (r *Run) ResendRefused(ctx context.Context) error {
	return r.resendOperations(ctx, r.refused.takeIndexes())
}
