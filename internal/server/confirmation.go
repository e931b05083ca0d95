package server

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/wire"
)

// confirmationTimeout leaves slack below the promise of an answer within 2 s.
const confirmationTimeout = 1700 * time.Millisecond

// confirmCatalog returns nil once the backend's catalog is current. Only then is a refusal that rests on it final.
func confirmCatalog(ctx context.Context, backend Backend) *problem {
	results := make(chan bool, 1)
	backend.ConfirmCatalog(func(isConfirmed bool) { results <- isConfirmed })
	select {
	case isConfirmed := <-results:
		if isConfirmed {
			return nil
		}
	case <-ctx.Done():
	case <-time.After(confirmationTimeout):
	}
	return newProblem(wire.Code_CODE_UNAVAILABLE, "the control group has not confirmed that this node's catalog is current")
}
