package blobstore_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
)

func makeKeySource(keys ...blobstore.Key) blobstore.KeySource {
	return func() ([]blobstore.Key, error) { return keys, nil }
}

func TestRekeyStoresNoCorruptResponse(t *testing.T) {
	for corruptReadNumber := range 3 {
		backend, readCount := faultstore.New(), 0
		require.NoError(t, blobstore.NewWithBackend(backend, makeKeySource(blobstore.Key{1})).Write(t.Context(), "object", []byte("content")))
		backend.SetFaults(faultstore.Faults{AfterRead: func(_ string, content []byte) {
			if readCount++; readCount == corruptReadNumber+1 {
				content[len(content)-1] ^= 1
			}
		}})
		isRewritten, err := blobstore.NewWithBackend(backend, makeKeySource(blobstore.Key{2}, blobstore.Key{1})).Rekey(t.Context(), "object")
		require.NoError(t, err)
		require.True(t, isRewritten)
		backend.SetFaults(faultstore.Faults{})
		content, err := blobstore.NewWithBackend(backend, makeKeySource(blobstore.Key{2})).Read(t.Context(), "object")
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
	}
}

func TestAlteredKeyIDIsDamageAndNoUnknownKey(t *testing.T) {
	store := blobstore.NewWithBackend(faultstore.New(), faultstore.GetKeys)
	content, err := store.Encode("object", nil)
	require.NoError(t, err)
	content[3] ^= 1
	_, err = store.VerifyEncoded("object", content)
	require.ErrorIs(t, err, blobstore.ErrDamaged)
}

func TestResponseThatIsNoWholeListingIsAnError(t *testing.T) {
	for body, isListing := range map[string]bool{
		"": false, "<html><body>Down for maintenance</body></html>": false, "<ListBucketResult>": false,
		"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>":                  false,
		`<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"></ListBucketResult>`: true,
	} {
		store := openMockBucket(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
		_, err := store.List(t.Context(), "backups/")
		require.Equal(t, isListing, err == nil, "%q: %v", body, err)
	}
}

func TestEmptyObjectInABucketIsDamaged(t *testing.T) {
	store := openMockBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
		_, _ = io.WriteString(w, "<Error><Code>InvalidRange</Code></Error>")
	})
	_, err := store.Read(t.Context(), "object")
	require.ErrorIs(t, err, blobstore.ErrDamaged)
}
