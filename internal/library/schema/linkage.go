package schema

import (
	"errors"
	"slices"
)

// Callee is what an import is bound to. Err is set if the call cannot run.
type Callee struct {
	ModuleIndex int
	Module      *Module
	Handler     *Handler
	Err         error
}

// Linkage binds the imports of a list of modules to each other. It is indexed by module, then by import.
type Linkage [][]Callee

// LinkModules takes at most one version of each module.
func LinkModules(modules []*Module) Linkage {
	linkage := make(Linkage, len(modules))
	for callerIndex, caller := range modules {
		for _, imported := range caller.Manifest.Imports {
			index := slices.IndexFunc(modules, func(m *Module) bool { return m.Manifest.Module == imported.Module })
			callee := Callee{Err: errors.New("the callee is not deployed")}
			if index >= 0 {
				module := modules[index]
				callee = Callee{index, module, module.GetHandler(imported.Handler), checkImport(imported, module.Manifest)}
			}
			linkage[callerIndex] = append(linkage[callerIndex], callee)
		}
	}
	return linkage
}

// captureSet has one bit for each index into captures.
type captureSet uint16

// callExpansion is the state of one request's call declarations.
type callExpansion struct {
	linkage Linkage
	// remainingCount is the number of entity declarations of callees that may still be visited.
	// Each handler has at least one, so it also ends a cycle.
	remainingCount int
}

// expandCalls adds the entities of those calls of h, a handler of moduleIndex, that follow entityCount entities.
// The captures in unknown have no value.
func (r *Resolver) expandCalls(
	expansion *callExpansion, h *Handler, moduleIndex, entityCount int, captured *captures, unknown captureSet,
) {
	for index := range h.calls {
		call := &h.calls[index]
		callee := &expansion.linkage[moduleIndex][call.importIndex]
		if int(call.EntityCount) == entityCount && callee.Err == nil && expansion.remainingCount > 0 {
			depth := len(r.arguments)
			r.arguments = append(r.arguments, captures{})
			arguments := &r.arguments[depth]
			r.expandCallee(expansion, callee, arguments, call.bindArguments(callee.Handler, captured, unknown, arguments))
			r.arguments = slices.Delete(r.arguments, depth, depth+1)
		}
	}
}

// expandCallee omits an entity whose ID is unknown or invalid: the call may never be made.
// It also omits a reference table, which a callee reads wherever it runs.
func (r *Resolver) expandCallee(expansion *callExpansion, callee *Callee, captured *captures, unknown captureSet) {
	h := callee.Handler
	for index := 0; index < len(h.entities) && expansion.remainingCount > 0; index++ {
		expansion.remainingCount--
		name, rowCount := h.entities[index].name, len(r.rowKeys)
		isAdded := !name.usesAny(unknown) && name.getLength(captured) <= maxEntityNameBytes &&
			r.addAccess(h, index, captured, unknown) == nil
		if last := len(r.accesses) - 1; isAdded && IsReferenceEntity(callee.Module, r.accesses[last].Entity) {
			r.accesses, r.rowKeys = r.accesses[:last], r.rowKeys[:rowCount]
		}
		r.expandCalls(expansion, h, callee.ModuleIndex, index+1, captured, unknown)
	}
}

// bindArguments fills arguments, the captures of callee, and returns those to which c gives no value.
func (c *callTemplate) bindArguments(
	callee *Handler, captured *captures, unknown captureSet, arguments *captures,
) (unbound captureSet) {
	unbound = ^unbound
	for index, argument := range c.Arguments {
		captureIndex := slices.Index(callee.capturePaths, argument.FieldPath)
		if value := c.values[index]; captureIndex >= 0 && !value.usesAny(unknown) {
			arguments[captureIndex] = value.expandPrefix(captured)
			unbound &^= 1 << captureIndex
		}
	}
	return unbound
}

func (t template) usesAny(set captureSet) bool {
	return set != 0 &&
		slices.ContainsFunc(t, func(s segment) bool { return s.captureIndex >= 0 && set&(1<<s.captureIndex) != 0 })
}

// expandPrefix returns the template's text, which may alias captured. It cuts a text that is too long for any hint.
func (t template) expandPrefix(captured *captures) (text []byte) {
	if len(t) == 1 && t[0].literal == "" {
		return t[0].getValue(captured)
	}
	for index := 0; index < len(t) && len(text) <= maxHintKeyBytes; index++ {
		value := t[index].getValue(captured)
		text = append(append(text, t[index].literal...), value[:min(len(value), maxHintKeyBytes+1)]...)
	}
	return text
}
