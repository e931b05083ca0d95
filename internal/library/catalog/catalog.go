// Package catalog converts requests and results with the manifests of the
// deployed modules. Nodes and clients share it, so both accept the same requests.
package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// ErrUnrepresentableResult marks a result that JSON cannot carry unchanged. Only protocol version 1 commits one.
var ErrUnrepresentableResult = errors.New("the handler succeeded, but its result has no JSON form")

// Error refuses a request before it is sent anywhere.
type Error struct {
	Code    wire.Code
	Message string
}

func (e *Error) Error() string { return e.Message }

func newError(code wire.Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Catalog is a compiled wire.Catalog. It is immutable and safe for concurrent use.
type Catalog struct {
	source *wire.Catalog
	// modules lists each module's versions, the active one first and the rest
	// newest first. The list is empty until a version is active.
	modules map[string][]moduleVersion
	// versions is indexed by code hash.
	versions map[string]*schema.Module
}

type moduleVersion struct {
	*schema.Module
	codeHash []byte
}

// Compile validates source, which must not change afterwards.
func Compile(source *wire.Catalog) (*Catalog, error) {
	catalog := &Catalog{source: source, modules: map[string][]moduleVersion{}, versions: map[string]*schema.Module{}}
	for _, module := range source.GetModules() {
		var versions []moduleVersion
		for _, version := range slices.Backward(module.Versions) {
			compiled, err := schema.Compile(version.Manifest)
			if err != nil {
				return nil, fmt.Errorf("version %x of module %s: %w", version.CodeHash, module.Name, err)
			}
			catalog.versions[string(version.CodeHash)] = compiled
			if bytes.Equal(version.CodeHash, module.ActiveCodeHash) {
				versions = slices.Insert(versions, 0, moduleVersion{compiled, version.CodeHash})
			} else if len(module.ActiveCodeHash) > 0 {
				versions = append(versions, moduleVersion{compiled, version.CodeHash})
			}
		}
		catalog.modules[module.Name] = versions
	}
	return catalog, nil
}

// GetWireCatalog returns the catalog's source, which the caller must not change.
func (c *Catalog) GetWireCatalog() *wire.Catalog { return c.source }

// IsNewer reports whether candidate is a later catalog than c. Any catalog is later than a nil one.
func (c *Catalog) IsNewer(candidate *wire.Catalog) bool {
	if c == nil || c.source == nil || candidate == nil {
		return candidate != nil
	}
	if candidate.Epoch != c.source.GetEpoch() {
		return candidate.Epoch > c.source.GetEpoch()
	}
	return candidate.LogIndex > c.source.GetLogIndex()
}

// GetVersion returns the version with codeHash, or nil. c may be nil.
func (c *Catalog) GetVersion(codeHash []byte) *schema.Module {
	if c == nil {
		return nil
	}
	return c.versions[string(codeHash)]
}

// HasHandler reports whether any version of module has handler. c may be nil.
func (c *Catalog) HasHandler(module, handler string) bool {
	return c != nil && slices.ContainsFunc(c.modules[module], func(version moduleVersion) bool { return version.GetHandler(handler) != nil })
}

// BuildCommand converts a JSON request. Its error is an *Error; c may be nil.
//
// The catalog may be stale, and a retry must reach its dedup record after a
// deployment, so any version that accepts the request serves: all encode it
// identically. The partition then applies its own active version's rules.
func (c *Catalog) BuildCommand(id []byte, module, handler string, json []byte) (*wire.Command, error) {
	command, _, err := c.EncodeCommand(id, module, handler, json)
	return command, err
}

// EncodeCommand is BuildCommand with the value of wire.Request.EncodingCodeHash.
func (c *Catalog) EncodeCommand(id []byte, module, handler string, json []byte) (command *wire.Command, codeHash []byte, err error) {
	request, refusal := c.encodeWithAnyVersion(module, wire.HandlerKind_HANDLER_KIND_COMMAND, handler, json)
	if refusal != nil {
		return nil, nil, refusal
	}
	command = &wire.Command{Id: id, Module: module, Handler: handler, Payload: request.payload, Home: request.home, FieldPresence: request.presence}
	return command, request.codeHash, nil
}

// BuildQuery is BuildCommand for a query.
func (c *Catalog) BuildQuery(module, handler string, json []byte) (*wire.Query, error) {
	query, _, err := c.EncodeQuery(module, handler, json)
	return query, err
}

// EncodeQuery is EncodeCommand for a query.
func (c *Catalog) EncodeQuery(module, handler string, json []byte) (query *wire.Query, codeHash []byte, err error) {
	request, refusal := c.encodeWithAnyVersion(module, wire.HandlerKind_HANDLER_KIND_QUERY, handler, json)
	if refusal != nil {
		return nil, nil, refusal
	}
	return &wire.Query{Module: module, Handler: handler, Payload: request.payload, Home: request.home, FieldPresence: request.presence}, request.codeHash, nil
}

type encodedRequest struct {
	payload, presence, codeHash []byte
	home                        string
}

// encodeWithAnyVersion returns the active version's error if no version accepts json.
func (c *Catalog) encodeWithAnyVersion(module string, kind wire.HandlerKind, handler string, json []byte) (encodedRequest, *Error) {
	versions, firstErr := c.getVersions(module)
	for _, version := range versions {
		request, err := encodeRequest(version.Module, kind, handler, json)
		if err == nil {
			request.codeHash = version.codeHash
			return request, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return encodedRequest{}, firstErr
}

// DecodeResult converts a handler's result to JSON with the version that produced it.
func (c *Catalog) DecodeResult(codeHash []byte, handler string, result []byte) ([]byte, error) {
	version := c.GetVersion(codeHash)
	if version == nil || version.GetHandler(handler) == nil {
		return nil, fmt.Errorf("catalog has no handler %s with code hash %x", handler, codeHash)
	}
	fields := version.GetHandler(handler).Result
	json, err := schema.DecodeToJSON(fields, result)
	if err == nil && bytes.Contains(json, []byte("\uFFFD")) {
		err = schema.CheckRepresentable(fields, result)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnrepresentableResult, err)
	}
	return json, nil
}

func (c *Catalog) getVersions(module string) ([]moduleVersion, *Error) {
	if c == nil || c.source == nil {
		return nil, newError(wire.Code_CODE_UNAVAILABLE, "the module catalog is not loaded yet")
	}
	versions, found := c.modules[module]
	if !found {
		return nil, newError(wire.Code_CODE_NOT_FOUND, "module %.64q is not deployed", module)
	}
	if len(versions) == 0 {
		return nil, newError(wire.Code_CODE_UNAVAILABLE, "the first deployment of module %s is in progress", module)
	}
	return versions, nil
}

var kindNames = map[wire.HandlerKind]string{
	wire.HandlerKind_HANDLER_KIND_COMMAND: "command",
	wire.HandlerKind_HANDLER_KIND_QUERY:   "query",
}

var resolverPool = sync.Pool{New: func() any { return &schema.Resolver{} }}

func encodeRequest(version *schema.Module, kind wire.HandlerKind, name string, json []byte) (encodedRequest, *Error) {
	handler := version.GetHandler(name)
	if handler == nil || handler.Kind != kind {
		return encodedRequest{}, newError(wire.Code_CODE_NOT_FOUND, "module %s has no %s %.64q", version.Manifest.Module, kindNames[kind], name)
	}
	if len(json) > schema.MaxPayloadBytes {
		return encodedRequest{}, newError(wire.Code_CODE_TOO_LARGE, "request has %d bytes, expected at most %d", len(json), schema.MaxPayloadBytes)
	}
	payload, presence, err := schema.EncodeRequest(handler.Request, json)
	if err != nil {
		return encodedRequest{}, newError(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	if len(payload) > schema.MaxPayloadBytes {
		return encodedRequest{}, newError(wire.Code_CODE_TOO_LARGE, "request has %d bytes in binary form, expected at most %d", len(payload), schema.MaxPayloadBytes)
	}
	resolver := resolverPool.Get().(*schema.Resolver)
	defer resolverPool.Put(resolver)
	resolver.Reset()
	accesses, err := resolver.Resolve(handler, payload)
	if err != nil {
		return encodedRequest{}, newError(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	return encodedRequest{payload: payload, presence: presence, home: strings.Clone(accesses[0].Entity)}, nil
}
