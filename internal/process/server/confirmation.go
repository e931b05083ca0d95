package server

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// confirmationTimeout leaves slack below the promise of an answer within 2 s.
const confirmationTimeout = 1700 * time.Millisecond

// waitForConfirmation returns the result of confirm, or false after confirmationTimeout.
func waitForConfirmation(ctx context.Context, confirm func(done func(bool))) bool {
	results := make(chan bool, 1)
	confirm(func(isConfirmed bool) { results <- isConfirmed })
	select {
	case isConfirmed := <-results:
		return isConfirmed
	case <-ctx.Done():
	case <-time.After(confirmationTimeout):
	}
	return false
}

// confirmCatalog returns nil once the backend's catalog is current. Only then is a refusal that rests on it final.
func confirmCatalog(ctx context.Context, backend Backend) *problem {
	if waitForConfirmation(ctx, backend.ConfirmCatalog) {
		return nil
	}
	return newProblem(wire.Code_CODE_UNAVAILABLE, "the control group has not confirmed that this node's catalog is current")
}
