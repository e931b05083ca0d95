package issuer

// The key set of coreos/go-oidc is not used. It fetches the keys again for every token with a wrong signature, so anybody could make a node
// flood the issuer, and never otherwise, so it would accept a withdrawn key for as long as that verifies every token.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// RefreshInterval bounds the time for which a node accepts a key that a reachable issuer has withdrawn.
	RefreshInterval = 5 * time.Minute
	// MinFetchInterval separates two fetches, whatever tokens arrive.
	MinFetchInterval = 5 * time.Second
	// MaxKeyAge bounds the time for which a node accepts a key while the issuer is unreachable.
	MaxKeyAge = 24 * time.Hour

	fetchTimeout     = 10 * time.Second
	maxDocumentBytes = 1 << 20
	maxKeyCount      = 100
)

// signingKey keeps its address for as long as the issuer lists it.
type signingKey struct {
	jose.JSONWebKey
	thumbprint string
	// expiryUnixNanos rises with each fetch that lists the key, and becomes 0 with the first that does not.
	expiryUnixNanos atomic.Int64
}

func (k *signingKey) isValidAt(now time.Time) bool { return now.UnixNano() < k.expiryUnixNanos.Load() }

// fetch is one reading of the issuer's keys. err is set before done is closed.
type fetch struct {
	startTime time.Time
	done      chan struct{}
	err       error
}

// listKeys returns the valid keys that can have signed a token with keyID, which may be empty.
func (v *Verifier) listKeys(keyID string) []*signingKey {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := v.options.GetTime()
	return slices.DeleteFunc(slices.Clone(v.keys), func(key *signingKey) bool {
		return keyID != "" && key.KeyID != keyID || !key.isValidAt(now)
	})
}

// startFetch begins a fetch unless one is in progress or has begun within MinFetchInterval, and returns the last.
func (v *Verifier) startFetch() (_ *fetch, isNew bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := v.options.GetTime()
	if last := v.lastFetch; last != nil && (v.isFetching || now.Sub(last.startTime).Abs() < MinFetchInterval) {
		return last, false
	}
	started := &fetch{startTime: now, done: make(chan struct{})}
	v.lastFetch, v.isFetching = started, true
	go func() {
		defer close(started.done)
		started.err = v.updateKeys()
		v.finishFetch(started.err)
	}()
	return started, true
}

// updateKeys replaces the keys with the issuer's. The stored ones serve only if that fails, since it may have withdrawn any of them.
func (v *Verifier) updateKeys() error {
	encodedKeys, err := v.fetchKeys()
	if err != nil {
		v.loadKeyFileOnce.Do(v.loadKeyFile)
		return err
	}
	v.loadKeyFileOnce.Do(func() {})
	keys, err := parseKeys(encodedKeys)
	expiry := v.options.GetTime().Add(MaxKeyAge)
	v.replaceKeys(keys, expiry)
	v.saveKeyFile(encodedKeys, expiry)
	if err != nil && len(keys) > 0 {
		v.options.Logger.Warn("the OIDC issuer lists a signing key that the node cannot use", "error", err)
		return nil
	}
	return err
}

func (v *Verifier) finishFetch(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if hadFailed := v.hasFailed.Swap(err != nil); err != nil && !hadFailed {
		v.options.Logger.Error("cannot fetch the signing keys of the OIDC issuer", "error", err)
	}
	v.isFetching = false
}

func (v *Verifier) replaceKeys(keys []*signingKey, expiry time.Time) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, known := range v.keys {
		index := slices.IndexFunc(keys, func(key *signingKey) bool {
			return key.thumbprint == known.thumbprint && key.KeyID == known.KeyID && key.Algorithm == known.Algorithm
		})
		if index < 0 {
			known.expiryUnixNanos.Store(0)
		} else {
			keys[index] = known
		}
	}
	for _, key := range keys {
		key.expiryUnixNanos.Store(expiry.UnixNano())
	}
	v.keys = keys
}

// RefreshKeys waits for a fetch that has begun within MinFetchInterval, and returns its error.
func (v *Verifier) RefreshKeys(ctx context.Context) error {
	last, _ := v.startFetch()
	return last.waitForResult(ctx)
}

func (f *fetch) waitForResult(ctx context.Context) error {
	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// MaintainKeys fetches the keys at once and at every RefreshInterval, and sooner after a failure, until ctx ends.
func (v *Verifier) MaintainKeys(ctx context.Context) {
	for interval := time.Duration(0); delay.SleepFor(ctx, interval); {
		if interval = RefreshInterval; v.RefreshKeys(ctx) != nil {
			interval = MinFetchInterval
		}
	}
}

// HasFetchFailed reports whether the last fetch of the keys has failed.
func (v *Verifier) HasFetchFailed() bool { return v.hasFailed.Load() }

// fetchKeys returns the issuer's JSON Web Keys.
func (v *Verifier) fetchKeys() ([]json.RawMessage, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	var discovery struct {
		IssuerURL string `json:"issuer"`
		JWKSURL   string `json:"jwks_uri"`
	}
	if err := v.fetchDocument(ctx, strings.TrimSuffix(v.options.Issuer, "/")+"/.well-known/openid-configuration", &discovery); err != nil {
		return nil, fmt.Errorf("discovery: %w", err)
	}
	if discovery.IssuerURL != v.options.Issuer {
		return nil, fmt.Errorf("the discovery document names the issuer %.200q, expected %q", discovery.IssuerURL, v.options.Issuer)
	}
	if err := config.ValidateIssuerURL(discovery.JWKSURL); err != nil {
		return nil, fmt.Errorf("jwks_uri %w", err)
	}
	if strings.HasPrefix(v.options.Issuer, "https:") && !strings.HasPrefix(discovery.JWKSURL, "https:") {
		return nil, errors.New("jwks_uri is not an https URL, unlike the issuer")
	}
	var set struct{ Keys []json.RawMessage }
	if err := v.fetchDocument(ctx, discovery.JWKSURL, &set); err != nil {
		return nil, fmt.Errorf("jwks_uri: %w", err)
	}
	if set.Keys == nil || len(set.Keys) > maxKeyCount {
		return nil, fmt.Errorf("the document at jwks_uri has no member keys, or more than %d keys", maxKeyCount)
	}
	return set.Keys, nil
}

func (v *Verifier) fetchDocument(ctx context.Context, address string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := v.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %d, expected %d", response.StatusCode, http.StatusOK)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(document)
}
