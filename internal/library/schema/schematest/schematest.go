// Package schematest builds manifests for tests.
package schematest

import "github.com/nivara-health/quorate/internal/contract/wire"

// ClaimJSON is a valid request of the submit command.
const ClaimJSON = `{"claim_id":"C-000001","member_id":"r01/M17","provider_id":"r02/P3","service_date":"2027-01-05",` +
	`"lines":[{"procedure_code":"99213","billed_cents":12500},{"procedure_code":"80053","billed_cents":4200}]}`

// NewString returns a required string field.
func NewString(number uint32, name string) *wire.Field {
	return &wire.Field{Number: number, Name: name, Kind: wire.FieldKind_FIELD_KIND_STRING}
}

// NewInt returns a required int64 field.
func NewInt(number uint32, name string) *wire.Field {
	return &wire.Field{Number: number, Name: name, Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64}
}

// NewOptional makes field optional and returns it.
func NewOptional(field *wire.Field) *wire.Field {
	field.Optional = true
	return field
}

// NewManifest returns the module "claims": the command "submit" and the query
// "get", whose results have the fields of their requests, and a callback.
func NewManifest() *wire.Manifest {
	newClaimFields := func() []*wire.Field {
		return []*wire.Field{
			NewString(1, "claim_id"), NewString(2, "member_id"), NewString(3, "provider_id"), NewString(4, "service_date"),
			{Number: 5, Name: "lines", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Repeated: true, Fields: []*wire.Field{
				NewString(1, "procedure_code"), NewInt(2, "billed_cents"),
			}},
		}
	}
	return &wire.Manifest{
		Module: "claims",
		Handlers: []*wire.Handler{
			{
				Name: "submit", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, Request: newClaimFields(), Result: newClaimFields(),
				Entities: []*wire.EntityDeclaration{
					{EntityType: "member", IdTemplate: "{member_id}", Rows: []*wire.RowDeclaration{
						{Table: "totals", KeyTemplate: "y{service_date:4}"}, {Table: "claims", KeyTemplate: "{claim_id}"},
					}},
					{EntityType: "provider", IdTemplate: "{provider_id}", Rows: []*wire.RowDeclaration{{Table: "ledger"}}},
				},
			},
			{
				Name: "get", Kind: wire.HandlerKind_HANDLER_KIND_QUERY,
				Request: []*wire.Field{NewString(1, "member_id")}, Result: []*wire.Field{NewString(1, "member_id")},
				Entities: []*wire.EntityDeclaration{{EntityType: "member", IdTemplate: "{member_id}"}},
			},
			{Name: "record", Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK},
		},
		EntityTypes: []*wire.EntityType{
			{Name: "member", Tables: []*wire.Table{{Name: "totals", Row: []*wire.Field{NewInt(1, "paid_cents")}}, {Name: "claims"}}},
			{Name: "provider", Tables: []*wire.Table{{Name: "ledger"}}},
		},
		Effects: []*wire.Effect{{Name: "payout", Gateway: "bank", Callback: "record", Payload: []*wire.Field{NewInt(1, "amount_cents")}}},
	}
}

// NewManifestWithNote is NewManifest with the optional request field "note" in the command "submit".
func NewManifestWithNote() *wire.Manifest {
	manifest := NewManifest()
	manifest.Handlers[0].Request = append(manifest.Handlers[0].Request, NewOptional(NewString(6, "note")))
	return manifest
}

// GetCodeHash returns the code hash that NewCatalog gives the version at index.
func GetCodeHash(index int) []byte {
	hash := make([]byte, 32)
	hash[0] = byte(index + 1)
	return hash
}

// NewCatalog returns a catalog with the versions of one module, of which the last is active.
func NewCatalog(versions ...*wire.Manifest) *wire.Catalog {
	module := &wire.CatalogModule{Name: versions[0].Module, ActiveCodeHash: GetCodeHash(len(versions) - 1)}
	for index, manifest := range versions {
		module.Versions = append(module.Versions, &wire.ModuleVersion{CodeHash: GetCodeHash(index), Manifest: manifest})
	}
	return &wire.Catalog{Epoch: 1, LogIndex: uint64(len(versions)), Modules: []*wire.CatalogModule{module}}
}
