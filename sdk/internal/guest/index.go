package guest

// Index is the declaration of a secondary index.
type Index struct {
	Name, EntityType, Table, TenantField string
	KeyFields                            []string
	Filters                              []IndexFilter
}

// IndexFilter has its values as parts of a key.
type IndexFilter struct {
	Field  string
	Values []string
}

// ScanIndex returns rows in the format of CutRow. The key of the first is the next cursor, and those of the others are positions.
func (c *Call) ScanIndex(name, start, end, cursor string, limit int) []byte {
	return c.takeAnswer(c.free, c.Host.ScanIndex(name, start, end, cursor, limit, c.free))
}

// CountRows counts what CutRow would split from rows.
func CountRows(rows []byte) (rowCount int) {
	for ; len(rows) > 0; rowCount++ {
		_, _, rows = CutRow(rows)
	}
	return rowCount
}

func (m message) addIndexes(indexes []Index) message {
	for _, index := range indexes {
		encoded := message{}.addString(1, index.Name).addString(2, index.EntityType).addString(3, index.Table).addStrings(4, index.KeyFields)
		for _, filter := range index.Filters {
			encoded = encoded.addMessage(5, message{}.addString(1, filter.Field).addStrings(2, filter.Values))
		}
		m = m.addMessage(92, encoded.addString(6, index.TenantField))
	}
	return m
}

func (m message) addStrings(fieldNumber uint64, values []string) message {
	for _, value := range values {
		m = m.addMessage(fieldNumber, message(value))
	}
	return m
}
