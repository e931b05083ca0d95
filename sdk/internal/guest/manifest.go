package guest

import "github.com/nivara-health/quorate/sdk/internal/codec"

// message is an encoded Protocol Buffers message. The field numbers in this
// file are those of internal/contract/wire/module.proto.
type message []byte

func (m message) addNumber(fieldNumber, value uint64) message {
	if value == 0 {
		return m
	}
	return codec.AppendVarint(codec.AppendVarint(m, fieldNumber<<3), value)
}

func (m message) addBool(fieldNumber uint64, value bool) message {
	if !value {
		return m
	}
	return m.addNumber(fieldNumber, 1)
}

func (m message) addString(fieldNumber uint64, value string) message {
	if value == "" {
		return m
	}
	return m.addMessage(fieldNumber, message(value))
}

func (m message) addMessage(fieldNumber uint64, value message) message {
	return append(codec.AppendVarint(codec.AppendVarint(m, fieldNumber<<3|2), uint64(len(value))), value...)
}

func (m message) addFields(fieldNumber uint64, plan *codec.Plan) message {
	if plan == nil {
		return m
	}
	for _, field := range plan.Fields {
		encoded := message{}.addNumber(1, field.Number).addString(2, field.Name).addNumber(3, uint64(field.Kind)).
			addBool(4, field.Repeated).addBool(5, field.Optional)
		if field.Kind == codec.KindInt || field.Kind == codec.KindUint || field.Kind == codec.KindFloat {
			encoded = encoded.addNumber(6, 8*uint64(field.Size))
		}
		m = m.addMessage(fieldNumber, encoded.addFields(7, field.Struct).addBool(8, field.Nonzero))
	}
	return m
}

func (m message) addRows(fieldNumber uint64, rows []RowDeclaration) message {
	for _, row := range rows {
		m = m.addMessage(fieldNumber, message{}.addString(1, row.Table).addString(2, row.KeyTemplate))
	}
	return m
}

func (m message) addUpdate(fieldNumber uint64, update *RowUpdate) message {
	if update == nil {
		return m
	}
	encoded := message{}.addRows(1, update.Rows)
	for _, condition := range update.Conditions {
		encoded = encoded.addMessage(2, message(condition))
	}
	for _, assignment := range update.Assignments {
		encoded = encoded.addMessage(3, message(assignment))
	}
	return m.addMessage(fieldNumber, encoded.addBool(4, true))
}

// EncodeManifest returns the program's encoded Manifest.
func (p *Program) EncodeManifest() []byte {
	manifest := message{}.addString(1, p.Name)
	for index := range p.Handlers {
		manifest = manifest.addMessage(2, encodeHandler(&p.Handlers[index]))
	}
	for _, entityType := range p.EntityTypes {
		encoded := message{}.addString(1, entityType.Name)
		for _, table := range entityType.Tables {
			encoded = encoded.addMessage(2, message{}.addString(1, table.Name).addFields(2, table.Row).
				addNumber(10, uint64(table.Kind)))
		}
		for _, timer := range entityType.Timers {
			encoded = encoded.addString(10, timer)
		}
		for _, effect := range entityType.Effects {
			encoded = encoded.addString(11, effect.Name)
		}
		manifest = manifest.addMessage(3, encoded)
	}
	for _, effect := range p.Effects {
		manifest = manifest.addMessage(4, message{}.addString(1, effect.Name).addString(2, effect.Gateway).
			addFields(3, effect.Payload).addString(4, effect.Callback).addString(30, effect.LostPaymentHandler).
			addUpdate(40, effect.AppliedUpdate).addNumber(50, effect.LookupAfterNanos).addNumber(51, effect.ReturnPeriodNanos))
	}
	for _, target := range p.Targets {
		manifest = manifest.addMessage(5, message{}.addString(1, target.Module).addString(2, target.Handler).addFields(3, target.Request))
	}
	for _, name := range p.Dropped {
		manifest = manifest.addString(20, name)
	}
	for _, name := range p.Required {
		manifest = manifest.addString(21, name)
	}
	return manifest.addImports(p.Imports).addExpiries(p).addIndexes(p.Indexes).addJobs(p.Jobs).addBool(110, len(p.ExpiringKeyTypes) > 0)
}

func encodeHandler(handler *Handler) message {
	encoded := message{}.addString(1, handler.Name).addNumber(2, uint64(handler.Kind)).
		addFields(3, handler.Request).addFields(4, handler.Result)
	for _, entity := range handler.Entities {
		declaration := message{}.addString(1, entity.EntityType).addString(2, entity.IDTemplate)
		encoded = encoded.addMessage(5, declaration.addRows(3, entity.Rows))
	}
	return encoded.addBool(6, handler.HiddenFromClients).addString(20, handler.RejectedTarget).addCallFields(handler).addRequirements(handler)
}
