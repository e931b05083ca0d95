package hazard

import (
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
)

var (
	ambientPattern = regexp.MustCompile(`^(os\.(Open|Read|Write|Create|Stat|Lstat|Mkdir|Remove|Rename|DirFS|` +
		`Get|LookupEnv|Environ|ExpandEnv|Hostname|Executable|User|Args|Stdin)|io/ioutil\.(ReadFile|ReadDir|WriteFile)|` +
		`path/filepath\.(Walk|Glob|Abs)|os/user\.|time\.(Now|Since|Until|Local)$|runtime\.(NumCPU|GOMAXPROCS|Caller)|` +
		`crypto/rand\.|math/rand(/v2)?\.|hash/maphash\.MakeSeed)`)
	oncePattern = regexp.MustCompile(`^sync\.Once(Func|Value|Values)$`)
	// implicitMethodPattern matches the methods of the standard library's interfaces.
	implicitMethodPattern = regexp.MustCompile(`^(String|GoString|Format|Error|Unwrap|Is|As|(Marshal|Unmarshal|Append)(JSON|Text|Binary|XML)|` +
		`Gob(En|De)code|Len|Less|Swap|Push|Pop|Read|Write|WriteString|ReadFrom|WriteTo|Int63|Uint64)$`)
)

// visit is code with the phase in which it may run. The zero phase is initialization.
type visit struct {
	owner     *Package
	code      ast.Node
	isHandler bool
	// outlivesCreator marks a closure that initialization has returned. Its captured variables are package state.
	outlivesCreator bool
}

// visitCode records the findings of code and of all that it reaches. A call keeps the phase,
// and a function that is used as a value may run in a handler.
func (a *analysis) visitCode(current visit) {
	if a.visited[current] {
		return
	}
	a.visited[current] = true
	if current.isHandler {
		a.recordStateWrites(current)
	}
	if current.outlivesCreator {
		a.visitCapturedClosures(current)
	}
	// uses holds the functions whose phase an enclosing node has determined.
	uses := map[ast.Node]visit{}
	ast.Inspect(current.code, func(node ast.Node) bool {
		use, isDetermined := uses[node]
		if !isDetermined {
			use.isHandler = true
		}
		switch node := node.(type) {
		case *ast.FuncLit:
			use.owner, use.code = current.owner, node.Body
			use.outlivesCreator = use.outlivesCreator || !current.isHandler && hasHandlerSignature(use.owner.Info.TypeOf(node))
			if use.outlivesCreator {
				use.code = node
			}
			if node == current.code {
				return true
			}
			a.visitCode(use)
			return false
		case *ast.Ident:
			a.visitName(current.owner, node, use.isHandler)
			if used, isFunction := current.owner.Info.Uses[node].(*types.Func); isFunction && use.isHandler && !current.isHandler {
				a.recordReceiverWrite(node, used)
			}
		default:
			a.determinePhases(current, node, uses)
		}
		return true
	})
}

// determinePhases adds to uses the operands of node that do not escape to a later phase.
func (a *analysis) determinePhases(current visit, node ast.Node, uses map[ast.Node]visit) {
	setPhase := func(isHandler bool, expressions ...ast.Expr) {
		for _, expression := range expressions {
			uses[ast.Unparen(expression)] = visit{isHandler: isHandler}
			if name := getName(expression); name != nil {
				uses[name] = visit{isHandler: isHandler}
			}
		}
	}
	switch node := node.(type) {
	case *ast.CallExpr:
		setPhase(current.isHandler, node.Fun)
	case *ast.ValueSpec:
		for index, value := range node.Values {
			a.recordClosure(current, node.Names[index], value)
		}
	case *ast.AssignStmt:
		for index, value := range node.Rhs {
			a.recordClosure(current, getName(node.Lhs[index]), value)
		}
		if _, isLiteral := node.Rhs[0].(*ast.FuncLit); isLiteral && node.Tok == token.DEFINE && !current.isHandler {
			a.determineLocalClosurePhase(current, node, uses)
		}
	case *ast.ReturnStmt:
		for _, result := range node.Results {
			uses[result] = visit{isHandler: true, outlivesCreator: !current.isHandler}
		}
	}
}

// recordClosure takes an assignment of value to name, which may be nil.
func (a *analysis) recordClosure(current visit, name *ast.Ident, value ast.Expr) {
	variable := current.owner.Info.ObjectOf(name)
	if literal, isLiteral := value.(*ast.FuncLit); isLiteral && variable != nil && !current.isHandler {
		a.closures[variable] = append(a.closures[variable],
			visit{owner: current.owner, code: literal, isHandler: true, outlivesCreator: true})
	}
}

// visitCapturedClosures visits the closures that current names. They outlive initialization with it.
func (a *analysis) visitCapturedClosures(current visit) {
	ast.Inspect(current.code, func(node ast.Node) bool {
		if name, isName := node.(*ast.Ident); isName {
			for _, closure := range a.closures[current.owner.Info.Uses[name]] {
				a.visitCode(closure)
			}
		}
		return true
	})
}

// determineLocalClosurePhase keeps "name := func..." in initialization if name is only ever called.
func (a *analysis) determineLocalClosurePhase(current visit, definition *ast.AssignStmt, uses map[ast.Node]visit) {
	info, valueUseCount := current.owner.Info, 0
	variable := info.Defs[getName(definition.Lhs[0])]
	for node := range ast.Preorder(current.code) {
		if call, isCall := node.(*ast.CallExpr); isCall && info.Uses[getName(call.Fun)] == variable {
			valueUseCount--
		} else if name, isName := node.(*ast.Ident); isName && info.Uses[name] == variable {
			valueUseCount++
		}
	}
	uses[definition.Rhs[0]] = visit{isHandler: valueUseCount != 0}
}

func (a *analysis) visitName(owner *Package, name *ast.Ident, isHandler bool) {
	object := owner.Info.Uses[name]
	if typeName, isType := object.(*types.TypeName); isType {
		a.visitImplicitMethods(typeName)
	}
	used, isFunction := object.(*types.Func)
	for _, reached := range a.getImplementations(used) {
		a.visitCode(visit{owner: reached.owner, code: reached.body, isHandler: isHandler})
	}
	if _, isVariable := object.(*types.Var); !isFunction && !isVariable || !isPackageLevel(object) {
		return
	}
	if ambientPattern.MatchString(formatName(object)) {
		a.findings[a.newFinding(AmbientRead, name.Pos(), owner, formatName(object))] = true
	}
}

// visitImplicitMethods visits the methods of a used type that the standard library may call through an interface.
func (a *analysis) visitImplicitMethods(name *types.TypeName) {
	named, isNamed := types.Unalias(name.Type()).(*types.Named)
	if !isNamed {
		return
	}
	for method := range named.Methods() {
		if reached := a.functions[method.Origin()]; reached != nil && implicitMethodPattern.MatchString(method.Name()) {
			a.visitCode(visit{owner: reached.owner, code: reached.body, isHandler: true})
		}
	}
}

// hasHandlerSignature reports whether functionType, which may be nil, takes an *sdk.Context first.
func hasHandlerSignature(functionType types.Type) bool {
	signature, isFunction := functionType.(*types.Signature)
	return isFunction && signature.Params().Len() > 0 &&
		strings.HasSuffix(signature.Params().At(0).Type().String(), "/quorate/sdk.Context")
}

// recordReceiverWrite takes a function that initialization uses as a value. If that is a handler, its receiver is package state.
func (a *analysis) recordReceiverWrite(name *ast.Ident, used *types.Func) {
	for _, reached := range a.getImplementations(used) {
		isReceiver := func(found write) bool { return found.variable == reached.receiver }
		if reached.receiver != nil && isPointerType(reached.receiver.Type()) && hasHandlerSignature(used.Type()) &&
			slices.ContainsFunc(a.findDirectWrites(reached.owner, reached.body), isReceiver) {
			receiverType := strings.TrimPrefix(reached.receiver.Type().String(), "*")
			a.findings[a.newFinding(StateWrite, name.Pos(), reached.owner, receiverType)] = true
		}
	}
}

func (a *analysis) recordStateWrites(current visit) {
	for _, found := range a.findDirectWrites(current.owner, current.code) {
		position := found.variable.Pos()
		isCaptured := current.outlivesCreator && (position < current.code.Pos() || position >= current.code.End())
		if isPackageLevel(found.variable) || isCaptured {
			a.findings[a.newFinding(StateWrite, found.position, current.owner, formatName(found.variable))] = true
		}
	}
}

func isPackageLevel(object types.Object) bool {
	return object.Pkg() != nil && object.Parent() == object.Pkg().Scope()
}

func formatName(object types.Object) string { return getPackagePath(object) + "." + object.Name() }
