package feed

import (
	"fmt"
	"strconv"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// MaxPageJSONBytes is the size of its JSON at which a page takes no further record or row.
	MaxPageJSONBytes = 4 << 20
	// jsonExpansion estimates the size of JSON over that of the binary form.
	jsonExpansion = 5
)

// FormatChangePage returns the client.ChangePage of the response to read.
func (c *Converter) FormatChangePage(read *wire.ReadFeedRequest, response *wire.FeedResponse) ([]byte, error) {
	output := append(make([]byte, 0, 256+jsonExpansion*response.SizeVT()), `{"records":[`...)
	after := DecodePosition(read.After)
	position, recordCount := after, uint32(0)
	for record, err := range DecodeBlocks(response.GetBlocks(), after.LeafIndex) {
		isSelected := false
		if err == nil {
			output, isSelected, err = c.AppendRecord(output, record)
		}
		if err != nil {
			return nil, err
		}
		if position = record.GetPosition(); isSelected {
			recordCount++
		}
		if recordCount >= read.MaxRecordCount || len(output) >= MaxPageJSONBytes {
			break
		}
	}
	c.RowCount = int(recordCount)
	if position == after && !response.GetIsCaughtUp() {
		return nil, fmt.Errorf("the leader has no record of leaf %d", after.LeafIndex)
	}
	output = c.appendCursor(append(output, ']'), position)
	output = appendNumber(output, "next_leaf_index", position.LeafIndex)
	output = appendNumber(output, "remaining_count", response.TreeSize-position.LeafIndex)
	return append(strconv.AppendBool(appendName(output, "is_caught_up"), response.IsCaughtUp), '}'), nil
}

// FormatRowPage returns the client.RowPage of a response that continues an export.
func (c *Converter) FormatRowPage(response *wire.FeedResponse) ([]byte, error) {
	var codeHashes [][]byte
	for _, table := range response.Tables {
		codeHashes = append(codeHashes, table.CodeHash)
	}
	if err := c.loadVersions(codeHashes); err != nil {
		return nil, err
	}
	output := append(make([]byte, 0, 256+jsonExpansion*len(response.Rows)), `{"rows":[`...)
	for row, err := range DecodeRows(response.Rows) {
		if c.recordOffset = len(output); err == nil {
			output, err = c.appendChange(output, row)
			c.RowCount++
		}
		if err != nil {
			return nil, err
		}
	}
	if output = append(output, ']'); response.Position != nil {
		output = appendNumber(output, "tree_size", response.Position.LeafIndex)
	}
	if response.IsEnabled {
		output = c.appendCursor(output, DecodePosition(response.Position))
	}
	if token := response.NextPage; token != nil {
		output = append(AppendPageToken(append(appendName(output, "next_page_token"), '"'), c.Partition, token), '"')
	}
	return append(output, '}'), nil
}
