package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"
	"unicode"
)

// MakeMarkKey returns the IntentMark.Key that all JSON bodies with the same values in s.Fields
// share. It ignores the letter case and padding of strings, and is no idempotency key.
func (s *PaymentSubject) MakeMarkKey(body []byte) string {
	valueByField := decodePaymentBody(body)
	values := []any{s.Module, s.Effect}
	for _, field := range s.Fields {
		value := valueByField[field]
		if text, isText := value.(string); isText {
			value = strings.ToUpper(strings.TrimFunc(text, isPadding))
		}
		values = append(values, field, value)
	}
	return "subject " + digestJSON(values)
}

// MaxPaymentBodyBytes bounds a body in matching's pages and records. Zero values make a payload's JSON far larger than its stored form.
const MaxPaymentBodyBytes = 2 << 20

// An abridged body has one field, whose name no payload can have.
const abridgedBodyPrefix, abridgedBodySuffix = `{"digest of a large body":"`, `"}`

// AbridgePaymentBody returns body, or if that exceeds MaxPaymentBodyBytes, a JSON object with the same DigestPaymentBody.
func AbridgePaymentBody(body []byte) []byte {
	if len(body) <= MaxPaymentBodyBytes {
		return body
	}
	return []byte(abridgedBodyPrefix + DigestPaymentBody(body) + abridgedBodySuffix)
}

// IsAbridgedBody reports whether AbridgePaymentBody has replaced body.
func IsAbridgedBody(body []byte) bool { return bytes.HasPrefix(body, []byte(abridgedBodyPrefix)) }

// DigestPaymentBody ignores white space and the order of fields.
func DigestPaymentBody(body []byte) string {
	if IsAbridgedBody(body) {
		return strings.TrimSuffix(string(body[len(abridgedBodyPrefix):]), abridgedBodySuffix)
	}
	return digestJSON(decodePaymentBody(body))
}

func decodePaymentBody(body []byte) map[string]any {
	var valueByField map[string]any
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	_ = decoder.Decode(&valueByField) // A malformed body has no fields, and is never sent.
	return valueByField
}

func digestJSON(value any) string {
	encoded, _ := json.Marshal(value) // It was decoded from JSON.
	hash := sha256.Sum256(encoded)
	return hex.EncodeToString(hash[:16])
}

func isPadding(character rune) bool {
	return unicode.IsSpace(character) || !unicode.IsGraphic(character)
}

// IsEqual reports whether s and other name the same fields of the same effect.
func (s *PaymentSubject) IsEqual(other *PaymentSubject) bool {
	return s.Module == other.Module && s.Effect == other.Effect && slices.Equal(s.Fields, other.Fields)
}
