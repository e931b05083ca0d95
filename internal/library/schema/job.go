package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/protofield"
)

// JobControlSuffix follows a job's name in that of the target that starts and cancels it.
const JobControlSuffix = ".control"

// The numbers of two fields of wire.JobVisitRequest.
const (
	jobRequestNumber = 3
	jobRowNumber     = 7
)

// Job is a validated job.
type Job struct {
	*wire.JobDeclaration
	Visit *Handler
	// SourceIndex is nil if the job reads its table in key order.
	SourceIndex *Index
	// rowTags are those of the row's fields that the request of Visit has, in ascending order.
	rowTags []uint64
}

// FindJob returns nil if the module lacks the job.
func (m *Module) FindJob(name string) *Job { return m.jobs[name] }

// GetIndexID returns 0 if the job has no index.
func (j *Job) GetIndexID() uint64 {
	if j.SourceIndex == nil {
		return 0
	}
	return j.SourceIndex.ID
}

// addJobs requires that every handler and index has been added.
func (m *Module) addJobs() error {
	m.jobs = map[string]*Job{}
	for _, declaration := range m.Manifest.Jobs {
		job := &Job{JobDeclaration: declaration, Visit: m.GetHandler(declaration.GetName()), SourceIndex: m.FindIndex(declaration.GetIndex())}
		if err := m.validateJob(job); err != nil {
			return fmt.Errorf("job %.64q: %w", declaration.GetName(), err)
		}
		if index := findFieldNumber(job.Visit.request, jobRowNumber); index >= 0 {
			for _, field := range job.Visit.request[index].children {
				job.rowTags = append(job.rowTags, field.tag)
			}
		}
		job.Visit.IsJobVisit, m.jobs[job.Name] = true, job
	}
	return nil
}

func isHiddenCommand(handler *Handler) bool {
	return handler != nil && handler.Kind == wire.HandlerKind_HANDLER_KIND_COMMAND && handler.HiddenFromClients && !handler.Exported
}

func (m *Module) validateJob(job *Job) error {
	table := m.GetTables(job.GetEntityType())[job.GetTable()]
	switch {
	case m.jobs[job.GetName()] != nil:
		return errors.New("name is declared twice")
	case table == nil || table.Kind == wire.TableKind_TABLE_KIND_REFERENCE:
		return errors.New("its source is not a table of an entity type of the module")
	case job.Index != "" && (job.SourceIndex == nil || job.SourceIndex.EntityType != job.EntityType || job.SourceIndex.Table != job.Table):
		return errors.Join(fmt.Errorf("its table has no valid index %.64q", job.Index), m.indexErr)
	case !isHiddenCommand(job.Visit) || formatHome(job.Visit.Handler) != job.EntityType+":{entity_id}":
		return errors.New("no hidden command with its name has the row's entity as its home")
	case job.CompletionHandler != "" && !isHiddenCommand(m.GetHandler(job.CompletionHandler)):
		return fmt.Errorf("completion handler %.64q is not a hidden command", job.CompletionHandler)
	}
	return nil
}

// findControlledJob returns the job of this module that target starts and cancels, or nil.
func (m *Module) findControlledJob(target *wire.Target) *Job {
	if name, isControl := strings.CutSuffix(target.GetHandler(), JobControlSuffix); isControl && target.Module == m.Manifest.Module {
		return m.jobs[name]
	}
	return nil
}

// AuthorizeCaller returns an error unless caller, which may be empty, can have a run of j.
func (j *Job) AuthorizeCaller(caller wire.Caller, protocolVersion uint32) error {
	if caller.HasTenant() && j.Visit.TenantField == "" {
		return fmt.Errorf("job %s declares no tenant, so a caller with a tenant cannot use it", j.Name)
	}
	if isExemptCaller(caller, protocolVersion) {
		return nil
	}
	return j.Visit.checkRoles(caller)
}

// BelongsTo reports whether a run of tenant, which is empty if it has none, may visit an encoded row of the entity with entityID.
func (j *Job) BelongsTo(tenant string, entityID, row []byte) bool {
	switch tags := j.Visit.tenantTags; {
	case tenant == "":
		return true
	case j.Visit.TenantField == "entity_id":
		return string(entityID) == tenant
	default:
		return len(tags) == 2 && tags[0]/protofield.Number == jobRowNumber && string(findBytesField(row, tags[1])) == tenant
	}
}

// ValidateRequest checks the job's own request, in binary form.
func (j *Job) ValidateRequest(request []byte) error {
	return j.Visit.ValidateRequest(wire.Marshal(&wire.JobVisitRequest{Request: request}))
}

// ProjectRow returns the value of wire.JobVisitRequest.row for an encoded row.
func (j *Job) ProjectRow(row []byte) (projected []byte) {
	for _, tag := range j.rowTags {
		if value := findBytesField(row, tag); len(value) > 0 && tag%protofield.Number == protofield.Bytes {
			projected = protowire.AppendBytes(protowire.AppendVarint(projected, tag), value)
		}
	}
	return projected
}

// checkJobVisit is checkHandler for the visit of a job. The runtime supplies the row's fields, so a new one is required of no sender.
func checkJobVisit(earlier, current *wire.Handler, isActive bool) error {
	selectRequest := func(fields []*wire.Field) []*wire.Field {
		return slices.DeleteFunc(slices.Clone(fields), func(field *wire.Field) bool { return field.Number != jobRequestNumber })
	}
	if err := checkHandler(earlier, current, false); err != nil {
		return err
	}
	return checkFields(selectRequest(earlier.Request), selectRequest(current.Request), isActive)
}
