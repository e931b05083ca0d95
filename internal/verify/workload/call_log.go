package workload

// Decoding the call log is half of the time of a verification, so it runs on all cores.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// callBatchSize lines are decoded as one task.
const callBatchSize = 1024

// readRunCalls passes each call of the run runID to visit, in the order of the log, with the error of decoding it.
// It ignores an incomplete last line, so the stub may be running.
func readRunCalls(ctx context.Context, source, runID string, visit func(*gatewayCall, error)) error {
	runSuffix := []byte("-" + runID + `"`)
	content, err := gatewaystub.OpenCallLog(gatewaystub.AddLineFilter(source, string(runSuffix)))
	if err != nil {
		return err
	}
	defer content.Close()
	reader := bufio.NewReader(content)
	lines := make([][]byte, 0, callBatchSize*runtime.GOMAXPROCS(0))
	for err == nil && ctx.Err() == nil {
		for lines = lines[:0]; err == nil && len(lines) < cap(lines); {
			var line []byte
			if line, err = reader.ReadBytes('\n'); err == nil && bytes.Contains(line, runSuffix) {
				lines = append(lines, line)
			}
		}
		calls, callErrors := decodeCalls(lines)
		for index := range calls {
			// A look-up has the run's ID in its key, and no body.
			if callErrors[index] != nil || calls[index].Body != (payoutRequest{}) {
				visit(&calls[index], callErrors[index])
			}
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read %s: %w", source, err)
	}
	return context.Cause(ctx)
}

func decodeCalls(lines [][]byte) ([]gatewayCall, []error) {
	calls, callErrors := make([]gatewayCall, len(lines)), make([]error, len(lines))
	var tasks sync.WaitGroup
	for start := 0; start < len(lines); start += callBatchSize {
		tasks.Go(func() {
			for index := start; index < min(start+callBatchSize, len(lines)); index++ {
				callErrors[index] = json.Unmarshal(lines[index], &calls[index])
			}
		})
	}
	tasks.Wait()
	return calls, callErrors
}
