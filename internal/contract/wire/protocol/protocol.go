// Package protocol holds what both ends of the client protocol must agree on.
package protocol

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
)

// HTTP headers.
const (
	HeaderIdempotencyKey = "Idempotency-Key"
	HeaderHomeSequence   = "Quorate-Home-Sequence"
	HeaderReplayed       = "Idempotent-Replayed"
	HeaderSessionToken   = "Session-Token"
	HeaderPriority       = "Quorate-Priority"
	// HeaderTime is the node's clock in Unix milliseconds. /readyz sends it, unless the clock is untrusted.
	HeaderTime = "Quorate-Time"
	// HeaderCluster is the cluster's ID. /healthz sends it.
	HeaderCluster = "Quorate-Cluster"
	// HeaderRefreshCatalog asks Describe to consult the control group first.
	HeaderRefreshCatalog = "Quorate-Refresh-Catalog"
	// HeaderNodeURL is the URL to which a client has sent its request. If it is the node's own, the response has
	// HeaderDirect: no load balancer can have delivered the request to another node too.
	HeaderNodeURL = "Quorate-Node-Url"
	HeaderDirect  = "Quorate-Direct"
	// HeaderPartition names the home partition of a command or query that has failed there.
	HeaderPartition = "Quorate-Partition"
	// HeaderExcessLoad is "true" in a refusal with wire.Response.RetryDelayMillis.
	HeaderExcessLoad = "Quorate-Excess-Load"
	// HeaderRenewableID sets wire.Request.HasRenewableId.
	HeaderRenewableID = "Quorate-Renewable-Id"
)

const (
	// HeartbeatInterval is the longest that a running node leaves a stream without a batch.
	HeartbeatInterval = 200 * time.Millisecond
	// TargetBatchBytes ends a batch; its last message may exceed it.
	TargetBatchBytes = 256 << 10
	// MaxRequestBatchBytes holds TargetBatchBytes and one request of the largest size.
	MaxRequestBatchBytes = 2 << 20

	maxSharedResponseBytes = 16 << 10
)

// StreamDrainedMessage is the message of the error with which a stopping node ends a stream. It has
// sent a response to every request that it may have executed, so each unanswered one is refused.
const StreamDrainedMessage = "node is stopping"

// FormatCode returns the public name of code, such as "too_old".
func FormatCode(code wire.Code) string {
	return strings.ToLower(strings.TrimPrefix(code.String(), "CODE_"))
}

// FormatOutcome returns the label of an answer in metrics and spans: "ok", "rejected", or the name of an error.
func FormatOutcome(code wire.Code, isRejected bool) string {
	switch {
	case code == wire.Code_CODE_NOT_LEADER: // A client gets this code instead.
		return FormatCode(wire.Code_CODE_UNAVAILABLE)
	case code == wire.Code_CODE_OK && isRejected:
		return "rejected"
	}
	return FormatCode(code)
}

// IsUUIDv7 reports whether id has the length, version and variant of a UUIDv7.
func IsUUIDv7(id []byte) bool { return len(id) == 16 && id[6]>>4 == 7 && id[8]>>6 == 2 }

// ElideSessionTokens removes each session token that equals the one before it.
func ElideSessionTokens(responses []*wire.Response) {
	var previous []byte
	for _, response := range responses {
		if response.Code != wire.Code_CODE_OK {
			continue
		}
		if string(response.SessionToken) == string(previous) {
			response.SessionToken = nil
		} else {
			previous = response.SessionToken
		}
	}
}

// RestoreSessionTokens reverses ElideSessionTokens. Equal tokens share their memory.
func RestoreSessionTokens(responses []*wire.Response) {
	var previous []byte
	for _, response := range responses {
		if response.Code != wire.Code_CODE_OK {
			continue
		}
		if len(response.SessionToken) == 0 {
			response.SessionToken = previous
		}
		previous = response.SessionToken
	}
}

// Codec is Connect's "proto" codec with generated marshalling. The default codec
// refuses invalid UTF-8 in a string, so one handler's rejection could end a stream.
type Codec struct{}

// Name implements connect.Codec.
func (Codec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c Codec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (Codec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	generated, ok := message.(wire.Message)
	if !ok {
		return nil, fmt.Errorf("%T has no generated marshalling", message)
	}
	start, size := len(buffer), generated.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, err := generated.MarshalToSizedBufferVT(buffer[start:])
	return buffer, err
}

// Unmarshal implements connect.Codec. It copies what it keeps, since Connect reuses encoded.
func (Codec) Unmarshal(encoded []byte, message any) error {
	// Requests are short-lived, so those of one batch can share one copy.
	if batch, isRequestBatch := message.(*wire.RequestBatch); isRequestBatch {
		if err := checkRequestBatch(encoded); err != nil {
			return err
		}
		return batch.UnmarshalVTUnsafe(slices.Clone(encoded))
	}
	// A result that its caller keeps retains the whole copy, so only the responses of a small batch share one.
	if batch, found := message.(*wire.ResponseBatch); found && len(encoded) <= maxSharedResponseBytes {
		return batch.UnmarshalVTUnsafe(slices.Clone(encoded))
	}
	generated, ok := message.(interface{ UnmarshalVT([]byte) error })
	if !ok {
		return fmt.Errorf("%T has no generated unmarshalling", message)
	}
	return generated.UnmarshalVT(encoded)
}

// ParseSessionToken validates the text form of a session token, unpadded base64url, and returns its bytes.
func ParseSessionToken(text string) ([]byte, error) {
	token, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, errors.New("session token is not unpadded base64url")
	}
	_, err = session.Decode(token)
	return token, err
}
