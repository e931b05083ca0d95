// Package wire holds the Protocol Buffers messages that clients and nodes exchange.
package wire

import "fmt"

// NewErrorResponse returns a Response with code and a formatted message.
func NewErrorResponse(code Code, format string, arguments ...any) *Response {
	return &Response{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Message is a message with generated size and marshalling methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Marshal encodes message. Generated marshalling has no failure mode.
func Marshal(message Message) []byte { return MarshalInto([]byte{}, message) }

// MarshalInto is Marshal, but overwrites buffer if its capacity suffices.
func MarshalInto(buffer []byte, message Message) []byte {
	if size := message.SizeVT(); size <= cap(buffer) {
		buffer = buffer[:size]
	} else {
		buffer = make([]byte, size)
	}
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return buffer
}
