package hazard

import (
	"go/ast"
	"go/types"
	"slices"
	"strings"
)

// accessPath leads from a value to some memory. Each step is a field's name or dereference, and ends with a space.
type accessPath string

const (
	// dereference also selects any element of a slice, map or channel. An element of an array takes no step.
	dereference accessPath = "* "
	// maxStepCount bounds the paths through recursive types.
	maxStepCount = 6
)

// isIndirect reports whether the copies of a value share the memory at p.
func (p accessPath) isIndirect() bool { return strings.Contains(string(p), string(dereference)) }

func (p accessPath) cutPrefix(prefix accessPath) (accessPath, bool) {
	remainder, isFound := strings.CutPrefix(string(p), string(prefix))
	return accessPath(remainder), isFound
}

// removeDereference turns a path from an address into one from the value at that address.
func (p accessPath) removeDereference() accessPath {
	remainder, _ := p.cutPrefix(dereference)
	return remainder
}

func (p accessPath) truncateSteps() accessPath {
	steps := strings.SplitAfterN(string(p), " ", maxStepCount+1)
	if len(steps) > maxStepCount && accessPath(steps[maxStepCount]).isIndirect() {
		return accessPath(strings.Join(steps[:maxStepCount], "")) + dereference
	}
	return accessPath(strings.Join(steps[:min(len(steps), maxStepCount)], ""))
}

// getElementPath returns the path to an element, or to the target, of a value of valueType.
func getElementPath(valueType types.Type) accessPath {
	if isReference(valueType) {
		return dereference
	}
	return ""
}

// extendBySelector turns a path from the field, or the method's receiver, that selector selects into one from selector.X.
func (p *Package) extendBySelector(selector *ast.SelectorExpr, path accessPath) accessPath {
	return p.extendByName(p.Info.TypeOf(selector.X), selector.Sel.Name, path)
}

// extendByName is extendBySelector for the field or method name of the type current, which may be nil.
func (p *Package) extendByName(current types.Type, name string, path accessPath) (extended accessPath) {
	if current == nil {
		return path
	}
	selected, indexes, _ := types.LookupFieldOrMethod(current, true, p.Types, name)
	method, isMethod := selected.(*types.Func)
	if isMethod {
		indexes = indexes[:len(indexes)-1]
	}
	for _, index := range indexes {
		if fields := getStruct(current); fields != nil && index < fields.NumFields() {
			extended += getElementPath(current) + accessPath(fields.Field(index).Name()+" ")
			current = fields.Field(index).Type()
		}
	}
	switch {
	case !isMethod || isPointer(current) == isPointer(method.Signature().Recv().Type()):
		return extended + path
	case isPointer(current):
		return extended + dereference + path
	}
	return extended + path.removeDereference()
}

// getStruct returns the struct that valueType is or points to, or nil.
func getStruct(valueType types.Type) *types.Struct {
	if pointer, isFound := valueType.Underlying().(*types.Pointer); isFound {
		valueType = pointer.Elem()
	}
	fields, _ := valueType.Underlying().(*types.Struct)
	return fields
}

func isPointer(valueType types.Type) bool {
	_, isFound := valueType.Underlying().(*types.Pointer)
	return isFound
}

func (p *Package) isSlice(expression ast.Expr) bool {
	valueType := p.Info.TypeOf(expression)
	if valueType == nil {
		return false
	}
	_, isFound := valueType.Underlying().(*types.Slice)
	return isFound
}

func isReference(valueType types.Type) bool {
	if valueType == nil {
		return false
	}
	switch valueType.Underlying().(type) {
	case *types.Pointer, *types.Map, *types.Slice, *types.Interface, *types.Chan:
		return true
	}
	return false
}

// containsReference reports whether the copies of a value may share memory that can change. valueType may be nil.
func containsReference(valueType types.Type) bool {
	if valueType == nil {
		return true
	}
	switch valueType := valueType.Underlying().(type) {
	case *types.Basic:
		return false
	case *types.Array:
		return containsReference(valueType.Elem())
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(valueType.Fields()), func(field *types.Var) bool { return containsReference(field.Type()) })
	}
	return true
}
