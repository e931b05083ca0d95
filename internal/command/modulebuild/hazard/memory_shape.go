package hazard

import (
	"go/types"
	"maps"
	"slices"
)

// memoryShape describes by their types the memory that values occupy and refer to. Without package unsafe,
// two values share memory only if a pointer, slice or map of one can refer to a part of the other.
type memoryShape struct {
	// parts and targets hold results of formatShape.
	parts, targets map[string]bool
	hasInterface   bool
	isVisited      map[types.Type]bool
	// isEntered reports whether the fields of a package's struct types count.
	isEntered func(packagePath string) bool
}

func newMemoryShape(isEntered func(packagePath string) bool) *memoryShape {
	return &memoryShape{parts: map[string]bool{}, targets: map[string]bool{}, isVisited: map[types.Type]bool{}, isEntered: isEntered}
}

// formatShape is equal for any two types between whose pointers or slices a conversion exists.
func formatShape(valueType types.Type) string {
	switch underlying := valueType.Underlying().(type) {
	case *types.Basic:
		return types.Typ[underlying.Kind()].Name()
	case *types.Slice:
		return "[]" + formatElementShape(underlying.Elem())
	case *types.Array:
		return "[]" + formatElementShape(underlying.Elem())
	case *types.Map:
		return "map[" + formatElementShape(underlying.Key()) + "]" + formatElementShape(underlying.Elem())
	case *types.Struct:
		shape := "struct"
		for field := range underlying.Fields() {
			shape += " " + field.Name()
		}
		return shape
	}
	return "other"
}

// formatElementShape ends the recursion of a type that is its own element.
func formatElementShape(elementType types.Type) string {
	if _, hasElements := elementType.Underlying().(interface{ Elem() types.Type }); hasElements {
		return "other"
	}
	return formatShape(elementType)
}

func (s *memoryShape) addType(valueType types.Type) *memoryShape {
	if valueType = types.Unalias(valueType); s.isVisited[valueType] {
		return s
	}
	s.isVisited[valueType], s.parts[formatShape(valueType)] = true, true
	switch underlying := valueType.Underlying().(type) {
	case *types.Interface:
		s.hasInterface = true
	case *types.Pointer:
		s.targets[formatShape(underlying.Elem())] = true
		s.addType(underlying.Elem())
	case *types.Slice:
		s.targets[formatShape(underlying)] = true
		s.addType(underlying.Elem())
	case *types.Map:
		s.targets[formatShape(underlying)] = true
		s.addType(underlying.Key()).addType(underlying.Elem())
	case *types.Array:
		s.addType(underlying.Elem())
	case *types.Struct:
		for field := range underlying.Fields() {
			if field.Exported() || s.isEntered(getPackagePath(field)) {
				s.addType(field.Type())
			}
		}
	}
	return s
}

// mayOverlap requires that s has no interface.
func (s *memoryShape) mayOverlap(other *memoryShape) bool {
	refersTo := func(from, to *memoryShape) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(from.targets)), func(target string) bool { return to.parts[target] })
	}
	return len(s.parts) > 0 && (other.hasInterface || refersTo(s, other) || refersTo(other, s))
}
