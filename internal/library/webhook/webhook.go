// Package webhook verifies the signature of a gateway's event, as the Standard Webhooks specification defines it.
// No error quotes a secret or a header.
package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxBodyBytes bounds the body of an event.
	MaxBodyBytes = 64 << 10
	// MaxClockDifference bounds the distance between the timestamp of an event and its receiver's clock.
	MaxClockDifference = 5 * time.Minute

	secretPrefix   = "whsec_"
	minSecretBytes = 24
	maxSecretCount = 8
)

// Secrets are the keys of which any may sign an event.
type Secrets [][]byte

// ParseSecrets takes one secret on each line of text.
func ParseSecrets(text string) (secrets Secrets, _ error) {
	for index, line := range strings.Fields(text) {
		encoded, hasPrefix := strings.CutPrefix(line, secretPrefix)
		secret, err := base64.StdEncoding.DecodeString(encoded)
		if !hasPrefix || err != nil || len(secret) < minSecretBytes {
			return nil, fmt.Errorf("secret %d is not %q and the base64 of at least %d bytes", index+1, secretPrefix, minSecretBytes)
		}
		secrets = append(secrets, secret)
	}
	if len(secrets) > maxSecretCount {
		return nil, fmt.Errorf("there are %d secrets, limit is %d", len(secrets), maxSecretCount)
	}
	return secrets, nil
}

// VerifyEvent returns an error unless one of s has signed body, within MaxClockDifference of now.
func (s Secrets) VerifyEvent(header http.Header, body []byte, now time.Time) error {
	id, timestamp := header.Get("Webhook-Id"), header.Get("Webhook-Timestamp")
	unixSeconds, err := strconv.ParseUint(timestamp, 10, 40)
	// With a dot in the ID, other headers and another body could have the same signature.
	if id == "" || strings.Contains(id, ".") || err != nil {
		return errors.New("expected the headers Webhook-Id, without a dot, and Webhook-Timestamp, in Unix seconds")
	}
	if now.Sub(time.Unix(int64(unixSeconds), 0)).Abs() > MaxClockDifference {
		return fmt.Errorf("header Webhook-Timestamp is more than %v from the node's clock", MaxClockDifference)
	}
	for _, secret := range s {
		signer := hmac.New(sha256.New, secret)
		signer.Write([]byte(id + "." + timestamp + "."))
		signer.Write(body)
		expected := base64.StdEncoding.AppendEncode([]byte("v1,"), signer.Sum(nil))
		for signature := range strings.FieldsSeq(header.Get("Webhook-Signature")) {
			if hmac.Equal([]byte(signature), expected) {
				return nil
			}
		}
	}
	return errors.New("header Webhook-Signature has no valid signature")
}
