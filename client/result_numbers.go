package client

import (
	"errors"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxExactFloat is the magnitude up to which a float64 holds every integer.
const maxExactFloat = 1 << 53

var decodeOptions = json.JoinOptions(
	json.MatchCaseInsensitiveNames(true), json.WithUnmarshalers(json.UnmarshalFromFunc(decodeUntypedNumber)))

// decodeUntypedNumber keeps the integers that the default type, float64, would round.
func decodeUntypedNumber(decoder *jsontext.Decoder, target *any) error {
	if decoder.PeekKind() != '0' || *target != nil {
		return errors.ErrUnsupported
	}
	value, err := decoder.ReadValue()
	if err != nil {
		return err
	}
	text := string(value)
	if signed, err := strconv.ParseInt(text, 10, 64); err == nil && (signed > maxExactFloat || signed < -maxExactFloat) {
		*target = signed
		return nil
	}
	if unsigned, err := strconv.ParseUint(text, 10, 64); err == nil && unsigned > maxExactFloat {
		*target = unsigned
		return nil
	}
	*target, err = strconv.ParseFloat(text, 64)
	return err
}
