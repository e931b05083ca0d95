package sdktest

import (
	"fmt"
	"reflect"

	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
)

func (h *Harness) checkCallDeclarations(handler *guest.Handler) error {
	for _, call := range handler.Calls {
		readCalleeField := newFieldReader(h.findImport(call.ImportName).Request, nil)
		for _, argument := range call.Arguments {
			if _, found := readCalleeField(argument.FieldPath); !found {
				return fmt.Errorf("%q is not a required string field of the request of %s", argument.FieldPath, call.ImportName)
			}
			if _, err := expandTemplate(argument.Template, newFieldReader(handler.Request, nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

// callExpansion collects the declarations of a handler and of the calls that it declares, as a cluster does.
type callExpansion struct {
	declarations
	// remainingCount is the number of entity declarations of callees that may still be visited.
	remainingCount int
}

// addCalleeDeclarations returns declared with the entities and rows of the calls that handler declares.
func (h *Harness) addCalleeDeclarations(handler *guest.Handler, declared declarations, encoded []byte) declarations {
	if len(handler.Calls) == 0 {
		return declared
	}
	request := reflect.New(handler.Request.Type).UnsafePointer()
	handler.Request.Decode(encoded, request)
	expansion := callExpansion{declarations{rows: declared.rows}, limits.MaxEntityCount - len(declared.entities)}
	for index, entity := range declared.entities {
		expansion.entities = append(expansion.entities, entity)
		expansion.expandCalls(h, handler, index+1, newFieldReader(handler.Request, request))
	}
	return expansion.declarations
}

// expandCalls adds those calls of handler that follow entityCount entities.
func (e *callExpansion) expandCalls(caller *Harness, handler *guest.Handler, entityCount int, readField fieldReader) {
	for _, call := range handler.Calls {
		callee, calleeHandler := caller.findCallee(call.ImportName)
		if call.EntityCount != entityCount || calleeHandler == nil {
			continue
		}
		arguments := map[string]string{}
		for _, argument := range call.Arguments {
			if value, err := expandTemplate(argument.Template, readField); err == nil {
				arguments[argument.FieldPath] = value
			}
		}
		readArgument := func(path string) (value string, found bool) {
			value, found = arguments[path]
			return value, found
		}
		for index := 0; index < len(calleeHandler.Entities) && e.remainingCount > 0; index++ {
			e.remainingCount--
			e.addEntity(callee, &calleeHandler.Entities[index], readArgument)
			e.expandCalls(callee, calleeHandler, index+1, readArgument)
		}
	}
}

// addEntity omits an entity or a row whose ID or key is unknown or invalid, and a reference table.
func (e *callExpansion) addEntity(owner *Harness, declaration *guest.EntityDeclaration, readField fieldReader) {
	id, err := expandTemplate(declaration.IDTemplate, readField)
	entity := declaration.EntityType + ":" + id
	if err != nil || validateEntity(entity) != nil || owner.isReferenceEntity(entity) {
		return
	}
	e.entities = append(e.entities, entity)
	for _, row := range declaration.Rows {
		if key, err := expandTemplate(row.KeyTemplate, readField); err == nil {
			e.rows[rowAddress{entity, row.Table, key}] = true
		}
	}
}
