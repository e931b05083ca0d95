package schema

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func TestCheckRepresentable(t *testing.T) {
	fields := compileSubmit(t).Result
	require.NoError(t, CheckRepresentable(fields, []byte("\x0a\x03\uFFFD")))
	require.ErrorContains(t, CheckRepresentable(fields, []byte("\x0a\x01\xff")), "field claim_id: string is not valid")
	require.ErrorContains(t, CheckRepresentable(fields, []byte("\x2a\x05\x0a\x03\xed\xa0\x80")),
		"field lines.procedure_code: string is not valid UTF-8", "a lone surrogate")
	for _, number := range []float64{math.NaN(), math.Inf(-1)} {
		encoded := protowire.AppendFixed64([]byte{0x21}, math.Float64bits(number))
		require.ErrorContains(t, CheckRepresentable(allKinds, encoded), "field ratio: number is")
	}
}

func TestCheckRepresentableBoundsTheJSON(t *testing.T) {
	list := &wire.Field{Number: 1, Name: "rows", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Repeated: true}
	for number := range uint32(100) {
		list.Fields = append(list.Fields, schematest.NewInt(number+1, fmt.Sprintf("field_%058d", number)))
	}
	emptyRow := []byte("\x0a\x00")
	require.NoError(t, CheckRepresentable([]*wire.Field{list}, bytes.Repeat(emptyRow, 4000)))
	require.ErrorContains(t, CheckRepresentable([]*wire.Field{list}, bytes.Repeat(emptyRow, 20_000)), "JSON exceeds")
}
