package executor

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/config"
)

// statement is the meaning of an answer's outcome field.
type statement uint8

const (
	// statementNone means that the answer is not a JSON object, lacks the field, or names another key.
	statementNone statement = iota
	// statementOther is a value that the configuration does not list.
	statementOther
	statementApplied
	statementDeclined
	statementNotFound
)

// answer is what a response body says about one key.
type answer struct {
	statement statement
	// hasKey is true if the answer repeats the key.
	hasKey bool
	// body is the request that a look-up has found.
	body json.RawMessage
}

func parseAnswer(outcome *config.GatewayOutcome, body []byte, key string) answer {
	members := decodeObject(bytes.TrimPrefix(body, []byte("\uFEFF")))
	encodedKey, hasKey := members["idempotency_key"]
	if hasKey && decodeScalar(encodedKey) != key {
		return answer{}
	}
	result := answer{hasKey: hasKey, body: members["body"]}
	name, rest, isNested := strings.Cut(outcome.Field, ".")
	for isNested {
		members = decodeObject(members[name])
		name, rest, isNested = strings.Cut(rest, ".")
	}
	switch value := decodeScalar(members[name]); {
	case members[name] == nil:
	case slices.Contains(outcome.Applied, value):
		result.statement = statementApplied
	case slices.Contains(outcome.Declined, value):
		result.statement = statementDeclined
	case slices.Contains(outcome.NotFound, value):
		result.statement = statementNotFound
	default:
		result.statement = statementOther
	}
	return result
}

// decodeObject returns nil unless encoded is one JSON object without a repeated name, which would be ambiguous.
func decodeObject(encoded []byte) map[string]json.RawMessage {
	if !json.Valid(encoded) {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil
	}
	members := map[string]json.RawMessage{}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		var value json.RawMessage
		if members[name] != nil || decoder.Decode(&value) != nil {
			return nil
		}
		members[name] = value
	}
	return members
}

// decodeScalar returns the content of a JSON string, nothing for null, and the text of any other value.
func decodeScalar(encoded json.RawMessage) string {
	var text string
	if json.Unmarshal(encoded, &text) != nil {
		return string(encoded)
	}
	return text
}
