package sandbox

// The engine keeps the native stack of an export between calls, and the size at which that stack overflows
// depends on the steps in which it grew. So every invocation begins with a stack that has never grown.

import (
	"reflect"

	"github.com/tetratelabs/wazero/api"
)

type nativeStackState struct {
	invokeExport api.Function
	// stack is the engine's unexported field in invokeExport. If it has none, each reset allocates a stack.
	stack              reflect.Value
	initialStackLength int
}

func (in *instance) resetNativeStack() {
	if in.stack.Kind() == reflect.Slice && in.stack.Len() == in.initialStackLength {
		return
	}
	in.invokeExport = in.engineModule.ExportedFunction(exportInvoke)
	if in.stack = reflect.ValueOf(in.invokeExport).Elem().FieldByName("stack"); in.stack.Kind() == reflect.Slice {
		in.initialStackLength = in.stack.Len()
	}
}
