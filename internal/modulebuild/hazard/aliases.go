package hazard

// This file finds the variables from which some memory is reached. It reads assignments in source order, and assumes that any branch may run.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// maxPathCount bounds the roots of one variable in a set.
const maxPathCount = 32

// root is the memory at path of variable. The path of a package-level variable is empty, since all its memory is package state.
type root struct {
	variable *types.Var
	path     accessPath
}

// aliasQuery identifies the memory at path of an expression or, if that is nil, of the function's result at resultIndex.
type aliasQuery struct {
	expression  ast.Expr
	resultIndex int
	path        accessPath
}

// aliasTable resolves the expressions of one piece of code.
type aliasTable struct {
	*analysis
	owner *Package
	// bindings is indexed by the position of a variable's declaration.
	bindings map[token.Pos][]binding
	cache    map[aliasQuery][]root
}

func (a *analysis) getAliasTable(owner *Package, code ast.Node) *aliasTable {
	if a.aliasTables[code] == nil {
		a.aliasTables[code] = &aliasTable{a, owner, map[token.Pos][]binding{}, map[aliasQuery][]root{}}
		ast.PreorderStack(code, nil, a.aliasTables[code].recordBindings)
	}
	return a.aliasTables[code]
}

func mergeRoots(roots, added []root) []root {
	for _, current := range added {
		pathCount := 0
		for _, known := range roots {
			if known.variable == current.variable {
				pathCount++
			}
		}
		if pathCount < maxPathCount && !slices.Contains(roots, current) {
			roots = append(slices.Clip(roots), current)
		}
	}
	return roots
}

// resolveOnce caches the result of resolve. A recursive query has no roots.
func (t *aliasTable) resolveOnce(query aliasQuery, resolve func(accessPath) []root) []root {
	query.path = query.path.truncateSteps()
	if _, isCached := t.cache[query]; !isCached {
		t.cache[query] = nil
		t.cache[query] = resolve(query.path)
	}
	return t.cache[query]
}

// findRoots returns the roots of the memory at path of expression, which may be nil.
func (t *aliasTable) findRoots(expression ast.Expr, path accessPath) []root {
	if path.isIndirect() && !containsReference(t.owner.Info.TypeOf(expression)) {
		return nil
	}
	return t.resolveOnce(aliasQuery{expression: expression, path: path}, func(path accessPath) []root { return t.resolveExpression(expression, path) })
}

// findSharedRoots is findRoots for a copy of expression.
func (t *aliasTable) findSharedRoots(expression ast.Expr, path accessPath) []root {
	if !path.isIndirect() {
		return nil
	}
	return t.findRoots(expression, path)
}

func (t *aliasTable) resolveExpression(expression ast.Expr, path accessPath) []root {
	info := t.owner.Info
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		variable, _ := info.Uses[expression].(*types.Var)
		return t.findVariableRoots(variable, path, expression.Pos())
	case *ast.SelectorExpr:
		if object := info.Uses[expression.Sel]; object != nil && isPackageLevel(object) {
			return t.findRoots(expression.Sel, path)
		}
		return t.findRoots(expression.X, t.owner.extendBySelector(expression, path))
	case *ast.IndexExpr:
		return t.findRoots(expression.X, getElementPath(info.TypeOf(expression.X))+path)
	case *ast.SliceExpr:
		return t.findRoots(expression.X, getElementPath(info.TypeOf(expression.X))+path.removeDereference())
	case *ast.StarExpr:
		return t.findRoots(expression.X, dereference+path)
	case *ast.TypeAssertExpr:
		return t.findRoots(expression.X, path)
	case *ast.UnaryExpr:
		return t.findRoots(expression.X, path.removeDereference())
	case *ast.CompositeLit:
		return t.findElementRoots(expression, path)
	case *ast.CallExpr:
		return t.findCallRoots(expression, 0, path)
	}
	return nil
}

// findVariableRoots resolves a use of variable, which may be nil, at position.
func (t *aliasTable) findVariableRoots(variable *types.Var, path accessPath, position token.Pos) (roots []root) {
	switch {
	case variable == nil || isStandardStream(variable):
		return nil
	case isPackageLevel(variable):
		return []root{{variable: variable}}
	}
	var laterBinding binding
	var emptyRoots []root
	addRoots := func(added ...root) {
		roots = mergeRoots(roots, slices.DeleteFunc(slices.Clone(added), func(found root) bool { return slices.Contains(emptyRoots, found) }))
	}
	for _, assigned := range slices.Backward(t.bindings[variable.Pos()]) {
		remainder, isCovered := path.cutPrefix(assigned.targetPath)
		if !isCovered || !remainder.isIndirect() || !assigned.mayHoldAt(position) || assigned.hasFieldReplacedBy(laterBinding) {
			continue
		}
		addRoots(t.findValueRoots(assigned.values, assigned.index, assigned.valuePath+remainder)...)
		if position < assigned.dominanceEnd {
			return roots
		}
		laterBinding = assigned
		emptyRoots = mergeRoots(emptyRoots, t.findEmptyRoots(assigned, remainder, position))
	}
	addRoots(root{variable, path})
	return roots
}

// findAssignedRoots resolves variable after each assignment to it within code.
func (t *aliasTable) findAssignedRoots(variable *types.Var, path accessPath, code ast.Node) (roots []root) {
	for _, assigned := range t.bindings[variable.Pos()] {
		if code.Pos() <= assigned.start && assigned.start < code.End() {
			roots = mergeRoots(roots, t.findVariableRoots(variable, path, assigned.start))
		}
	}
	return roots
}

// findValueRoots is findSharedRoots for the value at index. One call may supply all values.
func (t *aliasTable) findValueRoots(values []ast.Expr, index int, path accessPath) []root {
	if len(values) == 1 {
		if call, isCall := ast.Unparen(values[0]).(*ast.CallExpr); isCall {
			return t.findCallRoots(call, index, path)
		}
	}
	if index >= len(values) {
		return nil
	}
	return t.findSharedRoots(values[index], path)
}

func (t *aliasTable) findElementRoots(literal *ast.CompositeLit, path accessPath) (roots []root) {
	literalType := t.owner.Info.TypeOf(literal)
	if literalType == nil {
		return nil
	}
	fields := getStruct(literalType)
	for index, element := range literal.Elts {
		prefix := getElementPath(literalType)
		if pair, isPair := element.(*ast.KeyValueExpr); isPair {
			if element = pair.Value; fields != nil {
				prefix += accessPath(types.ExprString(pair.Key) + " ")
			}
		} else if fields != nil && index < fields.NumFields() {
			prefix += accessPath(fields.Field(index).Name() + " ")
		}
		if remainder, isCovered := path.cutPrefix(prefix); isCovered {
			roots = mergeRoots(roots, t.findSharedRoots(element, remainder))
		}
	}
	return roots
}

func (t *aliasTable) findCallRoots(call *ast.CallExpr, resultIndex int, path accessPath) (roots []root) {
	if variable, isVariable := t.owner.Info.Uses[getName(call.Fun)].(*types.Var); isVariable && t.isOnceValue[variable] {
		return []root{{variable: variable}}
	}
	operands := t.owner.listOperands(call)
	if len(operands) > 0 && t.owner.returnsView(call, path) {
		return t.findSharedRoots(operands[0], path)
	}
	for _, called := range t.getImplementations(t.owner.getCallee(call)) {
		for _, returned := range t.findResultRoots(called, resultIndex, path) {
			if isPackageLevel(returned.variable) {
				roots = mergeRoots(roots, []root{returned})
			} else {
				roots = mergeRoots(roots, t.findOperandRoots(called, returned, operands, call.Ellipsis.IsValid()))
			}
		}
	}
	return roots
}

// returnsView reports whether the result of call, which has an operand, shares the memory at path with the first.
func (p *Package) returnsView(call *ast.CallExpr, path accessPath) bool {
	if p.Info.Uses[getName(call.Fun)] == types.Universe.Lookup("append") {
		// A limit on the capacity is the idiom that forces a copy.
		if slice, isSlice := call.Args[0].(*ast.SliceExpr); isSlice {
			return !slice.Slice3
		}
		// Any other slice counts as full. Its copy still shares what the elements refer to.
		return path.removeDereference().isIndirect()
	}
	callee := p.getCallee(call)
	return p.Info.Types[call.Fun].IsType() || callee != nil && viewPattern.MatchString(callee.FullName())
}

// findOperandRoots translates a root in called to the roots in a caller. isSpread is true if the last operand is followed by "...".
func (t *aliasTable) findOperandRoots(called *function, found root, operands []ast.Expr, isSpread bool) (roots []root) {
	index := called.getSharedParameterIndex(found)
	if index < 0 || index >= len(operands) {
		return nil
	}
	if !called.signature.Variadic() || isSpread || index < len(called.parameters)-1 {
		return t.findRoots(operands[index], found.path)
	}
	for _, operand := range operands[index:] {
		roots = mergeRoots(roots, t.findSharedRoots(operand, found.path.removeDereference()))
	}
	return roots
}

// findResultRoots ignores an error, since a function may return either a sentinel or a new one that its caller completes.
func (a *analysis) findResultRoots(called *function, index int, path accessPath) []root {
	results, table := called.signature.Results(), a.getAliasTable(called.owner, called.declaration.Body)
	if index >= results.Len() || results.At(index).Type() == types.Universe.Lookup("error").Type() {
		return nil
	}
	return table.resolveOnce(aliasQuery{resultIndex: index, path: path}, func(path accessPath) (roots []root) {
		ast.Inspect(called.declaration.Body, func(node ast.Node) bool {
			if statement, isReturn := node.(*ast.ReturnStmt); isReturn && len(statement.Results) == 0 {
				roots = mergeRoots(roots, table.findVariableRoots(results.At(index), path, statement.Pos()))
			} else if isReturn {
				roots = mergeRoots(roots, table.findValueRoots(statement.Results, index, path))
			}
			if _, isDeferred := node.(*ast.DeferStmt); isDeferred {
				roots = mergeRoots(roots, table.findAssignedRoots(results.At(index), path, node))
			}
			_, isClosure := node.(*ast.FuncLit)
			return !isClosure
		})
		return roots
	})
}
