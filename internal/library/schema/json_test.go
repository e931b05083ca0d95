package schema

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// allKinds is declared out of numeric order.
var allKinds = []*wire.Field{
	{Number: 300, Name: "text", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
	{Number: 1, Name: "flag", Kind: wire.FieldKind_FIELD_KIND_BOOL, Optional: true},
	{Number: 2, Name: "small", Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 8, Optional: true},
	{Number: 3, Name: "count", Kind: wire.FieldKind_FIELD_KIND_UINT, BitSize: 64, Optional: true},
	{Number: 4, Name: "ratio", Kind: wire.FieldKind_FIELD_KIND_FLOAT, BitSize: 32, Optional: true},
	{Number: 5, Name: "data", Kind: wire.FieldKind_FIELD_KIND_BYTES, Optional: true},
	{Number: 6, Name: "items", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Repeated: true, Optional: true, Fields: []*wire.Field{schematest.NewInt(1, "cents")}},
}

func TestEncodeJSONProducesCanonicalBytes(t *testing.T) {
	const expected = "\x08\x01\x10\xff\x01\x2a\x01A\x32\x00\x32\x02\x08\x04\xe2\x12\x02\xc3\xa9"
	for _, text := range []string{
		`{"flag":true,"small":-128,"data":"QQ==","items":[{"cents":0},{"cents":2}],"text":"é"}`,
		"\uFEFF\r\n" + `{ "t\u0065xt": "\u00e9", "items": [ {"cents":-0}, {"cents":2} ], "ratio": -0.0, "count": 0, "data":"QQ==", "small":-128, "flag":true }` + "\r\n",
	} {
		encoded, err := EncodeJSON(allKinds, []byte(text))
		require.NoError(t, err)
		require.Equal(t, expected, string(encoded))
	}
}

func TestEncodeJSONNamesFaultsWithoutValues(t *testing.T) {
	for text, expected := range map[string]string{
		``:                               "unexpected end of JSON",
		`{"text":"SECRET`:                "field text: unexpected end of JSON",
		`["SECRET"]`:                     "expected an object, found an array",
		`{} "SECRET"`:                    "unexpected data after the JSON object, which ends at byte 2",
		`{"flag":true,}`:                 "malformed JSON at byte 12",
		`{"text":SECRET}`:                "field text: malformed JSON at byte 8",
		`{"txet":"SECRET"}`:              "field txet: is unknown",
		`{"SECRET name":1}`:              "unknown field with a name of 11 bytes",
		`{"flag":true,"flag":true}`:      "field flag: appears twice",
		`{"text":null}`:                  "field text: expected a string, found null",
		`{"items":null}`:                 "field items: expected an array, found null",
		`{"flag":"SECRET"}`:              "field flag: expected a boolean, found a string",
		`{"items":[{"cents":1},{}]}`:     "field items[1].cents: is required",
		`{"items":[{"cents":"SECRET"}]}`: "field items[0].cents: expected a number, found a string",
		`{"items":[{"cents":1.5}]}`:      "field items[0].cents: expected an integer, found a number with a fraction or exponent",
		`{"small":128}`:                  "field small: value is out of range for int8",
		`{"count":-1}`:                   "field count: value is out of range for uint64",
		`{"count":18446744073709551616}`: "field count: value is out of range for uint64",
		`{"ratio":1e-60}`:                "field ratio: value is out of range for float32",
		`{"ratio":1e39}`:                 "field ratio: value is out of range for float32",
		`{"data":"SECRET!"}`:             "field data: string is not valid base64",
		"{\"text\":\"SECRET\xff\"}":      "field text: invalid UTF-8 at byte 15",
		`{"text":"\ud800 SECRET"}`:       "field text: malformed JSON at byte 9",

		`{"text":` + strings.Repeat("[", 1<<20): "field text: expected a string, found an array",
	} {
		_, err := EncodeJSON(allKinds, []byte(text))
		require.EqualError(t, err, expected)
	}
}

func TestDecodeToJSON(t *testing.T) {
	decoded, err := DecodeToJSON(compileSubmit(t).Result, []byte("\x48\x07\x12\x02\xff\"\x55\x00\x00\x00\x00"))
	require.NoError(t, err)
	require.Equal(t, "{\"claim_id\":\"\",\"member_id\":\"\uFFFD\\\"\",\"provider_id\":\"\",\"service_date\":\"\",\"lines\":[]}", string(decoded))

	decoded, err = DecodeToJSON(allKinds, protowire.AppendFixed64([]byte{0x21}, math.Float64bits(math.NaN())))
	require.NoError(t, err)
	require.Equal(t, `{"ratio":"NaN"}`, string(decoded))

	_, err = DecodeToJSON(allKinds, []byte("\x0a\x00"))
	require.EqualError(t, err, "field flag: wire type does not match bool")
}

func drawFields(t *rapid.T, depth int) []*wire.Field {
	var fields []*wire.Field
	for index, number := range rapid.SliceOfNDistinct(rapid.Uint32Range(1, 3000), 0, 5, rapid.ID).Draw(t, "numbers") {
		field := &wire.Field{
			Number: number, Name: fmt.Sprint("field", index), Repeated: rapid.Bool().Draw(t, "repeated"),
			Kind: wire.FieldKind(rapid.IntRange(1, 7-depth/3).Draw(t, "kind")),
		}
		switch field.Kind {
		case wire.FieldKind_FIELD_KIND_INT, wire.FieldKind_FIELD_KIND_UINT:
			field.BitSize = 8 << rapid.IntRange(0, 3).Draw(t, "size")
		case wire.FieldKind_FIELD_KIND_FLOAT:
			field.BitSize = 64
		case wire.FieldKind_FIELD_KIND_STRUCT:
			field.Fields = drawFields(t, depth+1)
		}
		fields = append(fields, field)
	}
	return fields
}

func drawObject(t *rapid.T, fields []*wire.Field) map[string]any {
	object := map[string]any{}
	for _, field := range fields {
		if !field.Repeated {
			object[field.Name] = drawValue(t, field)
			continue
		}
		list := make([]any, rapid.IntRange(0, 3).Draw(t, "length"))
		for index := range list {
			list[index] = drawValue(t, field)
		}
		object[field.Name] = list
	}
	return object
}

func drawValue(t *rapid.T, field *wire.Field) any {
	switch field.Kind {
	case wire.FieldKind_FIELD_KIND_BOOL:
		return rapid.Bool().Draw(t, "bool")
	case wire.FieldKind_FIELD_KIND_INT:
		return rapid.Int64().Draw(t, "int") << (64 - field.BitSize) >> (64 - field.BitSize)
	case wire.FieldKind_FIELD_KIND_UINT:
		return rapid.Uint64().Draw(t, "uint") << (64 - field.BitSize) >> (64 - field.BitSize)
	case wire.FieldKind_FIELD_KIND_FLOAT:
		return rapid.Float64().Draw(t, "float")
	case wire.FieldKind_FIELD_KIND_STRING:
		return strings.Repeat(rapid.String().Draw(t, "string"), rapid.IntRange(1, 30).Draw(t, "repeats"))
	case wire.FieldKind_FIELD_KIND_BYTES:
		return append([]byte{}, rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")...)
	default:
		return drawObject(t, field.Fields)
	}
}

// requireRoundTrip checks that encoded is canonical, and that its JSON encodes to the same bytes.
func requireRoundTrip(t require.TestingT, fields []*wire.Field, encoded []byte) string {
	compiled, err := compileStruct(fields, 1)
	require.NoError(t, err)
	require.NoError(t, validateStruct(compiled, encoded, &captures{}))
	decoded, err := DecodeToJSON(fields, encoded)
	require.NoError(t, err)
	reencoded, err := EncodeJSON(fields, decoded)
	require.NoError(t, err)
	require.Equal(t, string(encoded), string(reencoded))
	return string(decoded)
}

func TestValuesSurviveRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fields := drawFields(t, 0)
		text, err := json.MarshalIndent(drawObject(t, fields), "", " ")
		require.NoError(t, err)
		encoded, err := EncodeJSON(fields, text)
		require.NoError(t, err)
		require.JSONEq(t, string(text), requireRoundTrip(t, fields, encoded))
	})
}

func FuzzEncodeJSON(f *testing.F) {
	f.Add(`{"text":"a\n","flag":true,"small":-1,"count":7,"ratio":0.1,"data":"QQ==","items":[{"cents":2}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if encoded, err := EncodeJSON(allKinds, []byte(text)); err == nil {
			require.True(t, json.Valid([]byte(strings.TrimPrefix(text, "\uFEFF"))))
			requireRoundTrip(t, allKinds, encoded)
		}
	})
}

// A value has one accepted binary form: whatever validates must survive a round trip.
func FuzzCanonicalForm(f *testing.F) {
	f.Add([]byte("\x08\x01\x10\xff\x01\x21\x00\x00\x00\x00\x00\x00\xf0\x3f\x2a\x01A\x32\x00\x32\x02\x08\x04\xe2\x12\x01a"))
	compiled, err := compileStruct(allKinds, 1)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := DecodeToJSON(allKinds, encoded); err == nil {
			require.True(t, json.Valid(decoded))
		}
		if validateStruct(compiled, encoded, &captures{}) == nil {
			requireRoundTrip(t, allKinds, encoded)
		}
	})
}
