package guest

// ReadCaller returns the subject, the tenant and the roles, or nothing. The host encodes each after its length in one byte.
func (c *Call) ReadCaller() (fields []string) {
	if !c.hasReadCaller {
		fields, c.hasReadCaller = c.callerFields[:0], true
	}
	for encoded := c.takeAnswer(c.free, c.Host.GetCaller(c.free)); len(encoded) > 0; {
		end := 1 + int(encoded[0])
		fields, encoded = append(fields, asString(encoded[1:end])), encoded[end:]
	}
	return fields
}

func (m message) addRequirements(handler *Handler) message {
	m = m.addString(80, handler.TenantField)
	for _, role := range handler.RequiredRoles {
		m = m.addMessage(81, message(role))
	}
	return m
}
