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
	code     ast.Node
	// isDirect omits earlier iterations and the stores of callees. Both are resolved in such a table, which bounds their depth at one.
	isDirect        bool
	loops           []ast.Node
	returnPositions []token.Pos
}

func (a *analysis) getAliasTable(owner *Package, code ast.Node) *aliasTable {
	return a.getTable(a.aliasTables, owner, code, false)
}

func (a *analysis) getDirectTable(owner *Package, code ast.Node) *aliasTable {
	return a.getTable(a.directTables, owner, code, true)
}

func (a *analysis) getTable(tables map[ast.Node]*aliasTable, owner *Package, code ast.Node, isDirect bool) *aliasTable {
	if tables[code] == nil {
		tables[code] = &aliasTable{
			analysis: a, owner: owner, code: code, isDirect: isDirect, bindings: map[token.Pos][]binding{}, cache: map[aliasQuery][]root{},
		}
		ast.PreorderStack(code, nil, tables[code].recordBindings)
	}
	return tables[code]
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
		if query.expression == nil && len(t.cache[query]) > 0 {
			// In the second pass, a recursive call returns the roots of the first.
			t.cache[query] = mergeRoots(t.cache[query], resolve(query.path))
		}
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
		return t.findIndexRoots(expression, path)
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
		assignedRoots, isReplaced := t.findBindingRoots(variable, assigned, assigned.valuePath+remainder, position)
		addRoots(assignedRoots...)
		if isReplaced && position < assigned.dominanceEnd {
			addRoots(t.findPreviousIterationRoots(variable, path, assigned.start, position)...)
			return roots
		}
		laterBinding = assigned
		emptyRoots = mergeRoots(emptyRoots, t.findEmptyRoots(assigned, remainder, position))
	}
	addRoots(root{variable, path})
	addRoots(t.findPreviousIterationRoots(variable, path, variable.Pos(), position)...)
	return roots
}

// findBindingRoots resolves the value that assigned gives to variable. isReplaced is false if the earlier value may remain.
func (t *aliasTable) findBindingRoots(variable *types.Var, assigned binding, path accessPath, position token.Pos) (roots []root, isReplaced bool) {
	if assigned.call != nil {
		return t.findStoredRoots(assigned, path)
	}
	return mergeRoots(t.findValueRoots(assigned.values, assigned.index, path), t.findSoleSourceRoots(variable, assigned.getValue(), path, position)), true
}

// findPreviousIterationRoots resolves variable at the end of each loop body that begins after start and contains position.
func (t *aliasTable) findPreviousIterationRoots(variable *types.Var, path accessPath, start, position token.Pos) (roots []root) {
	isAssigned := func(rangeStart, rangeEnd token.Pos) bool {
		return slices.ContainsFunc(t.bindings[variable.Pos()], func(assigned binding) bool {
			remainder, isCovered := path.cutPrefix(assigned.targetPath)
			return isCovered && remainder.isIndirect() && assigned.call == nil && !assigned.isElement && rangeStart < assigned.start && assigned.start <= rangeEnd
		})
	}
	for _, loop := range t.loops {
		body := getLoopBody(loop)
		if start > loop.Pos() || !containsPosition(body, position) {
			continue
		}
		if isAssigned(position, body.End()) && !isAssigned(loop.Pos(), body.Pos()) {
			roots = mergeRoots(roots, t.getDirectTable(t.owner, t.code).findVariableRoots(variable, path, body.Rbrace))
		}
	}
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
	roots = t.findSpareCapacityRoots(call, path)
	implementations := t.getImplementations(t.owner.getCallee(call))
	if called, calledOperands := t.findSingleCallee(call); called != nil {
		implementations, operands = []*function{called}, calledOperands
	}
	for _, called := range implementations {
		roots = mergeRoots(roots, t.translateRoots(called, t.findResultRoots(called, resultIndex, path), operands, call))
	}
	return roots
}

// translateRoots turns calleeRoots, which are roots in called, into roots at call.
func (t *aliasTable) translateRoots(called *function, calleeRoots []root, operands []ast.Expr, call *ast.CallExpr) (roots []root) {
	for _, found := range calleeRoots {
		if isPackageLevel(found.variable) {
			roots = mergeRoots(roots, []root{found})
		} else {
			roots = mergeRoots(roots, t.findOperandRoots(called, found, operands, call.Ellipsis.IsValid()))
		}
	}
	return roots
}

// findDynamicReceiverRoots resolves the receiver of called within the value of an interface, if operand selects a method from one.
func (t *aliasTable) findDynamicReceiverRoots(called *function, operand ast.Expr, path accessPath) (roots []root) {
	selector, isSelector := operand.(*ast.SelectorExpr)
	if !isSelector || t.owner.getBoundMethod(selector) == nil {
		return nil
	}
	required, isInterface := t.owner.getBoundMethod(selector).Signature().Recv().Type().Underlying().(*types.Interface)
	for _, receiverType := range called.receiverTypes {
		if isInterface && types.Implements(receiverType, required) {
			roots = mergeRoots(roots, t.findSharedRoots(selector, called.owner.extendByName(receiverType, selector.Sel.Name, path)))
		}
	}
	return roots
}

// returnsView reports whether the result of call, which has an operand, shares the memory at path with the first.
func (p *Package) returnsView(call *ast.CallExpr, path accessPath) bool {
	if p.getBuiltinCall(call, "append") != nil {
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
		return mergeRoots(t.findRoots(operands[index], found.path), t.findDynamicReceiverRoots(called, operands[index], found.path))
	}
	for _, operand := range operands[index:] {
		roots = mergeRoots(roots, t.findSharedRoots(operand, found.path.removeDereference()))
	}
	return roots
}

// findResultRoots ignores an error, since a function may return either a sentinel or a new one that its caller completes.
func (a *analysis) findResultRoots(called *function, index int, path accessPath) []root {
	results, table := called.signature.Results(), a.getAliasTable(called.owner, called.body)
	if index >= results.Len() || results.At(index).Type() == types.Universe.Lookup("error").Type() {
		return nil
	}
	return table.resolveOnce(aliasQuery{resultIndex: index, path: path}, func(path accessPath) (roots []root) {
		ast.Inspect(called.body, func(node ast.Node) bool {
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
