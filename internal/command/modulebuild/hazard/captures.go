package hazard

// A closure's variables and a method value's receiver have no type at run time, so the sandbox's check cannot find them from
// a variable. Initialization therefore registers them as it creates them. This file finds those expressions.

import (
	"go/ast"
	"go/types"
	"slices"
)

// Capture is an expression that initialization evaluates, and whose value may keep state.
type Capture struct {
	// Expression is a function literal, or the receiver of a method value.
	Expression ast.Expr
	// Variables are those that a literal captures. It is empty for a receiver.
	Variables []*types.Var
	// ReceiverName is that of a receiver's type. NeedsAddress is true if Expression is that value, and not a pointer to it.
	ReceiverName string
	NeedsAddress bool
}

type captureFinder struct {
	functions map[*types.Func]*function
	isVisited map[*function]bool
	// isInitialCall has the callees' names in the calls that initialization makes.
	isInitialCall map[*ast.Ident]bool
	captures      map[*types.Package][]Capture
}

// FindCaptures follows the calls by name that initialization makes within packages. It omits the functions that a run may call
// too: a registered variable is on the heap, so each of those calls would allocate it.
func FindCaptures(packages []*Package) map[*types.Package][]Capture {
	finder := &captureFinder{functions: indexFunctions(packages), isVisited: map[*function]bool{}, isInitialCall: map[*ast.Ident]bool{}}
	finder.visitInitialization(packages)
	clear(finder.isVisited)
	for _, owner := range packages {
		for name := range owner.Info.Uses {
			if !finder.isInitialCall[name] {
				finder.excludeFunction(owner, name)
			}
		}
	}
	finder.visitInitialization(packages)
	return finder.captures
}

func (f *captureFinder) visitInitialization(packages []*Package) {
	f.captures = map[*types.Package][]Capture{}
	forEachDeclaration(packages, func(owner *Package, declaration ast.Decl) {
		if declared, isFunction := declaration.(*ast.FuncDecl); !isFunction || declared.Name.Name == "init" && declared.Recv == nil {
			f.visitCode(owner, declaration)
		}
	})
}

// excludeFunction marks the function that name denotes, if any, and those that it mentions, as visited.
func (f *captureFinder) excludeFunction(owner *Package, name *ast.Ident) {
	used, isFunction := owner.Info.Uses[name].(*types.Func)
	if !isFunction {
		return
	}
	if excluded := f.functions[used.Origin()]; excluded != nil && !f.isVisited[excluded] {
		f.isVisited[excluded] = true
		for node := range ast.Preorder(excluded.body) {
			if mentioned, isName := node.(*ast.Ident); isName {
				f.excludeFunction(excluded.owner, mentioned)
			}
		}
	}
}

func (f *captureFinder) visitCode(owner *Package, code ast.Node) {
	isCalled := map[ast.Expr]bool{}
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.CallExpr:
			isCalled[ast.Unparen(node.Fun)] = true
			if callee := owner.getCallee(node); callee != nil {
				f.isInitialCall[getName(node.Fun)] = true
				f.visitFunction(f.functions[callee.Origin()])
			}
		case *ast.SelectorExpr:
			if capture, isBound := owner.describeReceiver(node); isBound && !isCalled[node] {
				f.captures[owner.Types] = append(f.captures[owner.Types], capture)
			}
		case *ast.FuncLit:
			if variables := owner.listCapturedVariables(node); len(variables) > 0 && !isCalled[node] {
				f.captures[owner.Types] = append(f.captures[owner.Types], Capture{Expression: node, Variables: variables})
			}
			// The body of another literal may be a handler, whose own closures would then escape to the heap.
			return isCalled[node]
		}
		return true
	})
}

func (f *captureFinder) visitFunction(called *function) {
	if called != nil && !f.isVisited[called] {
		f.isVisited[called] = true
		f.visitCode(called.owner, called.body)
	}
}

func (p *Package) listCapturedVariables(literal *ast.FuncLit) (variables []*types.Var) {
	for node := range ast.Preorder(literal.Body) {
		name, _ := node.(*ast.Ident)
		used, isVariable := p.Info.Uses[name].(*types.Var)
		if isVariable && !used.IsField() && !isPackageLevel(used) && (used.Pos() < literal.Pos() || used.Pos() >= literal.End()) &&
			!slices.Contains(variables, used) {
			variables = append(variables, used)
		}
	}
	return variables
}

// describeReceiver reports whether selector binds a method to a pointer, or to the address of its operand.
func (p *Package) describeReceiver(selector *ast.SelectorExpr) (Capture, bool) {
	method, operand := p.getBoundMethod(selector), p.Info.Types[selector.X]
	if method == nil || operand.Type == nil {
		return Capture{}, false
	}
	receiver, hasPointerReceiver := method.Signature().Recv().Type().(*types.Pointer)
	_, isPointer := types.Unalias(operand.Type).(*types.Pointer)
	if !hasPointerReceiver || !isPointer && !operand.Addressable() {
		return Capture{}, false
	}
	name := types.TypeString(receiver.Elem(), func(*types.Package) string { return "" })
	return Capture{Expression: selector.X, ReceiverName: name, NeedsAddress: !isPointer}, true
}
