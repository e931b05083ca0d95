package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/console"
)

const forceRecoveryRoute = "POST /v1/groups/{partition}/force-recovery"

// route is one endpoint, with the role that a token needs for it.
type route struct {
	// pattern is "METHOD /path".
	pattern string
	role    access.Role
	serve   endpoint
}

// listClusterRoutes returns the routes that concern the whole cluster. Except
// for access.RoleAny, they refuse a token that is limited to some modules.
func (s *Server) listClusterRoutes() []route {
	return append(jobRoutes{s}.listRoutes(), []route{
		{"GET /v1/status", access.RoleAny, s.getStatus},
		{"GET " + modulesPath, access.RoleAny, s.getModules},
		{"GET /v1/modules/{module}/openapi", access.RoleAny, s.getOpenAPI},
		{"GET /v1/token", access.RoleAny, getOwnToken},
		{"GET /v1/partitions", access.RoleMonitor, s.getPartitions},
		{"GET /v1/activity", access.RoleMonitor, s.getActivity},
		{"GET /v1/partitions/{partition}/leaves/{leaf_index}/effects", access.RoleAudit, s.getEffectTrace},
		{"GET /v1/partitions/{partition}/leaves/{leaf_index}/effect-key", access.RoleAudit, s.getEffectKey},
		{"GET /v1/partitions/{partition}/decisions/{decider}/{decider_leaf_index}", access.RoleAudit, s.getDecidedLeaf},
		{"GET /v1/partitions/{partition}/effects", access.RoleAudit, s.getEffects},
		{"GET /v1/partitions/{partition}/payments", access.RoleAudit, s.getPayments},
		{"POST /v1/partitions/{partition}/effects", access.RoleAdmin, s.postEffectOperation},
		{"POST /v1/partitions/{partition}/sends/{target_module}/{handler}/discard", access.RoleAdmin, s.postSendDiscard},
		{"POST /v1/partitions/{partition}/sends/{target_module}/{handler}/{command_id}/discard",
			access.RoleAdmin, s.postSendDiscard},
		// A failure's message can quote the request.
		{"GET /v1/partitions/{partition}/sends", access.RoleAdmin, s.getFailedSends},
		{"GET /v1/lost-payments", access.RoleAdmin, s.getAllLostPayments},
		{"GET /v1/gateways/{gateway}/lost-payments", access.RoleAdmin, s.getLostPayments},
		{"POST /v1/gateways/{gateway}/lost-payments/acknowledge", access.RoleAdmin, s.postAcknowledgement},
		{"POST /v1/gateways/{gateway}/statement", access.RoleAdmin, s.postStatement},
		{"POST /v1/gateways/{gateway}/release", access.RoleAdmin, s.postRelease},
		{"POST /v1/partitions/{partition}/feed/enable",
			access.RoleAdmin, s.postFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)},
		{"POST /v1/partitions/{partition}/feed/disable",
			access.RoleAdmin, s.postFeedAction(wire.EffectAction_EFFECT_ACTION_DISABLE_FEED)},
		{"POST /v1/partitions/{partition}/expiry/{target_module}", access.RoleAdmin, s.postExpirySetting},
		{forceRecoveryRoute, access.RoleAdmin, s.postForceRecovery},
		{"POST /v1/clock/confirm", access.RoleAdmin, s.postConfirmClock},
		{"GET /v1/nodes", access.RoleMonitor, s.getNodes},
		{"POST /v1/nodes/{node}", access.RoleAdmin, s.postNode},
		{"POST /v1/nodes/{node}/url", access.RoleAdmin, s.postNodeURL},
		{"POST /v1/nodes/{node}/drain", access.RoleAdmin, s.postNodeState(wire.NodeState_NODE_STATE_DRAINING)},
		{"POST /v1/nodes/{node}/remove", access.RoleAdmin, s.postNodeState(wire.NodeState_NODE_STATE_LEAVING)},
		{"POST /v1/nodes/{node}/activate", access.RoleAdmin, s.postNodeState(wire.NodeState_NODE_STATE_ACTIVE)},
		{"GET /v1/tokens", access.RoleAdmin, s.getTokens},
		{"POST /v1/tokens", access.RoleAdmin, s.postToken},
		{"POST /v1/tokens/{token_id}/revoke", access.RoleAdmin, s.postRevocation},
		{"POST /v1/partitions/{partition}/callers/hold", access.RoleAdmin, s.postCallerAction(wire.EffectAction_EFFECT_ACTION_HOLD_CALLER)},
		{"POST /v1/partitions/{partition}/callers/release", access.RoleAdmin, s.postCallerAction(wire.EffectAction_EFFECT_ACTION_RELEASE_CALLER)},
		{flushReadsRoute, access.RoleAudit, s.postReadLogFlush},
		{"GET /v1/operator-actions", access.RoleAudit, s.getOperatorActions},
		{"GET /v1/process", access.RoleMonitor, s.getProcess},
		{"GET /v1/process/restartable", access.RoleMonitor, s.getRestartable},
		{"POST /v1/process/{process_id}/restart", access.RoleAdmin, s.postRestart},
		{"POST /v1/protocol-version/{version}", access.RoleAdmin, s.postProtocolVersion},
		{"POST " + export.BeginPath, access.RoleAdmin, s.postExportStep},
		{"POST " + export.StepPath, access.RoleAdmin, s.postExportStep},
	}...)
}

// listModuleRoutes returns the routes that accept a token that is limited to some modules.
// A {module} in the path is checked for them; any other must call authorizeModule itself.
func (s *Server) listModuleRoutes() []route {
	return []route{
		{"POST /v1/commands/{module}/{handler}", access.RoleSubmit, s.postCommand},
		{"POST /v1/queries/{module}/{handler}", access.RoleRead, s.postQuery},
		{"POST " + modulesPath, access.RoleDeploy, s.postModule},
		{"POST /v1/modules/{module}/versions/{code_hash}/activate", access.RoleDeploy, s.postActivation},
		{"GET /v1/partitions/{partition}/proofs/{leaf_index}", access.RoleAudit, s.getProof},
		{confirmOutcomeRoute, access.RoleAudit, s.postOutcomeConfirmation},
		{"GET /v1/receipts/{command_id}", access.RoleAudit, s.getReceipt},
		{"GET /v1/partitions/{partition}/feed", access.RoleFeed, s.limitFeedRequests(s.getChanges)},
		{"GET /v1/partitions/{partition}/rows", access.RoleFeed, s.limitFeedRequests(s.getRows)},
		// A root covers all modules, and reveals nothing about any.
		{"GET /v1/partitions/{partition}/root", access.RoleAudit, s.getRoot},
	}
}

// newRouter is the only place that has the multiplexer, so every route with data passes through authorize.
func (s *Server) newRouter(config Config) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/healthz", methods{http.MethodGet: newHealthEndpoint(config.ClusterID)})
	mux.Handle("/readyz", methods{http.MethodGet: s.getReadiness})
	mux.Handle("GET "+console.Path, console.NewHandler())
	if config.Webhooks != nil {
		mux.Handle(gatewayEventsRoute, &eventReceiver{server: s, webhooks: config.Webhooks, semaphore: make(chan struct{}, maxEventCount)})
	}

	paths := map[string]methods{}
	addRoutes := func(routes []route, allowsScopedToken bool) {
		for _, added := range routes {
			method, path, _ := strings.Cut(added.pattern, " ")
			if paths[path] == nil {
				paths[path] = methods{}
				mux.Handle(path, s.authorizer.authenticateRequests(s.limitMemory(paths[path])))
			}
			paths[path][method] = s.guardRoute(added, allowsScopedToken)
		}
	}
	addRoutes(s.listClusterRoutes(), false)
	addRoutes(s.listModuleRoutes(), true)
	if config.AllowsSpares {
		addRoutes(spareRoutes{s}.listRoutes(), false)
	}

	// A stream checks the role and the module of each request.
	_, service := wireconnect.NewQuorateServiceHandler(streamService{s}, connect.WithCodec(protocol.Codec{}),
		connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(protocol.MaxRequestBatchBytes))
	mux.Handle(wireconnect.QuorateServiceDescribeProcedure, s.guardHandler(access.RoleAny, service))
	mux.Handle(wireconnect.QuorateServiceStreamProcedure, s.guardHandler(access.RoleAny, allowHTTP1Streams(meterBody(service))))
	if config.Metrics != nil {
		mux.Handle("/metrics", s.guardHandler(access.RoleMonitor, config.Metrics))
	}
	if config.Profiler != nil {
		mux.Handle("/debug/pprof/", s.guardHandler(access.RoleAdmin, config.Profiler))
	}
	mux.Handle("/", s.guardHandler(access.RoleAny, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		newProblem(wire.Code_CODE_NOT_FOUND, "no route matches the request's path").write(w)
	})))
	return mux
}

// guardRoute adds authorization to a route, and auditing if it is an operator's action.
func (s *Server) guardRoute(guarded route, allowsScopedToken bool) endpoint {
	// The steps of an export only read, and require its audited beginning.
	isRead := strings.HasPrefix(guarded.pattern, http.MethodGet) || guarded.pattern == "POST "+export.StepPath ||
		guarded.pattern == confirmOutcomeRoute || guarded.pattern == flushReadsRoute
	if !slices.Contains(access.Roles, guarded.role) && (guarded.role != access.RoleAny || !isRead) {
		panic(fmt.Sprintf("route %s has role %q, expected one of %v", guarded.pattern, guarded.role, access.Roles))
	}
	serve := guarded.serve
	if !isRead && guarded.role != access.RoleSubmit && guarded.role != access.RoleRead {
		serve = s.auditEndpoint(guarded)
	}
	return func(w http.ResponseWriter, r *http.Request) (any, *problem) {
		if failure := s.authorizer.authorizeRequest(r, guarded.role, allowsScopedToken); failure != nil {
			return nil, failure
		}
		r.Body.(*reservedBody).mayChangeState = !isRead && guarded.role != access.RoleRead
		return serve(w, r)
	}
}

func (s *Server) guardHandler(role access.Role, next http.Handler) http.Handler {
	return s.authorizer.authenticateRequests(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if failure := s.authorizer.authorizeRequest(r, role, false); failure != nil {
			failure.write(w)
			return
		}
		next.ServeHTTP(w, r)
	}))
}
