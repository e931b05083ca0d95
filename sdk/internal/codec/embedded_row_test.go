package codec

import (
	"reflect"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

type embeddedUsage struct {
	UnknownFields
	Count int `quorate:"1,count"`
}

func TestAssigningAnEmbeddedRowKeepsTheUnknownFieldsOfTheOuterRow(t *testing.T) {
	var wallet struct {
		UnknownFields
		embeddedUsage
	}
	plan, err := NewRowPlan(reflect.TypeOf(wallet))
	require.NoError(t, err)
	require.True(t, plan.Decode([]byte("\x08\x02\x10\x07"), unsafe.Pointer(&wallet)))
	wallet.embeddedUsage = embeddedUsage{}
	require.Equal(t, "\x10\x07", string(plan.Append(nil, unsafe.Pointer(&wallet))))
}

func TestRowMustEmbedUnknownFieldsItself(t *testing.T) {
	_, err := NewRowPlan(reflect.TypeFor[struct{ embeddedUsage }]())
	require.ErrorContains(t, err, "must embed sdk.UnknownFields")
}
