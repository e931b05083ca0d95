package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/sdk/limits"
)

const (
	// MaxPayloadBytes bounds a request, both as JSON and in binary form.
	MaxPayloadBytes = limits.MaxRequestBytes
	// maxHintKeyBytes bounds the row keys that Resolve returns. Declared rows
	// are hints, so leaving one out changes no result.
	maxHintKeyBytes    = 1024
	maxTextChunkBytes  = 4096
	maxEntityNameBytes = MaxNameBytes + 1 + placement.MaxEntityIDBytes
)

// Handler is a validated handler.
type Handler struct {
	*wire.Handler
	// Index identifies the handler to the guest.
	Index int

	request  []compiledField
	entities []entityTemplate
	calls    []callTemplate
	// capturePaths names the request's fields that the templates use, by their index into captures.
	capturePaths []string
	rowCount     int
}

type entityTemplate struct {
	// name expands to "type:id".
	name    template
	rowKeys []template
}

// Access is a declared entity, "type:id", with the rows that the handler expects to read.
type Access struct {
	Entity string
	Rows   []RowKey
}

// RowKey names one row of an entity.
type RowKey struct{ Table, Key string }

// Resolve validates that payload is a canonical request, and returns one Access
// for each of h's own entity declarations, in order; two of them may name the same entity.
// The result does not alias payload.
func (h *Handler) Resolve(payload []byte) ([]Access, error) {
	resolver := Resolver{accesses: make([]Access, 0, len(h.entities)), rows: make([]RowKey, 0, h.rowCount)}
	return resolver.Resolve(h, payload)
}

// Resolver resolves many requests with few allocations.
type Resolver struct {
	// text is never overwritten, so the strings of an Access stay valid.
	text     strings.Builder
	accesses []Access
	rows     []RowKey
	// arguments is a stack with the captures of each callee that is being expanded.
	arguments []captures
}

// Reset invalidates the slices that Resolve has returned.
func (r *Resolver) Reset() { r.accesses, r.rows = r.accesses[:0], r.rows[:0] }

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
	r.reserveText(h.getExpandedLength(&captured))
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

func (r *Resolver) reserveText(length int) {
	if r.text.Cap()-r.text.Len() < length {
		length = max(length, min(2*r.text.Cap(), maxTextChunkBytes))
		r.text.Reset()
		r.text.Grow(length)
	}
}

// addAccess expands one entity declaration, without the rows whose keys use a capture in unknown.
func (r *Resolver) addAccess(h *Handler, entityIndex int, captured *captures, unknown captureSet) error {
	entity, declaration := &h.entities[entityIndex], h.Entities[entityIndex]
	name := entity.name.expand(&r.text, captured)
	if err := placement.ValidateEntityID(name[len(declaration.EntityType)+1:]); err != nil {
		return err
	}
	firstRow := len(r.rows)
	for rowIndex, key := range entity.rowKeys {
		if key.getLength(captured) <= maxHintKeyBytes && !key.usesAny(unknown) {
			r.rows = append(r.rows, RowKey{declaration.Rows[rowIndex].Table, key.expand(&r.text, captured)})
		}
	}
	r.accesses = append(r.accesses, Access{Entity: name, Rows: slices.Clip(r.rows[firstRow:])})
	return nil
}

// getExpandedLength bounds the text that a valid request expands to.
func (h *Handler) getExpandedLength(captured *captures) int {
	length := 0
	for _, entity := range h.entities {
		length += min(entity.name.getLength(captured), maxEntityNameBytes)
		for _, key := range entity.rowKeys {
			length += min(key.getLength(captured), maxHintKeyBytes)
		}
	}
	return length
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
		h.rowCount += len(entity.rowKeys)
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
	for _, row := range declaration.Rows {
		if module.GetTables(declaration.EntityType)[row.GetTable()] == nil {
			return entity, fmt.Errorf("table %.64q is not declared", row.GetTable())
		}
		key, err := h.compileTemplate(row.KeyTemplate)
		if err != nil {
			return entity, err
		}
		entity.rowKeys = append(entity.rowKeys, key)
	}
	return entity, nil
}
