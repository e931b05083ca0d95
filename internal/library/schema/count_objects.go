package schema

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// CountListedObjects counts the elements of the lists of structs in a value with fields. Lists inside those elements do not count.
func CountListedObjects(fields []*wire.Field, encoded []byte) (objectCount int) {
	isStruct := func(field *wire.Field) bool { return field.Kind == wire.FieldKind_FIELD_KIND_STRUCT }
	if !slices.ContainsFunc(fields, isStruct) {
		return 0
	}
	for len(encoded) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		valueBytes := protowire.ConsumeFieldValue(number, wireType, encoded[max(tagBytes, 0):])
		if tagBytes < 0 || valueBytes < 0 {
			break
		}
		index := slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Number == uint32(number) && isStruct(field) })
		if index >= 0 && fields[index].Repeated {
			objectCount++
		} else if index >= 0 {
			value, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			objectCount += CountListedObjects(fields[index].Fields, value)
		}
		encoded = encoded[tagBytes+valueBytes:]
	}
	return objectCount
}
