package schematest

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// EncodeNestedManifest returns a manifest whose one request field has fields nested depth deep. It does not recurse.
func EncodeNestedManifest(depth int) []byte {
	const handlersNumber, requestNumber, fieldsNumber = 2, 3, 7
	var encoded []byte
	// Each header is appended backwards, since it holds the length of those inside it.
	for _, number := range append(slices.Repeat([]protowire.Number{fieldsNumber}, depth), requestNumber, handlersNumber) {
		length := len(encoded)
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, number, protowire.BytesType), uint64(length))
		slices.Reverse(encoded[length:])
	}
	slices.Reverse(encoded)
	return encoded
}
