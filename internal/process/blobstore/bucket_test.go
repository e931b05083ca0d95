package blobstore_test

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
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
			_, _ = io.Copy(io.Discard, r.Body)
			if r.Header.Get("X-Amz-Sdk-Checksum-Algorithm") != "" {
				w.WriteHeader(http.StatusBadRequest)
			}
		})
		for _, byteCount := range []int{0, 6 << 20} {
			require.Equal(t, isAccepted, store.Write(t.Context(), "object", generateRandomBytes(byteCount)) == nil, setting)
		}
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

func TestCancelledMultipartUploadIsAbortedBeforeCloseReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isAborted atomic.Bool
	store := openMockBucket(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.Method {
		case http.MethodPost:
			_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>upload</UploadId></InitiateMultipartUploadResult>")
		case http.MethodPut:
			cancel()
		case http.MethodDelete:
			isAborted.Store(r.URL.Query().Get("uploadId") == "upload")
		}
	})
	require.ErrorIs(t, store.Write(ctx, "object", generateRandomBytes(20<<20)), context.Canceled)
	require.NoError(t, store.Close())
	require.True(t, isAborted.Load())
}

// generateRandomBytes returns content that does not compress.
func generateRandomBytes(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.Read(content) // It never fails.
	return content
}
