package schema

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/sdk/limits"
)

const (
	// MaxPayloadBytes bounds a request, both as JSON and in binary form.
	MaxPayloadBytes = limits.MaxRequestBytes
	// maxHintKeyBytes bounds the row keys that Resolve returns. Declared rows
	// are hints, so leaving one out changes no result.
	maxHintKeyBytes = 1024
	// typicalKeyBytes sizes the first buffer of a Resolver.
	typicalKeyBytes = 64
	// maxReusedTextBytes bounds the buffer that Reset keeps.
	maxReusedTextBytes = 256 << 10
	maxEntityNameBytes = MaxNameBytes + 1 + placement.MaxEntityIDBytes
)

// Handler is a validated handler.
type Handler struct {
	*wire.Handler
	// Index identifies the handler to the guest.
	Index int
	// IsJobVisit is true if only the runs of a job can run the handler.
	IsJobVisit bool

	request  []compiledField
	entities []entityTemplate
	calls    []callTemplate
	// capturePaths names the request's fields that the templates use, by their index into captures.
	capturePaths []string
	rowCount     int
	// tenantTags lead to the tenant field, from the outermost struct on.
	tenantTags []uint64
}

// entityTemplate is the compiled plan of one entity declaration.
type entityTemplate struct {
	// name expands to "type:id", in which the ID begins at idOffset.
	name     template
	idOffset int
	rows     []rowTemplate
}

type rowTemplate struct {
	// infix is what a store key has between the entity and the row's key.
	infix string
	key   template
}

// Access is a declared entity, "type:id", with the rows that the handler expects to read.
type Access struct {
	Entity string
	// RowKeys are results of kv.AppendRowKey.
	RowKeys [][]byte
}

// Resolve validates that payload is a canonical request, and returns one Access
// for each of h's own entity declarations, in order; two of them may name the same entity.
// The result does not alias payload.
func (h *Handler) Resolve(payload []byte) ([]Access, error) {
	resolver := Resolver{
		text:     make([]byte, 0, typicalKeyBytes*(len(h.entities)+h.rowCount)),
		accesses: make([]Access, 0, len(h.entities)), rowKeys: make([][]byte, 0, h.rowCount),
	}
	return resolver.Resolve(h, payload)
}

// Resolver resolves many requests without allocating.
type Resolver struct {
	// text has the entities and the row keys. Only Reset overwrites it.
	text     []byte
	accesses []Access
	rowKeys  [][]byte
	// arguments is a stack with the captures of each callee that is being expanded.
	arguments []captures
}

// Reset invalidates what Resolve has returned, including the strings.
func (r *Resolver) Reset() {
	if cap(r.text) > maxReusedTextBytes {
		*r = Resolver{}
	}
	r.text, r.accesses, r.rowKeys = r.text[:0], r.accesses[:0], r.rowKeys[:0]
}

// ListRowKeys returns the row keys of every Access since the last Reset.
func (r *Resolver) ListRowKeys() [][]byte { return r.rowKeys }

// ValidateRequest checks that payload is a canonical request.
func (h *Handler) ValidateRequest(payload []byte) error { return h.captureFields(payload, &captures{}) }

func (h *Handler) captureFields(payload []byte, captured *captures) error {
	if len(payload) > MaxPayloadBytes {
		return fmt.Errorf("request has %d bytes, expected at most %d", len(payload), MaxPayloadBytes)
	}
	return validateStruct(h.request, payload, captured)
}

// Resolve is Handler.Resolve in the Resolver's memory.
func (r *Resolver) Resolve(h *Handler, payload []byte) ([]Access, error) {
	return r.ResolveWithCalls(h, payload, nil)
}

// ResolveWithCalls also returns the entities of the calls that h declares, up to MaxEntityDeclarations
// in all. linkage is nil, or has the module of h first.
func (r *Resolver) ResolveWithCalls(h *Handler, payload []byte, linkage Linkage) ([]Access, error) {
	var captured captures
	if err := h.captureFields(payload, &captured); err != nil {
		return nil, err
	}
	firstAccess, expansion := len(r.accesses), callExpansion{linkage, MaxEntityDeclarations - len(h.entities)}
	for index := range h.entities {
		if err := r.addAccess(h, index, &captured, 0); err != nil {
			declaration := h.Entities[index]
			return nil, fmt.Errorf("%s entity %s: %w", declaration.EntityType, declaration.IdTemplate, err)
		}
		if linkage != nil {
			r.expandCalls(&expansion, h, 0, index+1, &captured, 0)
		}
	}
	return slices.Clip(r.accesses[firstAccess:]), nil
}

// addAccess expands one entity declaration, without the rows whose keys use a capture in unknown.
func (r *Resolver) addAccess(h *Handler, entityIndex int, captured *captures, unknown captureSet) error {
	entity := &h.entities[entityIndex]
	if length := entity.name.getLength(captured); length > maxEntityNameBytes {
		return placement.ValidateEntityIDLength(length - entity.idOffset)
	}
	// The first row key begins with the entity's name, and the others copy that beginning.
	start, firstRow := len(r.text), len(r.rowKeys)
	text := entity.name.appendText(append(r.text, kv.RowPrefix), captured)
	prefix := text[start:]
	name := unsafe.String(&prefix[1], len(prefix)-1)
	if err := placement.ValidateEntityID(name[entity.idOffset:]); err != nil {
		return err
	}
	for index := range entity.rows {
		row := &entity.rows[index]
		if row.key.getLength(captured) > maxHintKeyBytes || unknown != 0 && row.key.usesAny(unknown) {
			continue
		}
		if len(r.rowKeys) > firstRow {
			start, text = len(text), append(text, prefix...)
		}
		text = row.key.appendText(append(text, row.infix...), captured)
		r.rowKeys = append(r.rowKeys, text[start:len(text):len(text)])
	}
	r.text, r.accesses = text, append(r.accesses, Access{Entity: name, RowKeys: slices.Clip(r.rowKeys[firstRow:])})
	return nil
}

func (h *Handler) compileEntities(module *Module) error {
	if len(h.Entities) == 0 || len(h.Entities) > MaxEntityDeclarations {
		return fmt.Errorf("declares %d entities, expected 1 to %d", len(h.Entities), MaxEntityDeclarations)
	}
	for _, declaration := range h.Entities {
		entity, err := h.compileEntity(module, declaration)
		if err != nil {
			return fmt.Errorf("entity %.64q: %w", declaration.GetEntityType(), err)
		}
		h.entities = append(h.entities, entity)
		h.rowCount += len(entity.rows)
	}
	return h.compileCalls(module)
}

func (h *Handler) compileEntity(module *Module, declaration *wire.EntityDeclaration) (entity entityTemplate, err error) {
	switch {
	case !module.HasEntityType(declaration.GetEntityType()):
		return entity, errors.New("entity type is not declared")
	case declaration.IdTemplate == "":
		return entity, errors.New("ID template is empty")
	case len(declaration.Rows) > MaxRowDeclarations:
		return entity, fmt.Errorf("declares %d rows, expected at most %d", len(declaration.Rows), MaxRowDeclarations)
	}
	if entity.name, err = h.compileTemplate(declaration.IdTemplate); err != nil {
		return entity, err
	}
	entity.name[0].literal = placement.FormatEntity(declaration.EntityType, entity.name[0].literal)
	entity.idOffset = len(placement.FormatEntity(declaration.EntityType, ""))
	for _, row := range declaration.Rows {
		if module.GetTables(declaration.EntityType)[row.GetTable()] == nil {
			return entity, fmt.Errorf("table %.64q is not declared", row.GetTable())
		}
		key, err := h.compileTemplate(row.KeyTemplate)
		if err != nil {
			return entity, err
		}
		entity.rows = append(entity.rows, rowTemplate{string(kv.AppendRowKey(nil, "", row.Table, "")[1:]), key})
	}
	return entity, nil
}
