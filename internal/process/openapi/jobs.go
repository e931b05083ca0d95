package openapi

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// jobSchemas are the documents of the routes of jobs.
//
//go:embed job_schemas.json
var jobSchemas []byte

// addJobs adds the routes of the module's jobs. An operation's ID has a dot, so that it differs from every handler's.
func addJobs(manifest *wire.Manifest, paths, schemas object) error {
	if len(manifest.Jobs) == 0 {
		return nil
	}
	var added object
	if err := json.Unmarshal(jobSchemas, &added); err != nil {
		return fmt.Errorf("parse job_schemas.json: %w", err)
	}
	maps.Copy(schemas, added)
	for _, job := range manifest.Jobs {
		path := fmt.Sprintf("/v1/jobs/%s/%s/{job_id}", manifest.Module, job.Name)
		paths[path] = object{"get": describeJobOperation(job.Name+".get", "monitor", newReference("schemas", "Job"))}
		paths[path+"/failures"] = object{"get": describeJobOperation(job.Name+".list_failures", "admin", newReference("schemas", "JobFailureList"))}
		for _, action := range []string{"pause", "resume", "cancel", "cancel-run"} {
			paths[path+"/"+action] = object{"post": describeJobOperation(
				job.Name+"."+strings.ReplaceAll(action, "-", "_"), "admin", object{"type": "object"}, newReference("parameters", "IdempotencyKey"))}
		}
	}
	return nil
}

func describeJobOperation(operationID, role string, result object, headers ...object) object {
	return object{
		"operationId": operationID,
		"tags":        []string{"jobs"},
		"description": "It needs the role " + role + ".",
		"parameters": append(headers,
			object{"name": "job_id", "in": "path", "required": true, "schema": object{"type": "string"}},
			object{"name": "tenant", "in": "query", "description": "The tenant that has started the job, if any.", "schema": object{"type": "string"}}),
		"responses": object{"200": object{"description": "Success.", "content": describeContent(result)}, "default": newReference("responses", "Problem")},
	}
}
