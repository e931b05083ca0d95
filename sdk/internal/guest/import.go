package guest

import (
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// Import is a handler of another module that the module calls. Name, "module/handler", identifies it to the host.
type Import struct {
	Module, Handler, Name string
	Request, Result       *codec.Plan
}

// CallDeclaration stands for the entities that a callee declares. It follows EntityCount of the caller's own.
type CallDeclaration struct {
	ImportName  string
	EntityCount int
	Arguments   []CallArgument
}

// CallArgument gives a string field of a callee's request as a template over the caller's.
type CallArgument struct{ FieldPath, Template string }

func (i *Import) decodeResult(encoded []byte, result unsafe.Pointer) {
	if !Decode(i.Result, encoded, result) {
		Abort("the result of " + i.Name + " does not match the import's result type")
	}
}

func (m message) addImports(imports []Import) message {
	for _, imported := range imports {
		m = m.addMessage(70, message{}.addString(1, imported.Module).addString(2, imported.Handler).
			addFields(3, imported.Request).addFields(4, imported.Result))
	}
	return m
}

func (m message) addCallFields(handler *Handler) message {
	m = m.addBool(70, handler.Exported)
	for _, call := range handler.Calls {
		encoded := message{}.addString(1, call.ImportName).addNumber(2, uint64(call.EntityCount))
		for _, argument := range call.Arguments {
			encoded = encoded.addMessage(3, message{}.addString(1, argument.FieldPath).addString(2, argument.Template))
		}
		m = m.addMessage(71, encoded)
	}
	return m
}
