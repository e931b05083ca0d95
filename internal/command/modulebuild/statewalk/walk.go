//go:build wasip1

// Package statewalk tells the sandbox which memory a module's package-level variables occupy and refer to.
//
// The build adds this file to the author's Go module, so it works with every version of the SDK.
// The sandbox calls it after capturing the memory image, so no invocation sees its allocations.
package statewalk

import (
	"reflect"
	"runtime"
	"unsafe"
)

const maxMessageBytes = 64 << 10

// Walker visits the memory that is reachable from variables.
type Walker struct {
	// message is a variable's name, a newline, and the start and end of each range (4 bytes each, little-endian).
	message    []byte
	name       string
	pending    []array
	isVisited  map[array]bool
	fieldLists map[reflect.Type][]reflect.StructField
}

// array is length consecutive values.
type array struct {
	address     unsafe.Pointer
	elementType reflect.Type
	length      int
}

var (
	exemptVisitors, checkedVisitors []func(*Walker)
	// IsTransparent reports whether the struct types of a package are visited. The generated code sets it.
	IsTransparent func(packagePath string) bool
)

// Register takes the functions that pass a package's exempt and checked variables to VisitVariable.
func Register(visitExempt, visitChecked func(*Walker)) {
	exemptVisitors, checkedVisitors = append(exemptVisitors, visitExempt), append(checkedVisitors, visitChecked)
}

// listState visits the exempt variables first, so that the memory which they share with others is exempt too.
//
//go:wasmexport quorate_list_state
func listState() {
	walker := &Walker{isVisited: map[array]bool{}, fieldLists: map[reflect.Type][]reflect.StructField{}}
	for _, visitVariables := range append(exemptVisitors, checkedVisitors...) {
		visitVariables(walker)
	}
	visitCaptures(walker)
}

// VisitVariable reports the memory that is reachable from pointer, unless name is empty.
func (w *Walker) VisitVariable(name string, pointer any) {
	value := reflect.ValueOf(pointer)
	w.name, w.message = name, append(w.message[:0], name+"\n"...)
	w.queueArray(value.UnsafePointer(), value.Type().Elem(), 1)
	for len(w.pending) > 0 {
		last := &w.pending[len(w.pending)-1]
		last.length--
		address, elementType := unsafe.Add(last.address, uintptr(last.length)*last.elementType.Size()), last.elementType
		if last.length == 0 {
			w.pending = w.pending[:len(w.pending)-1]
		}
		w.visitValue(address, elementType)
	}
	w.flushRanges()
}

func (w *Walker) queueArray(address unsafe.Pointer, elementType reflect.Type, length int) {
	queued := array{address, elementType, length}
	switch kind := elementType.Kind(); {
	case address == nil || length == 0 || elementType.Size() == 0 || w.isVisited[queued]:
	case w.name != "" && (kind <= reflect.Complex128 || kind == reflect.String):
		w.addRange(address, uintptr(length)*elementType.Size())
	default:
		w.isVisited[queued], w.pending = true, append(w.pending, queued)
	}
}

// visitValue follows no function, channel or unsafe.Pointer, whose targets have no type, and omits a slice's spare capacity.
func (w *Walker) visitValue(address unsafe.Pointer, valueType reflect.Type) {
	switch valueType.Kind() {
	case reflect.Struct:
		for _, field := range w.listFields(valueType) {
			w.visitValue(unsafe.Add(address, field.Offset), field.Type)
		}
		return
	case reflect.Array:
		w.queueArray(address, valueType.Elem(), valueType.Len())
		return
	case reflect.Pointer:
		w.queueArray(*(*unsafe.Pointer)(address), valueType.Elem(), 1)
	case reflect.Slice:
		w.queueArray(*(*unsafe.Pointer)(address), valueType.Elem(), len(*(*[]byte)(address)))
	case reflect.Map:
		w.visitMap(*(*unsafe.Pointer)(address), valueType)
	case reflect.Interface:
		if value := reflect.NewAt(valueType, address).Elem(); !value.IsNil() {
			w.visitInterfaceData(&(*[2]unsafe.Pointer)(address)[1], value.Elem().Type())
		}
	}
	w.addRange(address, valueType.Size())
}

// visitInterfaceData takes the second word of an interface. That is the value itself if the zero value's is nil.
func (w *Walker) visitInterfaceData(data *unsafe.Pointer, dynamicType reflect.Type) {
	if getInterfaceData(reflect.Zero(dynamicType).Interface()) == nil {
		w.visitValue(unsafe.Pointer(data), dynamicType)
	} else {
		w.queueArray(*data, dynamicType, 1)
	}
}

func getInterfaceData(value any) unsafe.Pointer {
	return (*[2]unsafe.Pointer)(unsafe.Pointer(&value))[1]
}

// visitMap covers the map's length, which is its first word, its groups, and its keys and elements.
func (w *Walker) visitMap(header unsafe.Pointer, mapType reflect.Type) {
	key := array{address: header}
	if header == nil || w.isVisited[key] {
		return
	}
	w.isVisited[key] = true
	w.addRange(header, unsafe.Sizeof(0))
	w.addGroupRanges((*mapHeader)(header), (*mapTypeLayout)(getInterfaceData(mapType)).groupSize)
	var iterator mapIterator
	for initializeIterator(getInterfaceData(mapType), header, &iterator); iterator.key != nil; advanceIterator(&iterator) {
		w.visitValue(iterator.key, mapType.Key())
		w.visitValue(iterator.element, mapType.Elem())
	}
}

// addGroupRanges covers the slots' control words. They alone show that an entry without a pointer or a nonzero element was replaced.
func (w *Walker) addGroupRanges(header *mapHeader, groupSize uintptr) {
	const knownVersion = "go1.26"
	if version := runtime.Version(); version[:min(len(version), len(knownVersion))] != knownVersion || header.directory == nil {
		return
	}
	if header.directoryLength == 0 {
		w.addRange(header.directory, groupSize)
	}
	for _, table := range unsafe.Slice((**mapTable)(header.directory), header.directoryLength) {
		w.addRange(table.groups, uintptr(table.groupCountMask+1)*groupSize)
	}
}

// listFields returns nothing for a struct that may initialize itself lazily: one of another package, or one with a sync.Once.
func (w *Walker) listFields(structType reflect.Type) []reflect.StructField {
	fields, isCached := w.fieldLists[structType]
	if isCached {
		return fields
	}
	for index := range structType.NumField() {
		field := structType.Field(index)
		isOnce := field.Type.String() == "sync.Once" || field.Type.String() == "*sync.Once"
		if isOnce || !IsTransparent(structType.PkgPath()) || !IsTransparent(field.PkgPath) {
			fields = nil
			break
		}
		fields = append(fields, field)
	}
	w.fieldLists[structType] = fields
	return fields
}

func (w *Walker) addRange(address unsafe.Pointer, size uintptr) {
	bounds := [2]uint32{uint32(uintptr(address)), uint32(uintptr(address) + size)}
	if w.message = append(w.message, (*[8]byte)(unsafe.Pointer(&bounds))[:]...); len(w.message) >= maxMessageBytes {
		w.flushRanges()
	}
}

func (w *Walker) flushRanges() {
	if w.name != "" {
		hostLog(unsafe.String(unsafe.SliceData(w.message), len(w.message)))
	}
	w.message = w.message[:len(w.name)+1]
}

// hostLog carries the ranges, because a node of an earlier release refuses a module with a new import.
//
//go:wasmimport quorate log
func hostLog(message string)

// These types have the layouts of maps.Map, maps.table and abi.MapType in addGroupRanges' version of the Go runtime.
type (
	mapHeader struct {
		_, _ uint64
		// directory is the only group if directoryLength is 0.
		directory       unsafe.Pointer
		directoryLength int
	}
	mapTable struct {
		_, _           uint64
		groups         unsafe.Pointer
		groupCountMask uint64
	}
	mapTypeLayout struct {
		_         [10]uint64
		groupSize uintptr
	}
)

// mapIterator has the layout that the Go runtime keeps stable for the two functions below (go.dev/issue/67401).
type mapIterator struct {
	key, element unsafe.Pointer
	_            [10]unsafe.Pointer
}

//go:linkname initializeIterator runtime.mapiterinit
func initializeIterator(mapType, header unsafe.Pointer, iterator *mapIterator)

//go:linkname advanceIterator runtime.mapiternext
func advanceIterator(iterator *mapIterator)
