package core

import (
	"bytes"
	"errors"

	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// checkActiveHandler applies the rules that only the home's active version can:
// the sender may have encoded command with a catalog of any age.
func (t *ModuleTable) checkActiveHandler(command *wire.Command, handler *schema.Handler) Result {
	if handler.HiddenFromClients {
		return newRefusal(wire.Code_CODE_NOT_FOUND, "only a module can send command %s", handler.Name)
	}
	err := handler.CheckPresence(command.FieldPresence)
	if err == nil {
		return Result{}
	}
	if unknown, isUnknown := errors.AsType[*schema.UnknownFieldError](err); isUnknown {
		for _, version := range t.listCompiledVersions() {
			other := version.GetHandler(command.Handler)
			if other == nil || version.Manifest.Module != command.Module {
				continue
			}
			if described := unknown.Describe(other); described != nil {
				return newRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", described)
			}
		}
	}
	return newRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", err)
}

func (t *ModuleTable) listCompiledVersions() (versions []*moduleVersion) {
	var codeHashes [][]byte
	t.store.Scan([]byte{manifestPrefix}, []byte{manifestPrefix + 1}, func(key, _ []byte) bool {
		codeHashes = append(codeHashes, bytes.Clone(key[1:]))
		return true
	})
	for _, codeHash := range codeHashes {
		if version := t.getVersion(codeHash); version != nil {
			versions = append(versions, version)
		}
	}
	return versions
}
