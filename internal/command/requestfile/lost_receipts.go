package requestfile

// Old disks and a forced recovery can lose a job's commands under the same cluster ID. Only a partition can tell
// whether it has a position, so the job repeats the last command of each partition and epoch with its saved session token.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"github.com/nivara-health/quorate/client"
)

var errReceiptLost = errors.New("the cluster has lost a saved receipt")

type partitionEpoch struct {
	partition int
	epoch     uint64
}

// lastAnswers has the saved answer with the greatest log index. History is lost from its end.
type lastAnswers map[partitionEpoch]storedAnswer

func (l lastAnswers) addAnswer(answer storedAnswer) {
	key := partitionEpoch{answer.Receipt.Partition, answer.Receipt.Epoch}
	if answer.SessionToken != "" && answer.Receipt.LogIndex >= l[key].Receipt.LogIndex {
		l[key] = answer
	}
}

// setAsideLostResults begins a new results file if the cluster has lost one of answers.
func (j *Job) setAsideLostResults(ctx context.Context, answers lastAnswers) error {
	if err := j.checkReceipts(ctx, answers); !errors.Is(err, errReceiptLost) {
		return err
	}
	j.LostResultsPath = fmt.Sprintf("%s.before-loss-%d", j.options.ResultsPath, time.Now().UnixMicro())
	if err := errors.Join(j.resultsFile.Close(), os.Rename(j.options.ResultsPath, j.LostResultsPath)); err != nil {
		return err
	}
	return j.openResults(lastAnswers{})
}

func (j *Job) checkReceipts(ctx context.Context, answers lastAnswers) error {
	if len(answers) == 0 {
		return nil
	}
	tokenByLine := map[int]string{}
	for _, answer := range answers {
		tokenByLine[answer.Line] = answer.SessionToken
	}
	selectLines := func(context.Context) iter.Seq2[numberedLine, error] {
		return func(yield func(numberedLine, error) bool) {
			for line, err := range j.readWithStoredIDs() {
				if (err != nil || tokenByLine[line.number] != "") && !yield(line, err) {
					return
				}
			}
		}
	}
	repeatCommand := func(line numberedLine, done func(*client.Result, error)) {
		command := client.Command{ID: line.record.commandID, Session: &client.Session{}}
		if err := command.Session.MergeToken(tokenByLine[line.number]); err != nil {
			done(nil, fmt.Errorf("%s: %w", j.options.ResultsPath, err))
			return
		}
		sendUntilAdmitted(ctx, func(done func(*client.Result, error)) { j.options.Send(command, line.text, done) }, done)
	}
	return sendConcurrently(ctx, j.options.Concurrency, selectLines, repeatCommand, checkRepeatedAnswer)
}

// checkRepeatedAnswer relies on a partition's checking the session before the ID.
func checkRepeatedAnswer(answer Answer) error {
	switch code := client.GetCode(unwrapCatalogRefusal(answer.Err)); {
	case answer.Err == nil || code == client.CodeTooOld:
		return nil
	// If the catalog has lost the line's module version, its partition cannot be asked.
	case code == client.CodeSessionLost || code == client.CodeInvalidRequest:
		return errReceiptLost
	}
	return fmt.Errorf("check the saved receipt of line %d: %w", answer.LineNumber, answer.Err)
}
