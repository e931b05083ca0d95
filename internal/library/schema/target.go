package schema

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Target is a validated command that a module sends.
type Target struct {
	*wire.Target
	// Presence names every field of the sender's request.
	Presence []byte
	// ControlledJob is nil unless the target starts and cancels that job. It then has no handler.
	ControlledJob *Job
}

// GetTarget returns the target with name, "module/handler", or nil.
func (m *Module) GetTarget(name string) *Target { return m.targets[name] }

func formatTarget(target *wire.Target) string { return target.GetModule() + "/" + target.GetHandler() }

func (m *Module) addTargets() error {
	m.targets = map[string]*Target{}
	for _, target := range m.Manifest.Targets {
		name := formatTarget(target)
		_, err := compileStruct(target.GetRequest(), 1)
		if err = errors.Join(validateName(target.GetModule()), validateName(target.GetHandler()), err); err == nil && m.targets[name] != nil {
			err = errors.New("name is declared twice")
		}
		if err == nil && target.Module == m.Manifest.Module && m.findControlledJob(target) == nil {
			err = checkTarget(target, m.Manifest, true)
		}
		if err != nil {
			return fmt.Errorf("target %.129q: %w", name, err)
		}
		m.targets[name] = &Target{target, EncodeDeclaredPresence(target.Request), m.findControlledJob(target)}
	}
	return nil
}

// checkSends compares candidate, as a sender and as a receiver, with each version of another module.
func checkSends(candidate *wire.Manifest, other *wire.CatalogModule) error {
	for _, version := range other.Versions {
		for _, pair := range [][2]*wire.Manifest{{candidate, version.Manifest}, {version.Manifest, candidate}} {
			sender, receiver := pair[0], pair[1]
			for _, target := range sender.Targets {
				if target.Module != receiver.Module {
					continue
				}
				if err := checkTarget(target, receiver, bytes.Equal(version.CodeHash, other.ActiveCodeHash)); err != nil {
					return fmt.Errorf("incompatible with version %.6x of module %s: %s sends %s: %w",
						version.CodeHash, other.Name, sender.Module, formatTarget(target), err)
				}
			}
		}
	}
	return nil
}

// checkTarget requires that sender and receiver agree on the fields that both have and, if mustAccept, that receiver can run the send.
func checkTarget(target *wire.Target, receiver *wire.Manifest, mustAccept bool) error {
	index := slices.IndexFunc(receiver.Handlers, func(handler *wire.Handler) bool {
		return handler.Name == target.Handler && handler.Kind == wire.HandlerKind_HANDLER_KIND_COMMAND
	})
	switch {
	case index < 0 && mustAccept:
		return errors.New("the receiver has no such command")
	case index < 0:
		return nil
	}
	request := receiver.Handlers[index].Request
	if err := checkFields(target.Request, request, false); err != nil || !mustAccept {
		return err
	}
	return checkSentFields(target.Request, request)
}

func checkSentFields(sent, accepted []*wire.Field) error {
	findNumber := func(fields []*wire.Field, number uint32) int {
		return slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Number == number })
	}
	for _, field := range accepted {
		if !field.Optional && findNumber(sent, field.Number) < 0 {
			return prefixPath(field.Name, errors.New("is required by the receiver, but not sent"))
		}
	}
	for _, field := range sent {
		index := findNumber(accepted, field.Number)
		if index < 0 {
			return prefixPath(field.Name, errors.New("is sent, but unknown to the receiver"))
		}
		if err := checkSentFields(field.Fields, accepted[index].Fields); err != nil {
			return prefixPath(field.Name, err)
		}
	}
	return nil
}
