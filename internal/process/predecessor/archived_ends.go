package predecessor

// A restore shares only the archive's keys with the old nodes, so its tokens are derived from those.
// A token is valid at one URL: a new owner of that address can use it nowhere else.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const (
	// ArchivedEndsPath is the route of EndsHandler.
	ArchivedEndsPath = "/v1/archived-ends"

	// statusTimeout bounds a node's wait for its partitions, and requestTimeout the wait for that node.
	statusTimeout    = 3 * time.Second
	requestTimeout   = 2 * statusTimeout
	maxResponseBytes = 1 << 20
)

// ErrTokenRefused means that a node has none of the caller's archive keys, or another URL than the caller has used.
var ErrTokenRefused = errors.New("the node has none of the archive keys, or has another URL in its config")

func deriveToken(key blobstore.Key, nodeURL string) string {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(nodeURL + ArchivedEndsPath))
	return hex.EncodeToString(mac.Sum(nil))
}

// EndsHandler answers FetchArchivedEnds.
type EndsHandler struct {
	NodeURL, KeyFile string
	// ListEnds returns an end for each partition, which is zero if the partition does not answer.
	ListEnds func(context.Context) []ledger.RequiredEnd
}

// ServeHTTP implements http.Handler.
func (h EndsHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	keys, err := blobstore.ReadKeys(h.KeyFile)
	if err != nil {
		http.Error(w, "cannot read the archive keys", http.StatusServiceUnavailable)
		return
	}
	tokens := strings.Split(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), ".")
	if !slices.ContainsFunc(keys, func(key blobstore.Key) bool {
		expected := []byte(deriveToken(key, h.NodeURL))
		return slices.ContainsFunc(tokens, func(token string) bool { return hmac.Equal([]byte(token), expected) })
	}) {
		http.Error(w, ErrTokenRefused.Error(), http.StatusForbidden)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
	defer cancel()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(h.ListEnds(ctx)) // It fails only if the caller has left.
}

// FetchArchivedEnds returns how far each partition has archived, according to the node at nodeURL.
func FetchArchivedEnds(ctx context.Context, nodeURL string, keys []blobstore.Key) (ends []ledger.RequiredEnd, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nodeURL+ArchivedEndsPath, nil)
	if err != nil {
		return nil, err
	}
	var tokens []string
	for _, key := range keys {
		tokens = append(tokens, deriveToken(key, nodeURL))
	}
	request.Header.Set("Authorization", "Bearer "+strings.Join(tokens, "."))
	response, err := newHTTPClient().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(&ends)
		return ends, err
	case http.StatusForbidden:
		return nil, ErrTokenRefused
	}
	return nil, fmt.Errorf("status is %d, expected %d", response.StatusCode, http.StatusOK)
}
