//go:build wasip1

// Package statewalk tells the sandbox which memory holds a module's package state.
//
// The sandbox resets a module's memory after each run, so a write to package state would be lost without an error, although
// "go test" keeps it. The sandbox therefore rejects a run that leaves any of the listed memory changed.
//
// The build adds this package as a Go module of its own, so it works with every version of the SDK. It gives each package
// outside the standard library and the SDK a file that registers its variables, and makes each closure, method value and
// standard iterator register what it captures. The sandbox calls the export once, after capturing the memory image,
// so no run sees its allocations. The walk follows types from those roots.
//
// The invariant is that all memory which a root refers to is listed, with two exceptions: that of a package which
// //quorate:allow-reset names, and the standard library's caches (coverage.go). Memory without a type cannot be followed,
// so the listing fails on it, and the build refuses the module.
//
// A static alias analysis was rejected: it both missed writes and refused valid programs (journal/package-state-check.md).
package statewalk

import (
	"reflect"
	"runtime"
	"strings"
	"sync"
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

// registration is the function that passes the variables of one package to VisitVariable.
type registration struct {
	packagePath    string
	visitVariables func(*Walker)
}

var registrations []registration

// Register takes the function that passes the variables of a package to VisitVariable.
func Register(packagePath string, visitVariables func(*Walker)) {
	registrations = append(registrations, registration{packagePath, visitVariables})
}

// listState visits the exempt packages first, so that the memory which they share with others is exempt too.
//
//go:wasmexport quorate_list_state
func listState() {
	walker := &Walker{isVisited: map[array]bool{}, fieldLists: map[reflect.Type][]reflect.StructField{}}
	for _, isExempt := range []bool{true, false} {
		for _, registered := range registrations {
			if isExemptPackage(registered.packagePath) == isExempt {
				registered.visitVariables(walker)
			}
		}
		walker.visitCaptures(isExempt)
	}
	walker.reportGoroutines()
}

// VisitVariable reports the memory that is reachable from pointer, unless packagePath is exempt.
func (w *Walker) VisitVariable(packagePath, name string, pointer any) {
	value := reflect.ValueOf(pointer)
	w.visitRoot(packagePath, name, value.UnsafePointer(), value.Type().Elem())
}

func (w *Walker) visitRoot(packagePath, name string, root unsafe.Pointer, rootType reflect.Type) {
	if w.name = packagePath + "." + name; isExemptPackage(packagePath) {
		w.name = ""
	}
	w.message = append(w.message[:0], w.name+"\n"...)
	w.queueArray(root, rootType, 1)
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

// visitValue omits a slice's spare capacity, which a harmless append writes. A function has registered its own captures.
func (w *Walker) visitValue(address unsafe.Pointer, valueType reflect.Type) {
	switch valueType.Kind() {
	case reflect.Struct:
		w.visitStruct(address, valueType)
		return
	case reflect.UnsafePointer:
		if *(*unsafe.Pointer)(address) != nil {
			w.reportUncheckable("an unsafe.Pointer or a reflect.Value")
		}
	case reflect.Chan:
		w.visitChannel(*(**channelHeader)(address), valueType.Elem())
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

func (w *Walker) visitStruct(address unsafe.Pointer, structType reflect.Type) {
	switch {
	case structType == reflect.TypeFor[sync.Map]():
		// Its nodes are converted between types. Any first use changes the struct itself.
		if !reflect.NewAt(structType, address).Elem().IsZero() {
			w.reportUncheckable("a sync.Map that initialization has used")
		}
		w.addRange(address, structType.Size())
	case structType.PkgPath() == "sync/atomic" && strings.HasPrefix(structType.Name(), "Pointer["):
		// Its first field is a [0]*T, and only the pointer has a size.
		w.visitValue(address, structType.Field(0).Type.Elem())
	default:
		for _, field := range w.listFields(structType) {
			w.visitValue(unsafe.Add(address, field.Offset), field.Type)
		}
	}
}

// visitChannel covers the channel's length, its buffer, and whether it is closed.
func (w *Walker) visitChannel(header *channelHeader, elementType reflect.Type) {
	if header != nil {
		w.addRange(unsafe.Pointer(header), unsafe.Sizeof(*header))
		w.queueArray(header.buffer, elementType, header.capacity)
	}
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
	if !strings.HasPrefix(runtime.Version(), knownVersion) || header.directory == nil {
		return
	}
	if header.directoryLength == 0 {
		w.addRange(header.directory, groupSize)
	}
	for _, table := range unsafe.Slice((**mapTable)(header.directory), header.directoryLength) {
		w.addRange(table.groups, uintptr(table.groupCountMask+1)*groupSize)
	}
}

// listFields caches listCheckedFields.
func (w *Walker) listFields(structType reflect.Type) []reflect.StructField {
	fields, isCached := w.fieldLists[structType]
	if !isCached {
		fields = listCheckedFields(structType)
		w.fieldLists[structType] = fields
	}
	return fields
}

func (w *Walker) addRange(address unsafe.Pointer, size uintptr) {
	bounds := [2]uint32{uint32(uintptr(address)), uint32(uintptr(address) + size)}
	if w.message = append(w.message, (*[8]byte)(unsafe.Pointer(&bounds))[:]...); len(w.message) >= maxMessageBytes {
		w.flushRanges()
	}
}

func (w *Walker) flushRanges() {
	if w.name != "" && len(w.message) > len(w.name)+1 {
		hostLog(unsafe.String(unsafe.SliceData(w.message), len(w.message)))
	}
	w.message = w.message[:len(w.name)+1]
}

// hostLog carries the ranges, because a node of an earlier release refuses a module with a new import.
//
//go:wasmimport quorate log
func hostLog(message string)

// These types have the layouts of hchan, maps.Map, maps.table and abi.MapType in addGroupRanges' version of the Go runtime.
type (
	channelHeader struct {
		_, capacity int
		buffer      unsafe.Pointer
		_           uint16
		_           uint32
	}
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
