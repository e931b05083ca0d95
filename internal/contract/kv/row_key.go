package kv

// AppendRowKey appends the key of a row: RowPrefix, then entity, table and key with a NUL byte between them.
func AppendRowKey[Text string | []byte](buffer []byte, entity, table, key Text) []byte {
	buffer = append(append(append(buffer, RowPrefix), entity...), 0)
	return append(append(append(buffer, table...), 0), key...)
}
