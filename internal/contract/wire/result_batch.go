package wire

// A batch of results is one log item: the result count, the gateway, and for each result the increase of the sequence,
// the outcome, the key, the detail, the response body and the review reasons, one byte each. Numbers are varints,
// and every other field has a varint length. Sequences ascend, so no intent has two results in a batch.

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

const (
	// MaxBatchResultCount bounds the results of one batch.
	MaxBatchResultCount = 64
	// A batch takes no further result once its bodies have maxBatchBodyBytes.
	maxBatchBodyBytes = 64 << 10
	// maxResultFramingBytes covers the numbers and lengths of one result, and those of the batch.
	maxResultFramingBytes = 24
)

var errMalformedResultBatch = errors.New("a batch of effect results is malformed")

// EncodeResultBatch returns the longest batch at the start of results, which is not empty, and its length.
func EncodeResultBatch(results []*EffectResult) (encoded []byte, resultCount int) {
	gateway, byteCount, bodyBytes := results[0].Gateway, 0, 0
	for index, result := range results[:min(len(results), MaxBatchResultCount)] {
		if index > 0 && (result.Gateway != gateway || result.Sequence <= results[index-1].Sequence || bodyBytes >= maxBatchBodyBytes) {
			break
		}
		resultCount, bodyBytes = index+1, bodyBytes+len(result.ResponseBody)
		byteCount += maxResultFramingBytes + len(result.Key) + len(result.Detail) + len(result.ReviewReasons)
	}
	encoded = make([]byte, 0, len(gateway)+byteCount+bodyBytes)
	encoded = appendBatchField(binary.AppendUvarint(encoded, uint64(resultCount)), gateway)
	var sequence uint64
	for _, result := range results[:resultCount] {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, result.Sequence-sequence), uint64(result.Outcome))
		encoded = appendBatchField(appendBatchField(appendBatchField(encoded, result.Key), result.Detail), result.ResponseBody)
		encoded, sequence = binary.AppendUvarint(encoded, uint64(len(result.ReviewReasons))), result.Sequence
		for _, reason := range result.ReviewReasons {
			encoded = append(encoded, byte(reason))
		}
	}
	return encoded, resultCount
}

func appendBatchField[T string | []byte](buffer []byte, field T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// CountBatchResults returns the length of an encoded batch, or 0 for nil.
func CountBatchResults(encoded []byte) int {
	count, _ := binary.Uvarint(encoded)
	return int(min(count, MaxBatchResultCount))
}

// DecodeResultBatch overwrites the first elements of results, and returns them. They alias encoded.
func DecodeResultBatch(encoded []byte, results *[MaxBatchResultCount]EffectResult) ([]EffectResult, error) {
	reader := batchReader{remaining: encoded}
	count, gateway, sequence := reader.readNumber(), reader.readString(), uint64(0)
	if count == 0 || count > MaxBatchResultCount {
		return nil, errMalformedResultBatch
	}
	for index := range count {
		result, previous := &results[index], sequence
		if sequence += reader.readNumber(); sequence <= previous {
			return nil, errMalformedResultBatch
		}
		result.Gateway, result.Sequence, result.Outcome = gateway, sequence, EffectOutcome(reader.readNumber())
		result.Key, result.Detail, result.ResponseBody, result.ReviewReasons = reader.readString(), reader.readString(), reader.readField(), nil
		for _, reason := range reader.readField() {
			result.ReviewReasons = append(result.ReviewReasons, ReviewReason(reason))
		}
	}
	if reader.isTruncated || len(reader.remaining) > 0 {
		return nil, errMalformedResultBatch
	}
	return results[:count], nil
}

// batchReader returns zero values once isTruncated is set.
type batchReader struct {
	remaining   []byte
	isTruncated bool
}

func (r *batchReader) readNumber() uint64 {
	number, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.remaining, r.isTruncated = nil, true
		return 0
	}
	r.remaining = r.remaining[length:]
	return number
}

// readField returns nil for an empty field.
func (r *batchReader) readField() (field []byte) {
	if length := r.readNumber(); length > uint64(len(r.remaining)) {
		r.remaining, r.isTruncated = nil, true
	} else if length > 0 {
		field, r.remaining = r.remaining[:length:length], r.remaining[length:]
	}
	return field
}

func (r *batchReader) readString() string {
	field := r.readField()
	return unsafe.String(unsafe.SliceData(field), len(field))
}
