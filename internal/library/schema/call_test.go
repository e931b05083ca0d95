package schema_test

import (
	"strings"
	"testing"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// newCallingManifest has the exported command "run", and an entity type named like the module.
func newCallingManifest(module string, callees ...string) *wire.Manifest {
	listFields := func() []*wire.Field {
		return []*wire.Field{schematest.NewString(1, "id"), schematest.NewString(2, "key")}
	}
	manifest := &wire.Manifest{
		Module: module, EntityTypes: []*wire.EntityType{{Name: module, Tables: []*wire.Table{{Name: "rows"}}}},
		Handlers: []*wire.Handler{{
			Name: "run", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, Exported: true,
			Request: listFields(), Result: listFields(), Entities: []*wire.EntityDeclaration{{
				EntityType: module, IdTemplate: "{id}", Rows: []*wire.RowDeclaration{{Table: "rows", KeyTemplate: "{key}"}},
			}},
		}},
	}
	for _, callee := range callees {
		imported := &wire.Import{Module: callee, Handler: "run", Request: listFields(), Result: listFields()[:1]}
		manifest.Imports = append(manifest.Imports, imported)
	}
	return manifest
}

// newCallingCatalog gives each active version its module's name as code hash.
func newCallingCatalog(manifests ...*wire.Manifest) *wire.Catalog {
	catalog := &wire.Catalog{}
	for _, manifest := range manifests {
		version := &wire.ModuleVersion{CodeHash: []byte(manifest.Module), Manifest: manifest}
		catalog.Modules = append(catalog.Modules, &wire.CatalogModule{
			Name: manifest.Module, Versions: []*wire.ModuleVersion{version}, ActiveCodeHash: version.CodeHash,
		})
	}
	return catalog
}

func TestCheckCallsComparesCallerAndCalleeInEitherOrder(t *testing.T) {
	added := schematest.NewString(3, "added")
	for expectedError, changeCallee := range map[string]func(*wire.Handler){
		"":                          func(h *wire.Handler) { h.Result[1] = added },
		"exports no such handler":   func(h *wire.Handler) { h.Exported = false },
		"the callee exports no":     func(h *wire.Handler) { h.Name = "other" },
		"added: is required":        func(h *wire.Handler) { h.Request = append(h.Request, added) },
		"key: is sent, but unknown": func(h *wire.Handler) { h.Request = h.Request[:1] },
		"request: field key: type":  func(h *wire.Handler) { h.Request[1].Repeated = true },
		"by the caller, but not":    func(h *wire.Handler) { h.Result = h.Result[1:] },
		"result: field id: type":    func(h *wire.Handler) { h.Result[0].Kind = wire.FieldKind_FIELD_KIND_BYTES },
		"reuses number 1":           func(h *wire.Handler) { h.Result[0].Name = "other" },
	} {
		caller, callee := newCallingManifest("a", "b"), newCallingManifest("b")
		changeCallee(callee.Handlers[0])
		for _, err := range []error{
			schema.CheckCalls(newCallingCatalog(callee), nil, caller),
			schema.CheckCalls(newCallingCatalog(caller, newCallingManifest("b")), nil, callee),
		} {
			if expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expectedError)
			}
		}
	}
}

func TestCheckCallsConsidersDeploymentsInProgress(t *testing.T) {
	catalog := newCallingCatalog(newCallingManifest("a"), newCallingManifest("b", "c"), newCallingManifest("c"))
	pending := [][]byte{[]byte("a2")}
	version := &wire.ModuleVersion{CodeHash: pending[0], Manifest: newCallingManifest("a", "b")}
	catalog.Modules[0].Versions = append(catalog.Modules[0].Versions, version)
	cyclic, empty := newCallingManifest("c", "a"), &wire.Manifest{Module: "b"}
	require.NoError(t, schema.CheckCalls(catalog, nil, cyclic))
	require.NoError(t, schema.CheckCalls(catalog, nil, empty))
	require.ErrorContains(t, schema.CheckCalls(catalog, pending, cyclic), "cycle: c -> a -> b -> c")
	require.ErrorContains(t, schema.CheckCalls(catalog, pending, empty), "a calls b/run")

	catalog.Modules[0].ActiveCodeHash = nil
	require.ErrorContains(t, schema.CheckCalls(catalog, pending, newCallingManifest("d", "a")), "a is not deployed")
}

func addCallDeclaration(manifest *wire.Manifest, arguments ...string) *wire.Manifest {
	call := &wire.CallDeclaration{ImportName: manifest.Imports[0].Module + "/run", EntityCount: 1}
	for _, argument := range arguments {
		path, template, _ := strings.Cut(argument, "=")
		call.Arguments = append(call.Arguments, &wire.CallArgument{FieldPath: path, Template: template})
	}
	manifest.Handlers[0].Calls = append(manifest.Handlers[0].Calls, call)
	return manifest
}

func resolveWithCalls(t *testing.T, requestJSON string, manifests ...*wire.Manifest) []schema.Access {
	var modules []*schema.Module
	for _, manifest := range manifests {
		module, err := schema.Compile(manifest)
		require.NoError(t, err)
		modules = append(modules, module)
	}
	handler := modules[0].GetHandler("run")
	payload, err := schema.EncodeJSON(handler.Request, []byte(requestJSON))
	require.NoError(t, err)
	accesses, err := new(schema.Resolver).ResolveWithCalls(handler, payload, schema.LinkModules(modules))
	require.NoError(t, err)
	return accesses
}

func TestResolveExpandsDeclaredCalls(t *testing.T) {
	a := addCallDeclaration(newCallingManifest("a", "b"), "id=x/{id}", "key={key}")
	b := addCallDeclaration(addCallDeclaration(newCallingManifest("b", "c"), "id={key:2}"), "key={key}")
	listRows := func(entity string) [][]byte { return [][]byte{kv.AppendRowKey(nil, entity, "rows", "key")} }
	require.Equal(t, []schema.Access{{"a:1", listRows("a:1")}, {"b:x/1", listRows("b:x/1")}, {"c:ke", [][]byte{}}},
		resolveWithCalls(t, `{"id":"1","key":"key"}`, a, b, newCallingManifest("c")))
	require.Len(t, resolveWithCalls(t, `{"id":"1","key":""}`, a, b, newCallingManifest("c")), 2)
	require.Len(t, resolveWithCalls(t, `{"id":"1","key":"key"}`, a), 1)

	cyclic := addCallDeclaration(newCallingManifest("b", "a"), "id={id}")
	require.Len(t, resolveWithCalls(t, `{"id":"1","key":""}`, a, cyclic), schema.MaxEntityDeclarations)
}

func TestCompileRefusesInvalidImportsAndCalls(t *testing.T) {
	for expectedError, change := range map[string]func(*wire.Manifest, *wire.CallDeclaration){
		"its own handler":         func(m *wire.Manifest, _ *wire.CallDeclaration) { m.Module = "b" },
		"declared twice":          func(m *wire.Manifest, _ *wire.CallDeclaration) { m.Imports[1] = m.Imports[0] },
		"import is not declared":  func(_ *wire.Manifest, c *wire.CallDeclaration) { c.ImportName = "b/other" },
		"follows 0 entities":      func(_ *wire.Manifest, c *wire.CallDeclaration) { c.EntityCount = 0 },
		"of the import's request": func(_ *wire.Manifest, c *wire.CallDeclaration) { c.Arguments[0].FieldPath = "x" },
		"field of the request":    func(_ *wire.Manifest, c *wire.CallDeclaration) { c.Arguments[0].Template = "{x}" },
	} {
		manifest := addCallDeclaration(newCallingManifest("a", "b", "c"), "id={id}")
		change(manifest, manifest.Handlers[0].Calls[0])
		_, err := schema.Compile(manifest)
		require.ErrorContains(t, err, expectedError)
	}
}
