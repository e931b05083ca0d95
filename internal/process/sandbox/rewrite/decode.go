package rewrite

import "bytes"

// Limits of a module. The Go toolchain stays far below them.
const (
	maxTypes         = 1000
	maxParameters    = 32
	maxImports       = 200
	maxFunctions     = 200_000
	maxGlobals       = 64
	maxExports       = 100
	maxTableSize     = 1 << 20
	maxSegments      = 1 << 20
	maxLocals        = 1000
	maxFunctionBytes = 4 << 20
)

const (
	sectionCustom = iota
	sectionType
	sectionImport
	sectionFunction
	sectionTable
	sectionMemory
	sectionGlobal
	sectionExport
	sectionStart
	sectionElement
	sectionCode
	sectionData
)

const (
	kindFunction = 0
	kindMemory   = 2
	kindGlobal   = 3
)

const header = "\x00asm\x01\x00\x00\x00"

type signature struct {
	parameters, results []byte
}

type global struct {
	valueType byte
	isMutable bool
	initial   instruction
}

type export struct {
	name string
	// definedIndex counts defined functions only, as do the indices of an element.
	definedIndex uint32
}

type element struct {
	offset         uint32
	definedIndices []uint32
}

// module is a decoded module, with its function bodies still encoded.
type module struct {
	types         []signature
	imports       []Import
	functionTypes []uint32
	tableSize     uint32
	initialPages  uint32
	globals       []global
	exports       []export
	elements      []element
	bodies        [][]byte
	data          []DataSegment
	// names is the content of the custom section "name".
	names []byte
}

func decodeModule(wasm []byte) (*module, error) {
	var err error
	r := &reader{data: wasm, err: &err}
	if !bytes.HasPrefix(wasm, []byte(header)) {
		r.failf("not a WebAssembly version 1 binary")
	}
	r.readBytes(uint32(len(header)))
	m := &module{}
	previousID := byte(sectionCustom)
	for r.hasData() {
		id := r.readByte()
		section := r.readNested()
		if id == sectionCustom {
			if string(section.readSized()) == "name" {
				m.names = section.data
			}
			continue
		}
		if id <= previousID {
			r.failf("section %d follows section %d", id, previousID)
		}
		previousID = id
		m.decodeSection(id, section)
		if section.hasData() {
			r.failf("section %d has %d trailing bytes", id, len(section.data))
		}
	}
	if len(m.bodies) != len(m.functionTypes) {
		r.failf("module declares %d functions and has %d bodies", len(m.functionTypes), len(m.bodies))
	}
	return m, err
}

func (m *module) decodeSection(id byte, r *reader) {
	switch id {
	case sectionType:
		r.readVector(maxTypes, "type", func() { m.decodeType(r) })
	case sectionImport:
		r.readVector(maxImports, "import", func() { m.decodeImport(r) })
	case sectionFunction:
		r.readVector(maxFunctions, "function", func() {
			m.functionTypes = append(m.functionTypes, r.readIndex(len(m.types), "type index"))
		})
	case sectionTable:
		r.readVector(1, "table", func() {
			r.expectByte(typeFuncref, "table type")
			m.tableSize = r.readMinimum(maxTableSize, "table size")
		})
	case sectionMemory:
		r.readVector(1, "memory", func() { m.initialPages = r.readMinimum(MaxMemoryPages, "memory size") })
	case sectionGlobal:
		r.readVector(maxGlobals, "global", func() {
			m.globals = append(m.globals, global{r.readValueType(), r.readIndex(2, "mutability") == 1, r.readExpression()})
		})
	case sectionExport:
		r.readVector(maxExports, "export", func() { m.decodeExport(r) })
	case sectionElement:
		r.readVector(maxSegments, "element segment", func() { m.decodeElement(r) })
	case sectionCode:
		r.readVector(maxFunctions, "function", func() {
			m.bodies = append(m.bodies, r.readBytes(r.readIndex(maxFunctionBytes+1, "function size")))
		})
	case sectionData:
		r.readVector(maxSegments, "data segment", func() { m.decodeData(r) })
	default:
		r.failf("unsupported section %d: start functions, passive segments and tags are not allowed", id)
	}
}

func (m *module) decodeType(r *reader) {
	var s signature
	r.expectByte(typeFunction, "type form")
	r.readVector(maxParameters, "parameter", func() { s.parameters = append(s.parameters, r.readValueType()) })
	r.readVector(1, "result", func() { s.results = append(s.results, r.readValueType()) })
	m.types = append(m.types, s)
}

func (m *module) decodeImport(r *reader) {
	imported := Import{Module: string(r.readSized()), Name: string(r.readSized())}
	r.expectByte(kindFunction, "import kind")
	imported.typeIndex = r.readIndex(len(m.types), "type index")
	m.imports = append(m.imports, imported)
}

// decodeExport keeps function exports only.
func (m *module) decodeExport(r *reader) {
	name := string(r.readSized())
	if r.readByte() != kindFunction {
		r.readUint32()
		return
	}
	m.exports = append(m.exports, export{name, m.readDefinedIndex(r)})
}

func (m *module) decodeElement(r *reader) {
	r.expectByte(0, "element segment mode")
	e := element{offset: r.readOffset()}
	r.readVector(maxTableSize, "element", func() { e.definedIndices = append(e.definedIndices, m.readDefinedIndex(r)) })
	if end := uint64(e.offset) + uint64(len(e.definedIndices)); end > uint64(m.tableSize) {
		r.failf("element segment ends at %d, beyond the table size %d", end, m.tableSize)
	}
	m.elements = append(m.elements, e)
}

func (m *module) decodeData(r *reader) {
	r.expectByte(0, "data segment mode")
	segment := DataSegment{Address: r.readOffset(), Bytes: r.readSized()}
	if end := uint64(segment.Address) + uint64(len(segment.Bytes)); end > uint64(m.initialPages)*PageBytes {
		r.failf("data segment ends at %d, beyond the initial memory of %d pages", end, m.initialPages)
	}
	m.data = append(m.data, segment)
}

func (m *module) readDefinedIndex(r *reader) uint32 {
	index := r.readIndex(len(m.imports)+len(m.functionTypes), "function index")
	if int(index) < len(m.imports) {
		r.failf("imported function %d cannot be exported or stored in the table", index)
		return 0
	}
	return index - uint32(len(m.imports))
}

// readMinimum reads limits and discards their maximum. It refuses shared and 64-bit limits.
func (r *reader) readMinimum(limit int, description string) uint32 {
	hasMaximum := r.readIndex(2, description+" flags") == 1
	minimum := r.readIndex(limit+1, description)
	if hasMaximum {
		r.readUint32()
	}
	return minimum
}

func (r *reader) readExpression() instruction {
	op := opcode(r.readByte())
	result := instruction{op, r.readConstant(op)}
	r.expectByte(byte(opEnd), "constant expression terminator")
	return result
}

func (r *reader) readOffset() uint32 {
	expression := r.readExpression()
	if expression.opcode != opI32Const {
		r.failf("segment offset is not an i32 constant")
	}
	return uint32(expression.immediate)
}

// findFunction returns the index among defined functions of the one that the
// name section calls name, or -1. As usual, a malformed name section is ignored.
func (m *module) findFunction(name string) int {
	const functionNames = 1
	definedIndex := -1
	for r := (&reader{data: m.names, err: new(error)}); r.hasData(); {
		id, subsection := r.readByte(), r.readNested()
		if id != functionNames {
			continue
		}
		subsection.readVector(maxImports+maxFunctions, "name", func() {
			index := int(subsection.readUint32()) - len(m.imports)
			if string(subsection.readSized()) == name && index >= 0 && index < len(m.bodies) {
				definedIndex = index
			}
		})
	}
	return definedIndex
}
