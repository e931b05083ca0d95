package server

// Each route that returns a module's data records its answer here, after the authorization and before the first byte.

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/readlog"
)

const (
	// flushReadsRoute changes no state, so it is no operator's action.
	flushReadsRoute   = "POST /v1/read-log/flush"
	flushReadsTimeout = 2 * time.Second
)

func getRemoteHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func setReader(read *readlog.Read, kind string, holder *principal, remoteHost string) {
	read.Source.Kind, read.Source.Caller, read.Source.Address = kind, holder.caller, remoteHost
	if holder.issued == nil {
		read.Source.TokenId = access.GetBinaryTokenID(holder.credential)
	}
}

// describeUnrecordedRead omits the cause, which names the archive's locations, since the caller may be a tenant.
func (s *Server) describeUnrecordedRead() string {
	return fmt.Sprintf("node %v cannot record the read in the archive in time, and strict_read_log is set; try again", s.nodeID)
}

// recordRead returns the refusal of a read that a strict log has not recorded.
func (s *Server) recordRead(r *http.Request, kind string, read *readlog.Read) *problem {
	if setReader(read, kind, getPrincipal(r.Context()), getRemoteHost(r.RemoteAddr)); !s.readLog.IsStrict() {
		s.readLog.Record(read, nil)
		return nil
	}
	results := make(chan error, 1)
	s.readLog.Record(read, func(err error) { results <- err })
	if err := <-results; err != nil {
		return newProblem(wire.Code_CODE_UNAVAILABLE, "%s", s.describeUnrecordedRead())
	}
	return nil
}

// describeQuery takes a response with CODE_OK. It sets all of read but its reader and its entities.
func (s *Server) describeQuery(read *readlog.Read, query *wire.Query, response *wire.Response) {
	read.Source.Module, read.Source.Handler = query.Module, query.Handler
	var handler *schema.Handler
	if version := s.backend.GetCatalog().GetVersion(response.CodeHash); version != nil {
		handler = version.GetHandler(query.Handler)
	}
	switch {
	case response.Rejection != nil:
		read.Detail = "rejected" // Its code and its message are the module's text.
	case handler != nil:
		read.RowCount = max(schema.CountListedObjects(handler.Result, response.Result), 1)
	default:
		read.RowCount, read.Detail = 1, "the node's catalog lacked the version, so the rows of a list are not counted"
	}
}

// recordQuery is recordRead for a response with CODE_OK.
func (s *Server) recordQuery(r *http.Request, query *wire.Query, response *wire.Response) *problem {
	read := readlog.Read{Entities: append(response.OtherEntities, query.Home)}
	s.describeQuery(&read, query, response)
	return s.recordRead(r, readlog.KindQuery, &read)
}

// answerQuery queues response, which has CODE_OK, once the log permits that, or else a refusal. It runs on the backend's loops.
func (s *stream) answerQuery(holder *principal, query *wire.Query, tag uint64, requestSize int, response *wire.Response) {
	read, log := readlog.Read{Entities: []string{query.Home}, AnswerBytes: estimateSize(response)}, s.server.readLog
	read.Entities, response.OtherEntities = append(read.Entities, response.OtherEntities...), nil
	setReader(&read, readlog.KindQuery, holder, s.remoteHost)
	if s.server.describeQuery(&read, query, response); !log.IsStrict() {
		log.Record(&read, nil)
		s.queueResponse(tag, requestSize, false, response)
		return
	}
	log.Record(&read, func(err error) {
		answer := response
		if err != nil {
			answer = &wire.Response{Code: wire.Code_CODE_UNAVAILABLE, Message: s.server.describeUnrecordedRead()}
		}
		s.queueResponse(tag, requestSize, false, answer)
	})
}

// recordPage takes the converter that has made a page. A page of the feed without a record reveals nothing, and is not recorded.
func (f partitionFeed) recordPage(kind string, tables []*wire.ExportedTable, converter *feed.Converter) *problem {
	if kind == readlog.KindFeed && converter.RowCount == 0 {
		return nil
	}
	details := []string{fmt.Sprint("partition ", f.partition)}
	for _, table := range tables {
		details = append(details, "table "+table.EntityType+"/"+table.Name)
	}
	return f.server.recordRead(f.request, kind, &readlog.Read{
		RowCount: converter.RowCount, Entities: converter.Entities, Detail: strings.Join(details, ", "),
	})
}

func (s *Server) postReadLogFlush(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	ctx, cancel := context.WithTimeout(r.Context(), flushReadsTimeout)
	defer cancel()
	if err := s.readLog.Flush(ctx); err != nil {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v has records of reads that the archive lacks: %v", s.nodeID, err)
	}
	return struct{}{}, nil
}
