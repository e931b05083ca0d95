package codec

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"
)

type oldItem struct {
	UnknownFields
	Name string `quorate:"2,name"`
}

type oldRow struct {
	UnknownFields
	Items []oldItem `quorate:"9,items"`
	Item  oldItem   `quorate:"10,item"`
	Total int64     `quorate:"4,total"`
}

type item struct {
	UnknownFields
	Count int64   `quorate:"1,count"`
	Name  string  `quorate:"2,name"`
	Ratio float64 `quorate:"3,ratio"`
}

// row is a later version of oldRow with every kind of field, declared out of order.
type row struct {
	UnknownFields
	Last    int64     `quorate:"536870911,last"`
	Flag    bool      `quorate:"1,flag"`
	Int8    int8      `quorate:"2,int8"`
	Int16   int16     `quorate:"3,int16"`
	Total   int64     `quorate:"4,total"`
	Int32   int32     `quorate:"5,int32"`
	Uint64  uint64    `quorate:"6,uint64"`
	Text    string    `quorate:"7,text"`
	Bytes   []byte    `quorate:"8,bytes"`
	Items   []item    `quorate:"9,items"`
	Item    item      `quorate:"10,item"`
	Numbers []int     `quorate:"11,numbers"`
	Texts   []string  `quorate:"16,texts"`
	Floats  []float32 `quorate:"17,floats"`
	Uint16  uint16    `quorate:"300,uint16"`
}

var (
	textGenerator = rapid.StringN(0, 150, -1)
	itemGenerator = rapid.Custom(func(t *rapid.T) item {
		return item{Count: rapid.Int64().Draw(t, "count"), Name: textGenerator.Draw(t, "name"), Ratio: rapid.Float64().Draw(t, "ratio")}
	})
	rowGenerator = rapid.Custom(func(t *rapid.T) row {
		return row{
			Last: rapid.Int64().Draw(t, "last"), Flag: rapid.Bool().Draw(t, "flag"), Int8: rapid.Int8().Draw(t, "int8"),
			Int16: rapid.Int16().Draw(t, "int16"), Total: rapid.Int64().Draw(t, "total"), Int32: rapid.Int32().Draw(t, "int32"),
			Uint64: rapid.Uint64().Draw(t, "uint64"), Text: textGenerator.Draw(t, "text"), Bytes: drawList(t, rapid.Byte()),
			Items: drawList(t, itemGenerator), Item: itemGenerator.Draw(t, "item"), Numbers: drawList(t, rapid.Int()),
			Texts: drawList(t, textGenerator), Floats: drawList(t, rapid.Float32()), Uint16: rapid.Uint16().Draw(t, "uint16"),
		}
	})
)

// drawList returns nil for an empty list, as Decode does.
func drawList[Element any](t *rapid.T, element *rapid.Generator[Element]) []Element {
	return append([]Element(nil), rapid.SliceOf(element).Draw(t, "list")...)
}

func newRowPlan[Row any](t require.TestingT) *Plan {
	plan, err := NewRowPlan(reflect.TypeFor[Row]())
	require.NoError(t, err)
	return plan
}

func encodeRow[Row any](t require.TestingT, value Row) []byte {
	return newRowPlan[Row](t).Append([]byte{}, unsafe.Pointer(&value))
}

func decodeRow[Row any](t require.TestingT, data []byte) (value Row) {
	require.True(t, newRowPlan[Row](t).Decode(data, unsafe.Pointer(&value)))
	return value
}

// encodeReference is an independent encoder of the canonical form, built on protowire.
func encodeReference(plan *Plan, value reflect.Value) []byte {
	output := []byte{}
	for _, field := range plan.Fields {
		fieldValue := value.FieldByNameFunc(func(name string) bool { return strings.ToLower(name) == field.Name })
		if !field.Repeated && !fieldValue.IsZero() {
			output = appendReferenceValue(output, field, fieldValue)
		}
		for index := 0; field.Repeated && index < fieldValue.Len(); index++ {
			output = appendReferenceValue(output, field, fieldValue.Index(index))
		}
	}
	return output
}

func appendReferenceValue(output []byte, field Field, value reflect.Value) []byte {
	appendTag := func(wireType protowire.Type) []byte {
		return protowire.AppendTag(output, protowire.Number(field.Number), wireType)
	}
	switch field.Kind {
	case KindBool:
		return protowire.AppendVarint(appendTag(protowire.VarintType), protowire.EncodeBool(value.Bool()))
	case KindInt:
		return protowire.AppendVarint(appendTag(protowire.VarintType), protowire.EncodeZigZag(value.Int()))
	case KindUint:
		return protowire.AppendVarint(appendTag(protowire.VarintType), value.Uint())
	case KindFloat:
		// Adding zero turns negative zero into zero.
		return protowire.AppendFixed64(appendTag(protowire.Fixed64Type), math.Float64bits(value.Float()+0))
	case KindString:
		return protowire.AppendString(appendTag(protowire.BytesType), value.String())
	case KindBytes:
		return protowire.AppendBytes(appendTag(protowire.BytesType), value.Bytes())
	}
	return protowire.AppendBytes(appendTag(protowire.BytesType), encodeReference(field.Struct, value))
}

func TestEncodingIsCanonicalAndRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plan, expected := newRowPlan[row](t), rowGenerator.Draw(t, "row")
		encoded := plan.Append([]byte{}, unsafe.Pointer(&expected))
		require.Equal(t, encodeReference(plan, reflect.ValueOf(expected)), encoded)

		plan.ReserveLists()
		var decoded [3]row
		for index := range decoded {
			require.True(t, plan.Decode(encoded, unsafe.Pointer(&decoded[index])))
		}
		// Reserved elements are not shared between lists.
		clear(append(decoded[1].Items, item{}))
		clear(decoded[1].Items)
		require.Equal(t, expected, decoded[0])
		require.Equal(t, expected, decoded[2])
	})
}

func TestStringsOfEveryShortLength(t *testing.T) {
	for length := range 200 {
		expected := item{Count: math.MinInt64, Name: strings.Repeat("abcdefg", 30)[:length]}
		encoded := newRowPlan[item](t).Append(make([]byte, 0, 1000), unsafe.Pointer(&expected))
		require.Equal(t, expected, decodeRow[item](t, encoded))
	}
}

func TestZeroValuesAreOmitted(t *testing.T) {
	require.Empty(t, encodeRow(t, row{Bytes: []byte{}, Items: []item{}, Item: item{Ratio: math.Copysign(0, -1)}}))
}

func TestOldVersionPreservesUnknownFields(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rowGenerator.Draw(t, "row")
		old := decodeRow[oldRow](t, encodeRow(t, expected))
		old.Total, old.Item.Name = rapid.Int64().Draw(t, "total"), textGenerator.Draw(t, "name")
		expected.Total, expected.Item.Name = old.Total, old.Item.Name
		if len(old.Items) > 0 {
			old.Items, expected.Items = old.Items[1:], expected.Items[1:]
		}
		require.Equal(t, encodeRow(t, expected), encodeRow(t, old))
	})
}

func TestResultsDropUnknownFields(t *testing.T) {
	old := decodeRow[oldRow](t, encodeRow(t, row{Total: 1, Text: "unknown", Item: item{Count: 1}}))
	plan, err := NewPlan(reflect.TypeFor[oldRow]())
	require.NoError(t, err)
	require.Equal(t, encodeRow(t, oldRow{Total: 1}), plan.Append(nil, unsafe.Pointer(&old)))
}

func TestDecodeRefusesMalformedData(t *testing.T) {
	for name, data := range map[string]string{
		"truncated varint":  "\x20\x80",
		"truncated string":  "\x3a\x05abc",
		"truncated element": "\x4a\x05\x08",
		"truncated float":   "\x52\x03\x19\x00\x00",
		"truncated unknown": "\x62\x05a",
		"huge length":       "\x3a\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
		"wrong wire type":   "\x22\x00",
		"out of order":      "\x28\x02\x20\x02",
		"duplicate":         "\x20\x02\x20\x02",
		"int8 overflow":     "\x10\x80\x02",
		"bool overflow":     "\x08\x02",
		"field number zero": "\x00\x00",
	} {
		require.False(t, newRowPlan[row](t).Decode([]byte(data), unsafe.Pointer(&row{})), name)
	}
}

func TestDecodeNeverPanics(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := append(encodeRow(t, rowGenerator.Draw(t, "row")), 0)
		for range 3 {
			data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "byte")
		}
		data = data[:rapid.IntRange(0, len(data)).Draw(t, "length")]
		newRowPlan[row](t).Decode(data, unsafe.Pointer(&row{}))
		newRowPlan[oldRow](t).Decode(data, unsafe.Pointer(&oldRow{}))
	})
}

type recursiveRow struct {
	Children []recursiveRow `quorate:"1,children"`
}

func TestPlanErrorsNameTheFault(t *testing.T) {
	newStruct := func(fieldType reflect.Type, tag string) reflect.Type {
		return reflect.StructOf([]reflect.StructField{
			{Name: "First", Type: reflect.TypeFor[int](), Tag: `quorate:"1,first"`},
			{Name: "Second", Type: fieldType, Tag: reflect.StructTag(`quorate:"` + tag + `"`)},
		})
	}
	intType := reflect.TypeFor[int]()
	for expectedError, structType := range map[string]reflect.Type{
		`.Second: tag "" is invalid`:              newStruct(intType, ""),
		`tag "0,second" is invalid`:               newStruct(intType, "0,second"),
		`tag "2,second,omitempty" is invalid`:     newStruct(intType, "2,second,omitempty"),
		`name "Second" is invalid`:                newStruct(intType, "2,Second"),
		"number 1 is used twice":                  newStruct(intType, "1,second"),
		`name "first" is used twice`:              newStruct(intType, "2,first"),
		"type *int is not supported":              newStruct(reflect.TypeFor[*int](), "2,second"),
		"type [][]int is not supported":           newStruct(reflect.TypeFor[[][]int](), "2,second"),
		"type time.Time is not supported":         newStruct(reflect.TypeFor[time.Time](), "2,second"),
		"type int is not a struct":                intType,
		"type codec.recursiveRow is recursive or": reflect.TypeFor[recursiveRow](),
		"must embed sdk.UnknownFields":            newStruct(reflect.TypeFor[func()](), "-"),
	} {
		_, err := NewRowPlan(structType)
		require.ErrorContains(t, err, expectedError)
	}
}
