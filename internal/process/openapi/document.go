// Package openapi describes a module's commands and queries as an OpenAPI 3.0 document.
package openapi

import (
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// sharedComponents are the components that no manifest changes.
//
//go:embed components.json
var sharedComponents []byte

type object = map[string]any

// BuildDocument returns the JSON document of a module version, whose manifest schema.Compile accepts.
func BuildDocument(manifest *wire.Manifest, codeHash []byte) ([]byte, error) {
	var components map[string]object
	if err := json.Unmarshal(sharedComponents, &components); err != nil {
		return nil, fmt.Errorf("parse components.json: %w", err)
	}
	paths := object{}
	for _, handler := range manifest.Handlers {
		if handler.Kind == wire.HandlerKind_HANDLER_KIND_CALLBACK || handler.HiddenFromClients {
			continue
		}
		components["schemas"][handler.Name+"_request"] = describeStruct(handler.Request, directionRequest)
		components["schemas"][handler.Name+"_result"] = describeStruct(handler.Result, directionResult)
		collection, operation := describeOperation(handler)
		paths[fmt.Sprintf("/v1/%s/%s/%s", collection, manifest.Module, handler.Name)] = object{"post": operation}
	}
	if err := addJobs(manifest, paths, components["schemas"]); err != nil {
		return nil, err
	}
	return json.Marshal(orderedObject{
		{"openapi", "3.0.3"},
		{"info", object{
			"title":       manifest.Module,
			"version":     hex.EncodeToString(codeHash),
			"description": "The commands and queries of a Quorate module. The version is its code hash.",
		}},
		{"security", []object{{"token": []string{}}}},
		{"paths", paths},
		{"components", components},
	})
}

// describeOperation returns the path segment of handler's kind, and its operation.
func describeOperation(handler *wire.Handler) (collection string, operation object) {
	properties := orderedObject{
		{"result", newReference("schemas", handler.Name+"_result")},
		{"rejection", newReference("schemas", "Rejection")},
		{"result_error", object{"type": "string"}},
		{"session_token", object{"type": "string"}},
	}
	required := []string{"session_token"}
	success := object{"description": "The handler has run. The body has either result or rejection."}
	collection, kindParameter := "queries", "Consistency"
	if handler.Kind == wire.HandlerKind_HANDLER_KIND_COMMAND {
		collection, kindParameter = "commands", "IdempotencyKey"
		properties, required = append(properties, member{"receipt", newReference("schemas", "Receipt")}), append(required, "receipt")
		success["headers"] = object{"Idempotent-Replayed": newReference("headers", "Replayed")}
	}
	success["content"] = describeContent(object{
		"type": "object", "properties": properties, "required": required,
		"oneOf": []object{
			{"required": []string{"result"}}, {"required": []string{"rejection"}}, {"required": []string{"result_error"}},
		},
	})
	return collection, object{
		"operationId": handler.Name,
		"tags":        []string{collection},
		"parameters": []object{
			newReference("parameters", kindParameter), newReference("parameters", "SessionToken"),
			newReference("parameters", "Priority"), newReference("parameters", "Traceparent"),
		},
		"requestBody": object{"required": true, "content": describeContent(newReference("schemas", handler.Name+"_request"))},
		"responses":   object{"200": success, "default": newReference("responses", "Problem")},
	}
}

func describeContent(schema object) object {
	return object{"application/json": object{"schema": schema}}
}

func newReference(section, name string) object {
	return object{"$ref": "#/components/" + section + "/" + name}
}
