package guest

// TableExpiry lets the rows of a table expire. Handler is the name of a callback.
type TableExpiry struct{ EntityType, Table, TimeField, Handler string }

// ExpiryRequest is the request of an expiry handler.
type ExpiryRequest struct {
	Row         []byte `quorate:"1,row"`
	EntityID    string `quorate:"2,entity_id"`
	Key         string `quorate:"3,key"`
	UnixSeconds int64  `quorate:"4,unix_seconds"`
}

// FindTable returns nil if the program lacks the table.
func (p *Program) FindTable(entityType, name string) *Table {
	for _, declared := range p.EntityTypes {
		for index := range declared.Tables {
			if declared.Name == entityType && declared.Tables[index].Name == name {
				return &declared.Tables[index]
			}
		}
	}
	return nil
}

func (m message) addExpiries(p *Program) message {
	for _, expiry := range p.Expiries {
		m = m.addMessage(90, message{}.addString(1, expiry.EntityType).addString(2, expiry.Table).
			addString(3, expiry.TimeField).addString(4, expiry.Handler))
	}
	for _, entityType := range p.ExpiringKeyTypes {
		m = m.addString(91, entityType)
	}
	return m
}
