package server

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/readlog"
)

// maxFeedRequestCount bounds a node's unfinished requests for pages. Most of them wait for a record.
const maxFeedRequestCount = 1024

func (s *Server) limitFeedRequests(serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) (any, *problem) {
		slot := s.feedSlots.ReserveSlot(getPrincipal(r.Context()).shareholder, maxFeedRequestCount)
		if slot == nil {
			return nil, newProblem(wire.Code_CODE_OVERLOADED,
				"node %v has too many unfinished requests for the change feed, in all (limit is %d) or of this caller", s.nodeID, maxFeedRequestCount)
		}
		defer slot.Close(1)
		if failure := s.authorizer.tenants.waitForPage(r.Context()); failure != nil {
			return nil, failure
		}
		return serve(w, r)
	}
}

// checkNames fails for a malformed, unknown or repeated query parameter, since such a filter must not read as none.
func (p *parameters) checkNames(names ...string) {
	query, err := url.ParseQuery(p.request.URL.RawQuery)
	if err != nil {
		p.fail("the query string is malformed: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) {
			p.fail("parameter %.32q is unknown, expected one of %v", name, names)
		} else if len(values) > 1 && name != "table" {
			p.fail("parameter %s appears %d times", name, len(values))
		}
	}
}

func (p *parameters) getTables() (tables []*wire.ExportedTable) {
	names := p.request.URL.Query()["table"]
	if len(names) > feed.MaxTableCount {
		p.fail("parameter table appears %d times, limit is %d", len(names), feed.MaxTableCount)
	}
	for _, name := range names {
		entityType, table, _ := strings.Cut(name, "/")
		if min(len(entityType), len(table)) == 0 || max(len(entityType), len(table)) > schema.MaxNameBytes {
			p.fail("parameter table must be ENTITY_TYPE/TABLE, each of 1 to %d bytes", schema.MaxNameBytes)
		}
		tables = append(tables, &wire.ExportedTable{EntityType: entityType, Name: table})
	}
	return tables
}

// authorizeTables requires that some version declares each table, so that a misspelled one does not read as empty.
func (s *Server) authorizeTables(ctx context.Context, tables []*wire.ExportedTable) *problem {
	if holder := getPrincipal(ctx); holder.tenant != "" && len(tables) > 0 {
		return s.authorizer.refuseToken(holder.credential, "has a tenant, and a table has the rows of all")
	}
	for _, table := range tables {
		module := s.backend.GetCatalog().FindTableModule(table.EntityType, table.Name)
		if module == "" {
			if failure := confirmCatalog(ctx, s.backend); failure != nil {
				return failure
			}
			module = s.backend.GetCatalog().FindTableModule(table.EntityType, table.Name)
		}
		if module == "" {
			return newProblem(wire.Code_CODE_NOT_FOUND, "no module has the table %q", table.EntityType+"/"+table.Name)
		}
		if failure := s.authorizer.authorizeModule(getCredential(ctx), module); failure != nil {
			return failure
		}
	}
	return nil
}

// partitionFeed performs the steps of one HTTP request.
type partitionFeed struct {
	server    *Server
	request   *http.Request
	ctx       context.Context
	partition uint32
}

func (f partitionFeed) executeRequest(message *wire.FeedRequest) (*wire.FeedResponse, *problem) {
	request := &wire.Request{Group: f.partition, Operation: &wire.Request_Feed{Feed: message}}
	response, failure := f.server.execute(f.ctx, request, requestTimeout)
	if quota := getPrincipal(f.ctx).quota; quota != nil {
		quota.ChargePageBytes(response.GetFeed().SizeVT(), f.server.authorizer.tenants.getElapsed())
	}
	return response.GetFeed(), failure
}

func (s *Server) getChanges(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input, query := parameters{request: r}, r.URL.Query()
	input.checkNames("cursor", "from", "limit", "wait_ms", "table")
	source := partitionFeed{s, r, r.Context(), input.getPartition(s.backend)}
	isFromEnd, tables := input.getChoice("from", "start", "end"), input.getTables()
	read := &wire.ReadFeedRequest{
		WaitMillis:     uint32(input.getNumber("wait_ms", 0, feed.MaxWaitMillis)),
		MaxRecordCount: uint32(cmp.Or(input.getNumber("limit", 1, feed.MaxRecordCount), feed.DefaultRecordCount)),
	}
	if query.Has("cursor") == (query.Get("from") != "") {
		input.fail(`exactly one of the parameters cursor and from ("start" or "end") is required`)
	} else if query.Has("cursor") {
		position, err := feed.ParseCursor(query.Get("cursor"), source.partition)
		if read.After = feed.EncodePosition(position); err != nil {
			input.fail("parameter cursor: %v", err)
		}
	}
	if failure := source.checkInput(&input, tables); failure != nil {
		return nil, failure
	}
	if read.After == nil {
		locate := &wire.FeedRequest_Locate{Locate: &wire.LocateFeedRequest{IsEnd: isFromEnd}}
		located, failure := source.executeRequest(&wire.FeedRequest{Operation: locate})
		if read.After = located.GetPosition(); failure != nil {
			return nil, failure
		}
	}
	response, failure := source.executeRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_Read{Read: read}})
	if failure != nil {
		return nil, failure
	}
	return source.convertPage(readlog.KindFeed, tables, func(converter *feed.Converter) ([]byte, error) {
		converter.Tables = tables
		return converter.FormatChangePage(read, response)
	})
}

func (f partitionFeed) checkInput(input *parameters, tables []*wire.ExportedTable) *problem {
	if input.failure != nil {
		return input.failure
	}
	return f.server.authorizeTables(f.ctx, tables)
}

func (s *Server) getRows(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input, query := parameters{request: r}, r.URL.Query()
	input.checkNames("table", "page_token")
	source, tables := partitionFeed{s, r, r.Context(), input.getPartition(s.backend)}, input.getTables()
	token, err := feed.ParsePageToken(query.Get("page_token"), source.partition)
	if query.Has("page_token") == query.Has("table") {
		input.fail("exactly one of the parameters table and page_token is required")
	} else if query.Has("page_token") && err != nil {
		input.fail("parameter page_token: %v", err)
	}
	if failure := source.checkInput(&input, tables); failure != nil {
		return nil, failure
	}
	message := &wire.FeedRequest{Operation: &wire.FeedRequest_ReadExport{ReadExport: token}}
	if len(tables) > 0 {
		message.Operation = &wire.FeedRequest_BeginExport{BeginExport: &wire.BeginExportRequest{Tables: tables}}
	}
	response, failure := source.executeRequest(message)
	if failure == nil && access.IsScoped(getCredential(r.Context())) {
		// Another token may have begun the export.
		failure = s.authorizeTables(r.Context(), response.GetTables())
	}
	if failure != nil {
		return nil, failure
	}
	return source.convertPage(readlog.KindExport, response.GetTables(), func(converter *feed.Converter) ([]byte, error) {
		return converter.FormatRowPage(response)
	})
}

func (s *Server) postFeedAction(action wire.EffectAction) endpoint {
	return func(w http.ResponseWriter, r *http.Request) (any, *problem) {
		input := parameters{request: r}
		operation := &wire.EffectOperation{OperationId: input.getIdempotencyKey(), Action: action}
		request := &wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
		response, failure := s.executeOnPartition(&input, request)
		if failure != nil {
			return nil, failure
		}
		return formatResponse(w, response, []byte("{}")), nil
	}
}
