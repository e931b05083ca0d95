package codec

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func FuzzDecode(f *testing.F) {
	plan := newRowPlan[row](f)
	f.Add(encodeRow(f, row{Flag: true, Text: "text", Items: []item{{Name: "name", Ratio: 1}}, Numbers: []int{1}, Floats: []float32{2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second row
		if plan.Decode(data, unsafe.Pointer(&first)) {
			encoded := encodeRow(t, first)
			require.True(t, plan.Decode(encoded, unsafe.Pointer(&second)))
			require.Equal(t, encoded, encodeRow(t, second))
		}
	})
}

func FuzzParseTag(f *testing.F) {
	f.Add("12,member_id,optional")
	f.Fuzz(func(t *testing.T, tag string) {
		if field, err := parseTag(tag); err == nil {
			require.True(t, field.Number >= 1 && field.Number <= MaxFieldNumber && field.Name != "")
		}
	})
}
