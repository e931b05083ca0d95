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
func Marshal(message Message) []byte {
	buffer := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return buffer
}
