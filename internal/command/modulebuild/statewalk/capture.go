//go:build wasip1

package statewalk

// The build wraps each expression that creates a closure or a method value in one of these functions, which return their operand.

import (
	"iter"
	"reflect"
	"runtime"
	"unsafe"
	"weak"
)

// capture is a variable of a closure, or a method value's receiver. getAddress returns nil once the variable has been collected.
type capture struct {
	packagePath, name string
	valueType         reflect.Type
	getAddress        func() unsafe.Pointer
}

var (
	captures      []capture
	isInitialized bool
)

// EndCaptures follows the initialization of the main package, so that a capture in a handler costs only a branch.
func EndCaptures() { isInitialized = true }

// Keep returns function. Its other arguments are the calls of CaptureVariable for that function's variables.
func Keep[F any](function F, _ ...bool) F { return function }

// CaptureVariable adds *pointer to the state, if a closure still refers to it after initialization. It does not move the variable to the heap.
func CaptureVariable[T any](packagePath, name string, pointer *T) bool {
	if !isInitialized {
		address := uintptr(unsafe.Pointer(pointer))
		addVariable(packagePath, name, reflect.TypeFor[T](), *(*unsafe.Pointer)(unsafe.Pointer(&address)))
	}
	return true
}

func addVariable(packagePath, name string, valueType reflect.Type, address unsafe.Pointer) {
	// A variable on a stack ends with its function, and one without a size has no state.
	if base, _, _ := findObject(uintptr(address), 0, 0); base != 0 && valueType.Size() > 0 {
		reference := weak.Make((*byte)(address))
		captures = append(captures, capture{packagePath, name, valueType, func() unsafe.Pointer { return unsafe.Pointer(reference.Value()) }})
	}
}

// CaptureValue adds the memory that value refers to to the state, and returns value.
func CaptureValue[T any](packagePath, name string, value T) T {
	if !isInitialized {
		copied := value
		captures = append(captures, capture{packagePath, name, reflect.TypeFor[T](), func() unsafe.Pointer { return unsafe.Pointer(&copied) }})
	}
	return value
}

// onceState repeats what the result of sync.OnceValues keeps in a closure of the standard library.
type onceState[A, B any] struct {
	hasRun bool
	first  A
	second B
}

// OnceValues adds to the state whether function, a result of sync.OnceValues, has run, and its results.
func OnceValues[A, B any](packagePath, name string, function func() (A, B)) func() (A, B) {
	state := CaptureValue(packagePath, name, new(onceState[A, B]))
	return func() (A, B) {
		first, second := function()
		if !state.hasRun {
			*state = onceState[A, B]{true, first, second}
		}
		return first, second
	}
}

// OnceValue is OnceValues for a result of sync.OnceValue.
func OnceValue[T any](packagePath, name string, function func() T) func() T {
	wrapped := OnceValues(packagePath, name, func() (T, bool) { return function(), true })
	return func() T { value, _ := wrapped(); return value }
}

// OnceFunc is OnceValues for a result of sync.OnceFunc.
func OnceFunc(packagePath, name string, function func()) func() {
	wrapped := OnceValue(packagePath, name, func() bool { function(); return true })
	return func() { wrapped() }
}

// SingleUse adds to the state how often sequence has been used, which stands for the offset that it keeps in a closure of the standard library.
func SingleUse[T any](packagePath, name string, sequence iter.Seq[T]) iter.Seq[T] {
	useCount := CaptureValue(packagePath, name, new(int))
	return func(yield func(T) bool) { *useCount++; sequence(yield) }
}

// visitCaptures visits the captures of the exempt packages, or those of the others.
func (w *Walker) visitCaptures(isExempt bool) {
	if len(captures) > 0 && isExempt {
		runtime.GC()
	}
	for _, captured := range captures {
		if isExemptPackage(captured.packagePath) == isExempt {
			w.visitRoot(captured.packagePath, captured.name, captured.getAddress(), captured.valueType)
		}
	}
}

// findObject returns the base 0 for an address outside the heap. The Go runtime keeps its signature (go.dev/issue/67401).
//
//go:linkname findObject runtime.findObject
func findObject(address, referenceBase, referenceOffset uintptr) (base uintptr, span unsafe.Pointer, objectIndex uintptr)
