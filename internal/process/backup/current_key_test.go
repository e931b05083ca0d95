package backup

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
)

// silentListingBackend takes writes, and answers no listing.
type silentListingBackend struct{ *faultstore.Backend }

func (silentListingBackend) List(ctx context.Context, _ string, _ bool) ([]string, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSlowListingDoesNotTimeOutTheWriteOfABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := CurrentKeyStore{blobstore.NewWithTimeouts(silentListingBackend{faultstore.New()}, faultstore.GetKeys)}
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		require.NoError(t, store.Write(ctx, identityName, nil))
	})
}
