package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
)

// Result is the answer of a handler.
type Result struct {
	// Rejection is set if the handler refused the request. There is then no value.
	Rejection *Rejection
	// Receipt is zero for a query.
	Receipt Receipt
	// Replayed is true if an earlier attempt ran the command.
	Replayed bool
	// HomeSequence ascends with the commands of one home entity, whose receipts may name different partitions.
	HomeSequence uint64

	client       *Client
	handler      string
	codeHash     []byte
	value        []byte
	sessionToken []byte
}

func newResult(client *Client, handler string, response *wire.Response) *Result {
	result := &Result{
		Replayed: response.Replayed, client: client, handler: handler,
		codeHash: response.CodeHash, value: response.Result, sessionToken: response.SessionToken,
	}
	if rejection := response.Rejection; rejection != nil {
		result.Rejection = &Rejection{Code: rejection.Code, Message: rejection.Message}
	}
	if source, receipt := response.Receipt, &result.Receipt; source != nil {
		receipt.Partition, receipt.Epoch, receipt.LogIndex = int(source.Partition), source.Epoch, source.LogIndex
		receipt.LeafIndex, receipt.TreeSize = source.LeafIndex, source.TreeSize
		copy(receipt.CommandID[:], source.CommandId)
		copy(receipt.AuditRoot[:], source.AuditRoot)
		copy(receipt.CodeHash[:], source.CodeHash)
		result.codeHash, result.HomeSequence = source.CodeHash, cmp.Or(response.HomeSequence, source.LeafIndex)
	}
	return result
}

// GetJSON returns the handler's value, or an error if it rejected the request.
// The first result of a newly deployed version waits for that version's
// manifest. An error here says nothing against the receipt.
func (r *Result) GetJSON() ([]byte, error) {
	if r.Rejection != nil {
		return nil, fmt.Errorf("%s was rejected: %s: %s", r.handler, r.Rejection.Code, r.Rejection.Message)
	}
	if !r.hasManifest() {
		// DisableRetries does not apply: the request has its answer, and is not sent again.
		err := r.client.runAttempts(context.Background(), CommandID{}, r.client.config.RequestTimeout, true, r.loadManifest)
		if err != nil {
			//nolint:errorlint // A wrapped code would claim that the command was not executed.
			return nil, fmt.Errorf("decode the result of %s: %v", r.handler, err)
		}
	}
	return r.client.router.topology.Load().catalog.DecodeResult(r.codeHash, r.handler, r.value)
}

func (r *Result) hasManifest() bool {
	return r.client.router.topology.Load().catalog.GetVersion(r.codeHash) != nil
}

func (r *Result) loadManifest(ctx context.Context) *Error {
	if failure := r.client.refreshTopology(ctx); failure != nil || r.hasManifest() {
		return failure
	}
	return newError(CodeUnavailable, "the module catalog lacks code hash %x", r.codeHash)
}

// Decode stores the handler's value in target, a pointer to a Go value with json tags.
// In a value of type any, a number is a float64, but an integer beyond 2^53 is an int64 or a uint64.
func (r *Result) Decode(target any) error {
	text, err := r.GetJSON()
	if err != nil {
		return err
	}
	return json.Unmarshal(text, target, decodeOptions)
}

// GetSessionToken returns the response's token in the form of the Session-Token header.
func (r *Result) GetSessionToken() string {
	return base64.RawURLEncoding.EncodeToString(r.sessionToken)
}

// MarshalJSON returns the document that the HTTP API would.
func (r *Result) MarshalJSON() ([]byte, error) {
	document := struct {
		Result       jsontext.Value `json:"result,omitzero"`
		ResultError  string         `json:"result_error,omitzero"`
		Rejection    *Rejection     `json:"rejection,omitzero"`
		SessionToken string         `json:"session_token"`
		Receipt      Receipt        `json:"receipt,omitzero"`
	}{Rejection: r.Rejection, SessionToken: r.GetSessionToken(), Receipt: r.Receipt}
	if r.Rejection == nil {
		var err error
		if document.Result, err = r.GetJSON(); errors.Is(err, catalog.ErrUnrepresentableResult) {
			document.ResultError = err.Error()
		} else if err != nil {
			return nil, err
		}
	}
	return json.Marshal(document, jsontext.AllowInvalidUTF8(true))
}
