package schema

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// maxMessageDepth leaves room above MaxDepth, so that Compile can name a field that is only somewhat too deep.
const maxMessageDepth = 4 * MaxDepth

// DecodeManifest decodes a manifest that no deployment has accepted yet.
// Manifest.UnmarshalVT has no limit on depth, and exhausting the stack ends the process.
func DecodeManifest(encoded []byte) (*wire.Manifest, error) {
	if err := checkManifestSize(len(encoded)); err != nil {
		return nil, err
	}
	manifest := &wire.Manifest{}
	err := checkMessageDepth(encoded, manifest.ProtoReflect().Descriptor(), 1)
	if err == nil {
		err = manifest.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	return manifest, nil
}

func checkManifestSize(byteCount int) error {
	if byteCount > MaxManifestBytes {
		return fmt.Errorf("manifest has %d bytes, expected at most %d", byteCount, MaxManifestBytes)
	}
	return nil
}

func checkMessageDepth(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) error {
	if depth > maxMessageDepth {
		return fmt.Errorf("messages are nested more than %d deep", maxMessageDepth)
	}
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if err := checkMessageDepth(nested, field.Message(), depth+1); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}
