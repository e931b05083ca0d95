package requestfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/nivara-health/quorate/client"
)

// storedAnswer is the part of a line of the results file that a resumed job needs.
type storedAnswer struct {
	Line      int       `json:"line"`
	Rejection *struct{} `json:"rejection"`
	Receipt   struct {
		CommandID client.CommandID `json:"command_id"`
		Partition int              `json:"partition"`
		Epoch     uint64           `json:"epoch,string"`
		LogIndex  uint64           `json:"log_index"`
	} `json:"receipt"`
	SessionToken string `json:"session_token"`
	Error        struct {
		Code client.Code `json:"code"`
	} `json:"error"`
}

// loadResults counts the answers in file, which must match the first records
// of log, adds them to last, and removes an answer that a crash left incomplete.
func loadResults(file *os.File, log *idLog, last lastAnswers) (counts Counts, err error) {
	reader, readRecord := bufio.NewReaderSize(file, 1<<16), log.newReader()
	mismatch := fmt.Errorf("%s has content that does not belong to %s; move it, or set --results", file.Name(), log.file.Name())
	for validBytes := int64(0); ; {
		text, err := reader.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) || len(text) == 0 {
			return counts, ignoreEOF(err)
		}
		if counts.GetTotal() == log.recordCount {
			return counts, mismatch
		}
		var answer storedAnswer
		if err != nil || json.Unmarshal(text, &answer, jsontext.AllowInvalidUTF8(true)) != nil {
			// A power loss may leave zeros in a range that was not synced.
			written, _, _ := bytes.Cut(text, []byte{0})
			if !bytes.HasPrefix(written, []byte(linePrefix)) && !bytes.HasPrefix([]byte(linePrefix), written) {
				return counts, mismatch
			}
			return counts, file.Truncate(validBytes)
		}
		record, err := readRecord()
		if err != nil {
			return counts, err
		}
		if answer.Line != record.lineNumber || answer.Error.Code == "" && answer.Receipt.CommandID != record.commandID {
			return counts, mismatch
		}
		counts.addOutcome(answer.Error.Code, answer.Rejection != nil)
		last.addAnswer(answer)
		validBytes += int64(len(text))
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
