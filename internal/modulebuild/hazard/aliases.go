package hazard

// This file finds the variables from which an expression is reached. It reads assignments in source order, and ignores branches.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// root is a variable from which some memory is reached.
type root struct {
	variable *types.Var
	// isIndirect is true if a copy of variable shares that memory.
	isIndirect bool
}

// aliasKey identifies a local variable by its declaration or, if field is not empty, a field of it.
type aliasKey struct {
	declaration token.Pos
	field       string
}

// resultKey identifies a result of an analyzed function.
type resultKey struct {
	function *function
	index    int
}

// aliasTable resolves the expressions of one piece of code.
type aliasTable struct {
	*analysis
	owner *Package
	// aliases gives the roots of the memory to which a local variable refers.
	aliases map[aliasKey][]root
}

func mergeRoots(roots, added []root) []root {
	for _, current := range added {
		if !slices.Contains(roots, current) {
			roots = append(slices.Clip(roots), current)
		}
	}
	return roots
}

func (t *aliasTable) recordAliases(node ast.Node) {
	switch node := node.(type) {
	case *ast.AssignStmt:
		for index, target := range node.Lhs {
			t.recordAssignment(target, node.Rhs, index)
		}
	case *ast.ValueSpec:
		for index, name := range node.Names {
			t.recordAssignment(name, node.Values, index)
		}
	case *ast.RangeStmt:
		t.recordAlias(node.Key, t.findRoots(node.X, true))
		t.recordAlias(node.Value, t.findRoots(node.X, true))
	}
}

func (t *aliasTable) recordAssignment(target ast.Expr, values []ast.Expr, index int) {
	t.recordAlias(target, t.findValueRoots(values, index))
	if index >= len(values) {
		return
	}
	value := values[index]
	if address, isUnary := value.(*ast.UnaryExpr); isUnary {
		value = address.X
	}
	if literal, isLiteral := value.(*ast.CompositeLit); isLiteral {
		for _, element := range literal.Elts {
			if pair, isPair := element.(*ast.KeyValueExpr); isPair && getName(pair.Key) != nil {
				t.recordAlias(&ast.SelectorExpr{X: target, Sel: getName(pair.Key)}, t.findRoots(pair.Value, true))
			}
		}
	}
}

func (t *aliasTable) recordAlias(target ast.Expr, roots []root) {
	if key := t.getAliasKey(target); key.declaration.IsValid() {
		t.aliases[key] = mergeRoots(t.aliases[key], roots)
	}
}

// getAliasKey returns a key without a declaration unless expression is a local variable or a field of one.
func (t *aliasTable) getAliasKey(expression ast.Expr) (key aliasKey) {
	if selector, isSelector := expression.(*ast.SelectorExpr); isSelector {
		expression, key.field = selector.X, selector.Sel.Name
	}
	if name, isName := expression.(*ast.Ident); isName {
		// The variable of a type switch has no object of its own.
		if object := t.owner.Info.ObjectOf(name); object == nil {
			key.declaration = name.Pos()
		} else if !isPackageLevel(object) {
			key.declaration = object.Pos()
		}
	}
	return key
}

// findValueRoots returns the roots of what the value at index refers to. One expression may supply all values.
func (t *aliasTable) findValueRoots(values []ast.Expr, index int) []root {
	if len(values) == 1 {
		if call, isCall := ast.Unparen(values[0]).(*ast.CallExpr); isCall {
			return t.findResultRoots(call, index)
		}
	}
	if index >= len(values) {
		return nil
	}
	return t.findRoots(values[index], true)
}

// findRoots returns the roots of expression or, if isIndirect, of what it refers to.
func (t *aliasTable) findRoots(expression ast.Expr, isIndirect bool) []root {
	if isIndirect && !containsReference(t.owner.Info.TypeOf(expression)) {
		return nil
	}
	var operand ast.Expr
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		variable, _ := t.owner.Info.Uses[expression].(*types.Var)
		return t.findVariableRoots(variable, isIndirect)
	case *ast.SelectorExpr:
		if object := t.owner.Info.Uses[expression.Sel]; object != nil && isPackageLevel(object) {
			return t.findRoots(expression.Sel, isIndirect)
		}
		if roots, isAssigned := t.aliases[t.getAliasKey(expression)]; isAssigned && isIndirect {
			return roots
		}
		operand = expression.X
	case *ast.IndexExpr:
		operand = expression.X
	case *ast.SliceExpr:
		operand, isIndirect = expression.X, false
	case *ast.StarExpr:
		operand = expression.X
	case *ast.TypeAssertExpr:
		operand = expression.X
	case *ast.UnaryExpr:
		return t.findRoots(expression.X, false)
	case *ast.CallExpr:
		return t.findResultRoots(expression, 0)
	default:
		return nil
	}
	return t.findRoots(operand, isIndirect || isReference(t.owner.Info.TypeOf(operand)))
}

func (t *aliasTable) findVariableRoots(variable *types.Var, isIndirect bool) []root {
	switch {
	case variable == nil || isStandardStream(variable):
		return nil
	case isIndirect && !isPackageLevel(variable):
		return mergeRoots(t.aliases[aliasKey{declaration: variable.Pos()}], []root{{variable, true}})
	}
	return []root{{variable, isIndirect}}
}

func (t *aliasTable) findResultRoots(call *ast.CallExpr, index int) (roots []root) {
	callee, operands := t.owner.getCallee(call), t.owner.listOperands(call)
	if variable, isVariable := t.owner.Info.Uses[getName(call.Fun)].(*types.Var); isVariable && t.isOnceValue[variable] {
		return []root{{variable, true}}
	}
	if len(operands) > 0 && (t.owner.Info.Types[call.Fun].IsType() || callee != nil && viewPattern.MatchString(callee.FullName())) {
		return t.findRoots(operands[0], true)
	}
	for _, called := range t.getImplementations(callee) {
		for _, returned := range t.resultRoots[resultKey{called, index}] {
			if isPackageLevel(returned.variable) {
				roots = mergeRoots(roots, []root{returned})
			} else if operandIndex := slices.Index(called.parameters, returned.variable); operandIndex < len(operands) {
				roots = mergeRoots(roots, t.findRoots(operands[operandIndex], isReference(t.owner.Info.TypeOf(operands[operandIndex]))))
			}
		}
	}
	return roots
}

// recordResults takes a return statement of current, and reports whether it has found a new root of a result.
func (t *aliasTable) recordResults(current *function, statement *ast.ReturnStmt) (hasChanged bool) {
	for index := range current.results.Len() {
		roots := slices.Concat(t.findValueRoots(statement.Results, index), t.findVariableRoots(current.results.At(index), true))
		key := resultKey{current, index}
		knownCount := len(t.resultRoots[key])
		t.resultRoots[key] = mergeRoots(t.resultRoots[key], slices.DeleteFunc(roots, func(found root) bool {
			return !isPackageLevel(found.variable) && current.getSharedParameterIndex(found) < 0
		}))
		hasChanged = hasChanged || len(t.resultRoots[key]) > knownCount
	}
	return hasChanged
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
