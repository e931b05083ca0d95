package protocol

// Two bytes encode an empty message that takes a hundred in memory, so a batch is checked before it is decoded.

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// requestsFieldNumber is that of RequestBatch.requests.
	requestsFieldNumber  = 1
	maxBatchRequestCount = 65536
	// maxOtherOperationBytes bounds a batch's operations other than commands and queries, which can hold lists of messages.
	maxOtherOperationBytes = 16 << 10
)

// isOtherOperation is indexed by the field numbers of wire.Request.
var isOtherOperation = func() map[protowire.Number]bool {
	numbers, fields := map[protowire.Number]bool{}, (&wire.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		numbers[field.Number()] = field.Name() != "command" && field.Name() != "query"
	}
	return numbers
}()

// visitDelimitedFields returns the first error of visit, or that of malformed data.
func visitDelimitedFields(encoded []byte, visit func(number protowire.Number, content []byte) error) error {
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if err := visit(number, content); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}

func checkRequestBatch(encoded []byte) error {
	requestCount, otherBytes := 0, 0
	return visitDelimitedFields(encoded, func(number protowire.Number, request []byte) error {
		if number != requestsFieldNumber {
			return nil
		}
		if requestCount++; requestCount > maxBatchRequestCount {
			return fmt.Errorf("the batch has more than %d requests", maxBatchRequestCount)
		}
		return visitDelimitedFields(request, func(number protowire.Number, content []byte) error {
			if isOtherOperation[number] {
				otherBytes += len(content)
			}
			if otherBytes > maxOtherOperationBytes {
				return fmt.Errorf("the batch has %d bytes of operations other than commands and queries", otherBytes)
			}
			return nil
		})
	})
}
