package requestfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// linePrefix begins the document of every answer that has a line number.
const linePrefix = `{"line":`

// Answer is the result or the error of one request.
type Answer struct {
	// LineNumber counts from 1, blank lines included. It is 0 for a request that is not from a file.
	LineNumber int
	Result     *client.Result
	Err        error
}

type errorDetail struct {
	Code      client.Code      `json:"code"`
	Message   string           `json:"message"`
	CommandID client.CommandID `json:"command_id,omitzero"`
}

// getErrorCode returns "" if the answer has a result.
func (a Answer) getErrorCode() client.Code {
	if code := client.GetCode(a.Err); code != "" || a.Err == nil {
		return code
	}
	return client.CodeInvalidRequest
}

// unwrapCatalogRefusal returns the catalog's refusal if err says that a lost module version may have run the command, and otherwise err.
func unwrapCatalogRefusal(err error) error {
	if refusal, found := errors.AsType[*client.Error](errors.Unwrap(err)); found {
		return refusal
	}
	return err
}

// GetPossiblyExecutedID returns the ID of a command with a receipt or an unknown outcome, and otherwise zero.
func (a Answer) GetPossiblyExecutedID() client.CommandID {
	if a.Err == nil {
		return a.Result.Receipt.CommandID
	}
	if failure, found := errors.AsType[*client.Error](a.Err); found && failure.Code == client.CodeOutcomeUnknown {
		return failure.CommandID
	}
	return client.CommandID{}
}

// AffectsAllLines reports whether every other line would fail in the same way.
func (a Answer) AffectsAllLines() bool {
	refusal := unwrapCatalogRefusal(a.Err)
	code := client.GetCode(refusal)
	return code == client.CodeNotFound || code == client.CodeUnauthenticated || code == client.CodeSessionLost ||
		code == client.CodeInvalidConfig || code == client.CodeForbidden && !namesForeignTenant(refusal)
}

// namesForeignTenant reports whether err refuses a line for its tenant field, and not the token for its roles.
func namesForeignTenant(err error) bool {
	return client.GetCode(err) == client.CodeForbidden && strings.Contains(err.Error(), schema.ForeignTenantMessage)
}

// stopsJob reports whether the answer is an error that is not final for its line.
func (a Answer) stopsJob() bool {
	return a.AffectsAllLines() || client.GetCode(unwrapCatalogRefusal(a.Err)).IsRetryable()
}

// FormatJSON returns one line of JSON, with its line ending: the document of the HTTP API, or one with "error".
func (a Answer) FormatJSON() (document []byte, err error) {
	if a.Err != nil {
		detail := errorDetail{Code: a.getErrorCode(), Message: a.Err.Error()}
		if clientError, found := errors.AsType[*client.Error](a.Err); found {
			detail.Message, detail.CommandID = clientError.Message, clientError.CommandID
		}
		if document, err = json.Marshal(map[string]errorDetail{"error": detail}); err != nil {
			return nil, err
		}
	} else if document, err = a.Result.MarshalJSON(); err != nil {
		return nil, fmt.Errorf("decode the result of command %s, which is committed: %w", a.Result.Receipt.CommandID, err)
	}
	if a.LineNumber > 0 {
		return fmt.Appendf(nil, "%s%d,%s\n", linePrefix, a.LineNumber, document[len("{"):]), nil
	}
	return append(document, '\n'), nil
}

// Counts classifies answers.
type Counts struct {
	// Unknown counts commands that have no receipt, but may have been executed.
	Accepted, Rejected, Failed, Unknown int
}

// AddAnswer counts answer.
func (c *Counts) AddAnswer(answer Answer) {
	c.addOutcome(answer.getErrorCode(), answer.Err == nil && answer.Result.Rejection != nil)
}

func (c *Counts) addOutcome(errorCode client.Code, isRejected bool) {
	switch {
	case errorCode == client.CodeOutcomeUnknown:
		c.Unknown++
	case errorCode != "":
		c.Failed++
	case isRejected:
		c.Rejected++
	default:
		c.Accepted++
	}
}

// GetTotal returns the number of answers.
func (c Counts) GetTotal() int { return c.Accepted + c.Rejected + c.Failed + c.Unknown }

// String implements fmt.Stringer.
func (c Counts) String() string {
	summary := fmt.Sprintf("%d accepted, %d rejected, %d failed", c.Accepted, c.Rejected, c.Failed)
	if c.Unknown > 0 {
		summary += fmt.Sprintf(", %d with an unknown outcome", c.Unknown)
	}
	return summary
}
