package codec

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnIntegerOrAStringCanBeNonzero(t *testing.T) {
	plan, err := NewPlan(reflect.TypeFor[struct {
		Units uint16 `quorate:"1,units,nonzero"`
		Date  string `quorate:"2,date,nonzero"`
	}]())
	require.NoError(t, err)
	require.True(t, plan.Fields[0].Nonzero && plan.Fields[0].Optional)
	_, err = NewPlan(reflect.TypeFor[struct {
		Units []int64 `quorate:"1,units,nonzero"`
	}]())
	require.ErrorContains(t, err, "expected an integer")
}
