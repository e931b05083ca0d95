package sdk

import (
	"errors"
	"reflect"
	"strings"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Import is an exported command or query of another module, which handlers can call.
type Import[Request, Result any] struct {
	compiled guest.Import
	err      error
}

// AnyImport is an [Import] with any request and result types.
type AnyImport interface {
	compileImport() (guest.Import, error)
}

// NewImport declares that the module calls handler of module. Request and Result are the caller's own
// declarations: a deployment checks their fields against the callee's, and Result may omit fields.
// Assign the result to a package-level variable and list it in [Module.Imports].
func NewImport[Request, Result any](module, handler string) *Import[Request, Result] {
	compiled, err := defineImport(module, handler, reflect.TypeFor[Request](), reflect.TypeFor[Result]())
	return &Import[Request, Result]{compiled, err}
}

func defineImport(module, handler string, requestType, resultType reflect.Type) (compiled guest.Import, err error) {
	compiled = guest.Import{Module: module, Handler: handler, Name: module + "/" + handler}
	var signature Handler
	err = signature.setSignature(requestType, resultType, nil)
	compiled.Request, compiled.Result = signature.compiled.Request, signature.compiled.Result
	guest.DefineStruct(compiled.Request, "", compiled.Name)
	guest.DefineStruct(compiled.Result, "", "")
	return compiled, err
}

func (i *Import[Request, Result]) compileImport() (guest.Import, error) { return i.compiled, i.err }

// Call runs the callee inside this handler's transaction: its writes, intents and sends commit if this
// handler's do. An error is the callee's [*Rejection], also for a panic. It has discarded the changes of
// that call only, so the caller may continue, or return it to reject the whole command.
//
// A query may call only queries, and a callback may not call.
func (i *Import[Request, Result]) Call(ctx *Context, request Request) (result Result, err error) {
	if rejection := ctx.call.CallImport(&i.compiled, unsafe.Pointer(&request), unsafe.Pointer(&result)); rejection != nil {
		return result, rejection
	}
	return result, nil
}

// Declare stands for the entities and rows that the callee declares, in [Command] or [Query] after the home.
// Each argument gives a string field of the callee's request as a template over the caller's, such as
// "account_id={payer_id}". "account_id" is short for "account_id={account_id}".
func (i *Import[Request, Result]) Declare(arguments ...string) EntityDeclaration {
	return declareCall(i.compiled.Name, arguments)
}

func declareCall(importName string, arguments []string) EntityDeclaration {
	call := &guest.CallDeclaration{ImportName: importName}
	for _, argument := range arguments {
		fieldPath, template, hasTemplate := strings.Cut(argument, "=")
		if !hasTemplate {
			template = "{" + fieldPath + "}"
		}
		call.Arguments = append(call.Arguments, guest.CallArgument{FieldPath: fieldPath, Template: template})
	}
	return EntityDeclaration{call: call}
}

func (h *Handler) addCall(call guest.CallDeclaration) error {
	if call.EntityCount = len(h.compiled.Entities); call.EntityCount == 0 {
		return errors.New("the home is a call of " + call.ImportName + ", expected an entity of this module")
	}
	h.compiled.Calls = append(h.compiled.Calls, call)
	return nil
}

// Export returns the command or query h such that the handlers of other modules can call it.
// Clients still can, unless [Handler.HideFromClients] follows.
func (h Handler) Export() Handler {
	if h.compiled.Exported = true; (h.effectName != "" || h.compiled.RejectedTarget != "") && h.err == nil {
		h.err = errors.New("Export applies only to the result of Command or Query")
	}
	return h
}

// addImports requires that every handler has been added.
func (b *programBuilder) addImports(imports []AnyImport) error {
	for _, imported := range imports {
		compiled, err := imported.compileImport()
		if err == nil {
			err = b.checkImportName(&compiled)
		}
		if err != nil {
			return wrapError("import", compiled.Name, err)
		}
		b.program.Imports = append(b.program.Imports, compiled)
	}
	for _, handler := range b.program.Handlers {
		for _, call := range handler.Calls {
			if module, name, _ := strings.Cut(call.ImportName, "/"); !b.usedNames["import "+module+" "+name] {
				return wrapError("handler", handler.Name, errors.New("import "+call.ImportName+" is missing from Module.Imports"))
			}
		}
	}
	return nil
}

func (b *programBuilder) checkImportName(imported *guest.Import) error {
	if imported.Module == b.program.Name {
		return errors.New("a module cannot import its own handler; call the function")
	}
	if err := codec.ValidateName(imported.Module); err != nil {
		return err
	}
	return b.reserveName("import "+imported.Module, imported.Handler)
}
