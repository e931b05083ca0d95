package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Limits of a handler's call declarations.
const (
	MaxCallDeclarations = 16
	MaxCallArguments    = MaxTemplateFields
)

// GetImportIndex returns the index in the manifest of the import with name, "module/handler".
func (m *Module) GetImportIndex(name string) (index int, found bool) {
	index, found = m.importIndexes[name]
	return index, found
}

func formatImport(imported *wire.Import) string {
	return imported.GetModule() + "/" + imported.GetHandler()
}

func (m *Module) addImports() error {
	m.importIndexes = map[string]int{}
	for index, imported := range m.Manifest.Imports {
		name := formatImport(imported)
		_, requestErr := compileStruct(imported.GetRequest(), 1)
		_, resultErr := compileStruct(imported.GetResult(), 1)
		err := cmp.Or(validateName(imported.GetModule()), validateName(imported.GetHandler()), requestErr, resultErr)
		if _, isRepeated := m.importIndexes[name]; isRepeated {
			err = errors.New("name is declared twice")
		} else if imported.GetModule() == m.Manifest.Module {
			err = errors.New("a module cannot import its own handler; call the function")
		}
		if err != nil {
			return fmt.Errorf("import %.129q: %w", name, err)
		}
		m.importIndexes[name] = index
	}
	return nil
}

// callTemplate is a validated CallDeclaration.
type callTemplate struct {
	*wire.CallDeclaration
	importIndex int
	// values has one template for each of Arguments.
	values []template
}

func (h *Handler) compileCalls(module *Module) error {
	if len(h.Calls) > MaxCallDeclarations {
		return fmt.Errorf("declares %d calls, expected at most %d", len(h.Calls), MaxCallDeclarations)
	}
	minEntityCount := uint32(1)
	for _, declaration := range h.Calls {
		call, err := h.compileCall(module, declaration)
		if count := declaration.GetEntityCount(); count < minEntityCount || count > uint32(len(h.Entities)) {
			err = fmt.Errorf("follows %d entities, expected %d to %d", count, minEntityCount, len(h.Entities))
		}
		if err != nil {
			return fmt.Errorf("call of %.129q: %w", declaration.GetImportName(), err)
		}
		h.calls, minEntityCount = append(h.calls, call), declaration.EntityCount
	}
	return nil
}

func (h *Handler) compileCall(module *Module, declaration *wire.CallDeclaration) (callTemplate, error) {
	importIndex, found := module.GetImportIndex(declaration.GetImportName())
	call := callTemplate{CallDeclaration: declaration, importIndex: importIndex}
	if !found {
		return call, errors.New("import is not declared")
	}
	if len(declaration.Arguments) > MaxCallArguments {
		return call, fmt.Errorf("has %d arguments, expected at most %d", len(declaration.Arguments), MaxCallArguments)
	}
	request, _ := compileStruct(module.Manifest.Imports[importIndex].Request, 1) // addImports has validated it.
	for _, argument := range declaration.Arguments {
		field := findRequiredField(request, argument.GetFieldPath())
		if field == nil || field.Kind != wire.FieldKind_FIELD_KIND_STRING {
			return call, fmt.Errorf("%.256q is not a required string field of the import's request", argument.GetFieldPath())
		}
		value, err := h.compileTemplate(argument.Template)
		if err != nil {
			return call, err
		}
		call.values = append(call.values, value)
	}
	return call, nil
}

// checkImport requires that callee exports a handler that takes the caller's request and returns its result.
func checkImport(imported *wire.Import, callee *wire.Manifest) error {
	index := slices.IndexFunc(callee.Handlers, func(handler *wire.Handler) bool {
		return handler.Name == imported.Handler && handler.Exported && handler.Kind != wire.HandlerKind_HANDLER_KIND_CALLBACK
	})
	if index < 0 {
		return errors.New("the callee exports no such handler")
	}
	handler := callee.Handlers[index]
	err := cmp.Or(checkFields(imported.Request, handler.Request, false), checkSentFields(imported.Request, handler.Request))
	if err != nil {
		return fmt.Errorf("request: %w", err)
	}
	err = cmp.Or(checkFields(imported.Result, handler.Result, false), checkReturnedFields(handler.Result, imported.Result))
	if err != nil {
		return fmt.Errorf("result: %w", err)
	}
	return nil
}

// checkReturnedFields refuses a field that the caller would silently read as zero, unless it is optional there.
func checkReturnedFields(returned, expected []*wire.Field) error {
	for _, field := range expected {
		var err error
		index := slices.IndexFunc(returned, func(other *wire.Field) bool { return other.Number == field.Number })
		if index >= 0 {
			err = checkReturnedFields(returned[index].Fields, field.Fields)
		} else if !field.Optional {
			err = errors.New("is required by the caller, but not returned")
		}
		if err != nil {
			return prefixPath(field.Name, err)
		}
	}
	return nil
}
