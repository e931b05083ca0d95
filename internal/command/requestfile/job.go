package requestfile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"

	"github.com/nivara-health/quorate/client"
)

// maxBlockLines bounds the lines whose IDs share one sync.
const maxBlockLines = 1024

// JobOptions describe the submission of a regular file.
type JobOptions struct {
	InputPath, IDLogPath string
	// ResultsPath receives the answers. If it is empty, Output does, and every run repeats all of them.
	ResultsPath string
	Output      io.Writer
	// Target names the cluster and the handler, in one line that begins with "cluster=ID".
	// A log that has another target is refused, unless the cluster was restored from that one.
	Target      string
	Concurrency int
	// AssignID returns the ID of a line that has none in the log.
	AssignID func(line []byte) client.CommandID
	// HasFixedIDs is true if the lines hold their IDs, which are then never renewed.
	HasFixedIDs bool
	// MayPrecedeCatalog is that of client.Client.
	MayPrecedeCatalog func(client.CommandID) bool
	// Send must call done exactly once. command has only the fields ID, IDStore and Session, which Send must keep if it is set.
	Send func(command client.Command, line []byte, done func(*client.Result, error))
}

// Job submits a file so that no line is executed twice, however often it is killed and run again.
//
// A line's command ID is durable before the line is sent, and the cluster
// deduplicates a repeat. The results file is therefore only a cache: it holds
// the final answers of a prefix of the lines, which a later run need not send.
// An ID is replaced only while every attempt with it was definitely refused. The cluster
// has no record of an invalid line, so the log of IDs gets one before the line is reported.
type Job struct {
	// RequestCount is the number of lines that are not blank.
	RequestCount int
	// Counts covers the answers that have been written, by this run and earlier ones.
	Counts Counts
	// LostResultsPath is where this run has moved the earlier results, if the cluster has lost some of their commands.
	LostResultsPath string

	options JobOptions
	input   stableInput
	log     *idLog
	// resultsFile is nil without JobOptions.ResultsPath.
	resultsFile *os.File
	// incompleteLineNumber is that of a last line that gets no ID, since the rest of it may be appended; or 0.
	incompleteLineNumber int

	mutex sync.Mutex
	// unusedRecords are those of the lines that this run has left without an answer and without executing them.
	unusedRecords []replacement
}

// OpenJob checks that the input still has the lines to which earlier runs assigned IDs. It executes nothing.
func OpenJob(ctx context.Context, options JobOptions) (*Job, error) {
	if err := validateConcurrency(options.Concurrency); err != nil {
		return nil, err
	}
	job := &Job{options: options}
	if err := job.openFiles(ctx); err != nil {
		job.Close()
		return nil, err
	}
	return job, nil
}

func (j *Job) openFiles(ctx context.Context) (err error) {
	for _, path := range []string{j.options.IDLogPath, j.options.ResultsPath} {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file, which --id-log and --results need to resume; --results - writes to standard output", path)
		}
	}
	if j.input.file, err = os.Open(j.options.InputPath); err != nil {
		return err
	}
	if j.log, err = openIDLog(j.options.IDLogPath, j.options.Target); err != nil {
		return err
	}
	for _, err := range j.readWithStoredIDs() {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		j.RequestCount++
	}
	if err := j.followRestore(); err != nil {
		return err
	}
	if j.options.ResultsPath == "" {
		return nil
	}
	last := lastAnswers{}
	if err := j.openResults(last); err != nil {
		return err
	}
	return j.setAsideLostResults(ctx, last)
}

func (j *Job) openResults(last lastAnswers) (err error) {
	if j.resultsFile, err = os.OpenFile(j.options.ResultsPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	j.options.Output = j.resultsFile
	j.Counts, err = loadResults(j.resultsFile, j.log, last)
	return err
}

// Close releases the files and the lock.
func (j *Job) Close() {
	// Run has synced what it wrote, and Close of a nil file does nothing.
	_, _ = j.input.file.Close(), j.resultsFile.Close()
	if j.log != nil {
		_ = j.log.file.Close()
	}
}

// Run sends the lines without an answer, and calls observe for each answer that it
// writes. It stops at the first error that is not the final answer of its line.
func (j *Job) Run(ctx context.Context, observe func(Answer)) error {
	output := bufio.NewWriterSize(j.options.Output, 1<<16)
	storedCount, sentCount := j.log.recordCount, j.Counts.GetTotal()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	send := func(line numberedLine, done func(*client.Result, error)) { j.sendCommand(ctx, line, done) }
	var stopErr error
	err := sendConcurrently(ctx, j.options.Concurrency, func(context.Context) iter.Seq2[numberedLine, error] {
		return j.assignIDs(j.Counts.GetTotal(), &sentCount)
	}, send, func(answer Answer) error {
		if stopErr == nil {
			if stopErr = j.writeAnswer(output, answer); stopErr == nil {
				observe(answer)
			} else {
				cancel()
			}
		}
		return stopErr
	})
	// IDs that were never executed are marked or dropped, so that they cannot expire before the next run.
	err = errors.Join(err, output.Flush(), j.log.replacer.replaceRecords(j.unusedRecords...))
	err = errors.Join(err, j.log.truncate(max(storedCount, sentCount)))
	if j.resultsFile != nil {
		err = errors.Join(err, j.resultsFile.Sync())
	}
	if err == nil && j.incompleteLineNumber > 0 {
		return fmt.Errorf("line %d was not sent, because the file ends in the middle of it", j.incompleteLineNumber)
	}
	return err
}

func (j *Job) sendCommand(ctx context.Context, line numberedLine, done func(*client.Result, error)) {
	if line.record.isInvalid {
		done(nil, line.record.describeRefusal("an earlier run reported the line as invalid"))
		return
	}
	var command client.Command
	if line.isRenewable {
		command.IDStore = client.IDStoreFunc(func(id client.CommandID) error {
			line.record.commandID = id
			return j.log.replacer.replaceRecords(replacement{line.recordIndex, line.record})
		})
	}
	send := func(done func(*client.Result, error)) {
		command.ID = line.record.commandID
		j.options.Send(command, line.text, done)
	}
	sendUntilAdmitted(ctx, send, func(result *client.Result, err error) {
		refusal := unwrapCatalogRefusal(err)
		if isForeign := namesForeignTenant(refusal); isForeign || client.GetCode(refusal) == client.CodeInvalidRequest {
			// An earlier run may have had another tenant's token, and this one is not shown that receipt.
			line.record.mayHaveRun = client.GetCode(err) != client.GetCode(refusal) || isForeign && line.hasStoredID && !line.isRenewable
			go func() { done(nil, j.markInvalid(line, refusal)) }()
			return
		}
		if client.GetCode(err) != client.CodeOutcomeUnknown && (Answer{Err: err}).stopsJob() {
			j.markUnused(line)
		}
		done(result, err)
	})
}

// describeRefusal returns the final answer of an invalid line.
func (r idRecord) describeRefusal(cause string) error {
	refusal := &client.Error{Code: client.CodeInvalidRequest, CommandID: r.commandID, Message: cause + "; submit it in a new file"}
	if r.mayHaveRun {
		refusal.Code = client.CodeTooOld
		refusal.Message = cause + "; it may have run under a module version that a restore or a cold start has lost, or with another token, and will not run now"
	}
	return refusal
}

// markInvalid returns the line's answer once refusal is durable, or else an error that stops the job.
// A partition looks for a receipt before it validates, but no request reaches it unless a version in the catalog can encode that.
func (j *Job) markInvalid(line numberedLine, refusal error) error {
	line.record.isInvalid = true
	if line.record.mayHaveRun || line.hasStoredID && !line.isRenewable && j.options.MayPrecedeCatalog(line.record.commandID) {
		line.record.mayHaveRun = true
		refusal = line.record.describeRefusal(refusal.Error())
		if j.precedesRestore(line.record.commandID) {
			return refusal // The fence keeps the line from running, and another restore may have its receipt.
		}
	}
	if err := j.log.replacer.replaceRecords(replacement{line.recordIndex, line.record}); err != nil {
		return &client.Error{Code: client.CodeUnavailable, Message: err.Error()}
	}
	return refusal
}

func (j *Job) writeAnswer(output io.Writer, answer Answer) error {
	if answer.stopsJob() {
		return fmt.Errorf("line %d: %w", answer.LineNumber, answer.Err)
	}
	document, err := answer.FormatJSON()
	if err == nil {
		_, err = output.Write(document)
	}
	if err == nil {
		j.Counts.AddAnswer(answer)
	}
	return err
}

// readWithStoredIDs yields every request from the start of the input, with the ID in the log if there is one.
func (j *Job) readWithStoredIDs() iter.Seq2[numberedLine, error] {
	return func(yield func(numberedLine, error) bool) {
		remainingCount, readRecord := j.log.recordCount, j.log.newReader()
		for line, err := range readLines(j.input.beginPass()) {
			if err == nil && remainingCount == 0 && line.isIncomplete() {
				j.incompleteLineNumber = line.number
				return
			}
			if err == nil && remainingCount > 0 {
				remainingCount--
				var record idRecord
				if record, err = readRecord(); err == nil && (record.lineNumber != line.number || record.lineHash != hashLine(line.text)) {
					err = j.newChangeError(min(line.number, record.lineNumber))
				}
				line.record, line.hasStoredID = record, true
			}
			if !yield(line, err) || err != nil {
				return
			}
		}
		if remainingCount > 0 {
			record, err := readRecord()
			yield(numberedLine{}, errors.Join(err, j.newChangeError(record.lineNumber)))
		}
	}
}

func (j *Job) newChangeError(lineNumber int) error {
	return fmt.Errorf("line %d of %s has changed since an earlier run. To resume, restore it, and submit corrections in another file. "+
		"If every line is a new command, delete %s and the results file", lineNumber, j.options.InputPath, j.options.IDLogPath)
}

// assignIDs yields the requests after the first skipCount, each once its ID is durable. It increments sentCount before each.
func (j *Job) assignIDs(skipCount int, sentCount *int) iter.Seq2[numberedLine, error] {
	return func(yield func(numberedLine, error) bool) {
		var block []numberedLine
		blockBytes, recordIndex := 0, -1
		yieldBlock := func() bool {
			if err := j.storeBlockIDs(block); err != nil {
				yield(numberedLine{}, err)
				return false
			}
			for index, line := range block {
				if *sentCount++; !yield(line, nil) {
					j.markUnused(block[index+1:]...)
					return false
				}
			}
			block, blockBytes = block[:0], 0
			return true
		}
		for line, err := range j.readWithStoredIDs() {
			if err != nil {
				yield(line, err)
				return
			}
			if recordIndex++; recordIndex < skipCount {
				continue
			}
			line.recordIndex = recordIndex
			block, blockBytes = append(block, line), blockBytes+len(line.text)
			if (len(block) == min(j.options.Concurrency, maxBlockLines) || blockBytes >= MaxLineBytes) && !yieldBlock() {
				return
			}
		}
		yieldBlock()
	}
}

// storeBlockIDs gives a durable ID to each line of block that has none, or an unused one.
func (j *Job) storeBlockIDs(block []numberedLine) error {
	var appended []byte
	var replaced []replacement
	for index := range block {
		line := &block[index]
		if line.hasStoredID && !line.record.isUnused {
			continue
		}
		line.record = idRecord{
			lineNumber: line.number, lineHash: hashLine(line.text), commandID: j.options.AssignID(line.text),
		}
		line.isRenewable = !j.options.HasFixedIDs
		if line.hasStoredID {
			replaced = append(replaced, replacement{line.recordIndex, line.record})
		} else {
			appended = line.record.appendEncoded(appended)
		}
	}
	if err := j.log.replacer.replaceRecords(replaced...); err != nil || len(appended) == 0 {
		return err
	}
	return j.log.appendRecords(appended)
}

// markUnused takes lines that this run has not executed and will not send again.
func (j *Job) markUnused(lines ...numberedLine) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, line := range lines {
		if line.isRenewable {
			line.record.isUnused = true
			j.unusedRecords = append(j.unusedRecords, replacement{line.recordIndex, line.record})
		}
	}
}
