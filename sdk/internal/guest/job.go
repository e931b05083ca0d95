package guest

// JobControlSuffix follows a job's name in that of the target that starts and cancels it. No handler's name has a dot.
const JobControlSuffix = ".control"

// Job is a declared job. The hidden command with its name visits a row. Index and CompletionHandler may be empty.
type Job struct{ Name, EntityType, Table, Index, CompletionHandler string }

// JobOptions has the fields of a JobControlRequest, apart from the job's own request.
type JobOptions struct {
	JobID            string `quorate:"1,job_id"`
	IsCancellation   bool   `quorate:"3,is_cancellation"`
	EntityID         string `quorate:"4,entity_id"`
	StartKey         []byte `quorate:"5,start_key"`
	EndKey           []byte `quorate:"6,end_key"`
	RowsPerSecond    int64  `quorate:"7,rows_per_second"`
	StartUnixSeconds int64  `quorate:"8,start_unix_seconds"`
	IntervalNanos    int64  `quorate:"9,interval_nanos"`
}

// FindJob returns nil if the program lacks the job.
func (p *Program) FindJob(name string) *Job {
	for index := range p.Jobs {
		if p.Jobs[index].Name == name {
			return &p.Jobs[index]
		}
	}
	return nil
}

func (m message) addJobs(jobs []Job) message {
	for _, job := range jobs {
		m = m.addMessage(93, message{}.addString(1, job.Name).addString(2, job.EntityType).addString(3, job.Table).
			addString(4, job.Index).addString(5, job.CompletionHandler))
	}
	return m
}
