package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledOutputKeepsTheOldestLinesAndCountsTheRest(t *testing.T) {
	const lineCount = 2 * maxQueuedLineCount
	reader, output := io.Pipe()
	var droppedCount int64
	writer := NewWriter(output, func(count int64) {
		droppedCount = count
		_ = output.Close()
	})
	for index := range lineCount {
		fmt.Fprintln(writer, index)
	}

	readCount, previous := 0, -1
	for scanner := bufio.NewScanner(reader); scanner.Scan(); readCount++ {
		index, err := strconv.Atoi(scanner.Text())
		require.NoError(t, err)
		require.Greater(t, index, previous)
		if previous = index; readCount < maxQueuedLineCount {
			require.Equal(t, readCount, index)
		}
	}
	require.GreaterOrEqual(t, readCount, maxQueuedLineCount)
	require.EqualValues(t, lineCount-readCount, droppedCount)
}
