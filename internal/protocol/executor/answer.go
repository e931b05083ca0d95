package executor

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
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
	statementAccepted
	statementReturned
)

// getOutcome returns the outcome that s gives an intent, if any. Only a tracked one can be accepted or returned.
func (s statement) getOutcome(isTracked bool) wire.EffectOutcome {
	switch {
	case s == statementApplied:
		return wire.EffectOutcome_EFFECT_OUTCOME_APPLIED
	case s == statementDeclined:
		return wire.EffectOutcome_EFFECT_OUTCOME_DECLINED
	case s == statementAccepted && isTracked:
		return wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED
	case s == statementReturned && isTracked:
		return wire.EffectOutcome_EFFECT_OUTCOME_RETURNED
	default:
		return wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED
	}
}

// answer is what a response body says about one key.
type answer struct {
	statement statement
	// hasKey is true if the answer repeats the key.
	hasKey bool
	// body is the request that a look-up has found.
	body []byte
}

func parseAnswer(outcome *config.GatewayOutcome, body []byte, key string) answer {
	name, rest, isNested := strings.Cut(outcome.Field, ".")
	var members [3][]byte
	findMembers(trimByteOrderMark(body), members[:], name, "idempotency_key", "body")
	statedKey := decodeScalar(members[1])
	result := answer{hasKey: len(statedKey) > 0, body: members[2]}
	if result.hasKey && string(statedKey) != key {
		return answer{}
	}
	for isNested {
		name, rest, isNested = strings.Cut(rest, ".")
		findMembers(members[0], members[:1], name)
	}
	switch value := string(decodeScalar(members[0])); {
	case members[0] == nil:
	case slices.Contains(outcome.Applied, value):
		result.statement = statementApplied
	case slices.Contains(outcome.Declined, value):
		result.statement = statementDeclined
	case slices.Contains(outcome.NotFound, value):
		result.statement = statementNotFound
	case slices.Contains(outcome.Accepted, value):
		result.statement = statementAccepted
	case slices.Contains(outcome.Returned, value):
		result.statement = statementReturned
	default:
		result.statement = statementOther
	}
	return result
}

// FindAnswerKey returns the idempotency key that the response body names, or nothing.
func FindAnswerKey(body []byte) []byte {
	var members [1][]byte
	findMembers(trimByteOrderMark(body), members[:], "idempotency_key")
	return decodeScalar(members[0])
}

func trimByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\uFEFF")) }

// objectReader is reused, because a new decoder costs more than reading an answer.
type objectReader struct {
	source  bytes.Reader
	decoder jsontext.Decoder
}

var (
	objectReaders    = sync.Pool{New: func() any { return &objectReader{} }}
	allowInvalidUTF8 = jsontext.AllowInvalidUTF8(true)
)

// findMembers sets each of values to the part of encoded that is the member with the name at its index, or to nil
// if that is absent or null. All are nil unless encoded is one JSON object without a repeated name, which would be ambiguous.
func findMembers(encoded []byte, values [][]byte, names ...string) {
	reader, _ := objectReaders.Get().(*objectReader)
	defer objectReaders.Put(reader)
	reader.source.Reset(encoded)
	decoder := &reader.decoder
	decoder.Reset(&reader.source, allowInvalidUTF8)
	readValue := func() ([]byte, error) {
		value, err := decoder.ReadValue()
		end := int(decoder.InputOffset())
		return encoded[end-len(value) : end], err
	}
	clear(values)
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() != '{' {
		return
	}
	for err == nil && decoder.PeekKind() == '"' {
		var name, value []byte
		if name, err = readValue(); err == nil {
			value, err = readValue()
		}
		name = decodeScalar(name)
		for index := range names {
			if names[index] == string(name) && string(value) != "null" {
				values[index] = value
			}
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	if err != nil || len(bytes.Trim(encoded[decoder.InputOffset():], " \t\r\n")) > 0 {
		clear(values)
	}
}

// decodeScalar returns the content of a JSON string, and the text of any other value.
func decodeScalar(encoded []byte) []byte {
	switch {
	case len(encoded) == 0 || encoded[0] != '"':
		return encoded
	case bytes.IndexByte(encoded, '\\') < 0:
		return encoded[1 : len(encoded)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, encoded) // The only error, invalid UTF-8, gives U+FFFD.
	return text
}
