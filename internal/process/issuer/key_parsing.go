package issuer

import (
	"cmp"
	"crypto"
	"encoding/json"
	"fmt"
	"strings"
)

// parseKeys returns the usable signing keys, and the error of the first that is not. RFC 7517 lets a set have keys that its reader does not support.
func parseKeys(encodedKeys []json.RawMessage) (keys []*signingKey, firstErr error) {
	for index, encoded := range encodedKeys {
		key, err := parseKey(encoded)
		if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("keys[%d]: %w", index, err))
		} else if key != nil {
			keys = append(keys, key)
		}
	}
	return keys, firstErr
}

// parseKey returns nil for a key that is not for signatures, or is not only public. It reads only the members that a
// signature needs: go-jose would refuse the whole key for a fault in its certificate, which the node does not use.
func parseKey(encoded json.RawMessage) (*signingKey, error) {
	var members map[string]any
	if err := json.Unmarshal(encoded, &members); err != nil {
		return nil, err
	}
	if use, _ := members["use"].(string); use != "" && use != "sig" || members["d"] != nil || members["kty"] == "oct" {
		return nil, nil
	}
	used := map[string]any{"kty": members["kty"], "kid": members["kid"], "alg": members["alg"], "crv": members["crv"]}
	for _, name := range []string{"n", "e", "x", "y"} {
		if number, isString := members[name].(string); isString {
			used[name] = strings.TrimRight(number, "=") // Some issuers pad base64url.
		}
	}
	key := &signingKey{}
	reduced, _ := json.Marshal(used) // Its values came from JSON.
	if err := key.UnmarshalJSON(reduced); err != nil {
		return nil, err
	}
	thumbprint, err := key.Thumbprint(crypto.SHA256)
	key.thumbprint = string(thumbprint)
	return key, err
}
