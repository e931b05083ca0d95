package sdktest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Link lets the modules of harnesses call each other. Each harness keeps its own rows, intents and sends, and
// a callee sees its caller's time. Link, and every later [Harness.Deploy], fails the test if a cluster would
// refuse the modules' calls. Call it once, with all harnesses.
func Link(harnesses ...*Harness) {
	for _, harness := range harnesses {
		harness.linked = harnesses
	}
	if len(harnesses) > 0 {
		harnesses[0].t.Helper()
		harnesses[0].checkLinks()
	}
}

func (h *Harness) checkLinks() {
	h.t.Helper()
	for _, harness := range h.linked {
		if err := errors.Join(harness.checkOwnership(), harness.checkImports(nil)); err != nil {
			h.t.Fatalf("sdktest: module %q: %v", harness.program.Name, err)
		}
	}
}

func (h *Harness) checkOwnership() error {
	for _, other := range h.linked[:slices.Index(h.linked, h)] {
		if other.program.Name == h.program.Name {
			return errors.New("two linked harnesses have this module")
		}
		for _, entityType := range other.program.EntityTypes {
			if h.hasEntityType(entityType.Name) {
				return fmt.Errorf("entity type %q belongs to module %q", entityType.Name, other.program.Name)
			}
		}
		for _, effect := range other.program.Effects {
			if _, found := h.findEffect(effect.Name); found {
				return fmt.Errorf("effect %q belongs to module %q", effect.Name, other.program.Name)
			}
		}
	}
	return nil
}

// checkImports checks the imports of h and of its callees. callers is the chain of calls that leads to h.
func (h *Harness) checkImports(callers []*Harness) error {
	if slices.Contains(callers, h) {
		return errors.New("the modules call each other in a cycle")
	}
	for _, imported := range h.program.Imports {
		callee, handler := h.findCallee(imported.Name)
		err := checkImport(&imported, handler)
		if err == nil {
			err = callee.checkImports(append(callers, h))
		}
		if err != nil {
			return fmt.Errorf("import %s: %w", imported.Name, err)
		}
	}
	return nil
}

func checkImport(imported *guest.Import, handler *guest.Handler) error {
	if handler == nil || !handler.Exported {
		return errors.New("no linked module exports this handler")
	}
	if path := findMismatchedField(imported.Request, handler.Request); path != "" {
		return fmt.Errorf("the callee disagrees about field %s of the request", path)
	}
	if path := findMismatchedResultField(imported.Result, handler.Result); path != "" {
		return fmt.Errorf("the callee disagrees about field %s of the result", path)
	}
	return nil
}

// findMismatchedResultField returns the path of a field that returned declares differently, or lacks and expected requires.
func findMismatchedResultField(expected, returned *codec.Plan) string {
	for _, field := range expected.Fields {
		other := returned.GetField(field.Name)
		hasNumber := slices.ContainsFunc(returned.Fields, func(f codec.Field) bool { return f.Number == field.Number })
		switch {
		case other == nil && !hasNumber && field.Optional:
		case !areFieldsEqual(&field, other):
			return field.Name
		case field.Kind == codec.KindStruct:
			if path := findMismatchedResultField(field.Struct, other.Struct); path != "" {
				return field.Name + "." + path
			}
		}
	}
	return ""
}

// areFieldsEqual compares the number and the type, but not the fields of a struct. other may be nil.
func areFieldsEqual(field, other *codec.Field) bool {
	return other != nil && other.Number == field.Number && other.Kind == field.Kind && other.Repeated == field.Repeated &&
		(field.Kind == codec.KindStruct || other.Size == field.Size)
}

func (h *Harness) hasEntityType(name string) bool {
	return slices.ContainsFunc(h.program.EntityTypes, func(other guest.EntityType) bool { return other.Name == name })
}

func (h *Harness) findImport(name string) *guest.Import {
	index := slices.IndexFunc(h.program.Imports, func(imported guest.Import) bool { return imported.Name == name })
	if index < 0 {
		return nil
	}
	return &h.program.Imports[index]
}

// findCallee takes an import of h. The handler is nil unless a linked module has it.
func (h *Harness) findCallee(importName string) (*Harness, *guest.Handler) {
	imported := h.findImport(importName)
	for _, other := range h.linked {
		if other.program.Name == imported.Module {
			return other, other.getHandler(imported.Handler)
		}
	}
	return nil, nil
}
