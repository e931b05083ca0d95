package blobstore_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

// openMockBucket uses static credentials.
func openMockBucket(t *testing.T, handler http.HandlerFunc) *blobstore.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	location := blobtest.NewDirectory(t)
	location.URL, location.AccessKeyID, location.SecretAccessKey = "s3://bucket?endpoint="+server.URL, "dummy", "dummy"
	return blobtest.Open(t, location)
}

func TestChecksumSettingAppliesWithStaticCredentials(t *testing.T) {
	for setting, isAccepted := range map[string]bool{"when_required": true, "when_supported": false} {
		t.Setenv("AWS_REQUEST_CHECKSUM_CALCULATION", setting)
		store := openMockBucket(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("X-Amz-Sdk-Checksum-Algorithm") != "" {
				w.WriteHeader(http.StatusBadRequest)
			}
		})
		require.Equal(t, isAccepted, store.Write(t.Context(), "object", nil) == nil, setting)
	}
}

func TestObjectInColdStorageHasItsOwnError(t *testing.T) {
	store := openMockBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(w, "<Error><Code>InvalidObjectState</Code></Error>")
	})
	_, err := store.Read(t.Context(), "object")
	require.ErrorIs(t, err, blobstore.ErrColdStorage)
}
