package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

const (
	maxActionTextBytes = 300
	actionPageSize     = 1000
	// recordTimeout bounds the wait for a record's replication, and leaves room in a client's attempt of 5 s.
	recordTimeout = 2 * time.Second
)

// ActionPriority selects how many unreplicated records a node may hold when it begins an action.
type ActionPriority int

// A backlog of actions never blocks an action of a higher priority.
const (
	ActionPriorityDefault ActionPriority = iota
	ActionPriorityAdmin
	ActionPriorityRecovery
)

// recoveryRoutes may be needed while partition 0 or the control group cannot commit a record.
// They alone are acknowledged with a record that is only on the node's disk.
var recoveryRoutes = []string{
	forceRecoveryRoute,
	"POST /v1/clock/confirm",
	"POST /v1/nodes/{node}",
	"POST /v1/nodes/{node}/url",
	"POST /v1/nodes/{node}/drain",
	"POST /v1/nodes/{node}/remove",
	"POST /v1/nodes/{node}/activate",
	"POST /v1/tokens/{token_id}/revoke",
	"POST /v1/process/{process_id}/restart",
}

type actionKey struct{}

// describeAction adds what the path does not say to the record of an operator's action. It must hold no patient data.
func describeAction(r *http.Request, format string, arguments ...any) {
	r.Context().Value(actionKey{}).(*wire.OperatorAction).Detail = truncateText(fmt.Sprintf(format, arguments...))
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxActionTextBytes)], "")
}

func newOperatorAction(r *http.Request, credential *wire.Credential, nodeID group.NodeID) *wire.OperatorAction {
	id := uuid.Must(uuid.NewV7())
	return &wire.OperatorAction{
		Id: id[:], UnixNanos: time.Now().UnixNano(), Node: uint32(nodeID),
		TokenId: access.GetTokenID(credential), TokenName: credential.Name, Request: truncateText(r.Method + " " + r.URL.EscapedPath()),
	}
}

// auditEndpoint records an action before it runs, so that none takes effect without a record, and acknowledges
// it once the record is replicated. The action itself never waits for that, so a pause acts during any outage.
func (s *Server) auditEndpoint(audited route) endpoint {
	isRecovery := slices.Contains(recoveryRoutes, audited.pattern)
	return func(w http.ResponseWriter, r *http.Request) (document any, failure *problem) {
		credential := getCredential(r.Context())
		action := newOperatorAction(r, credential, s.nodeID)
		priority := ActionPriorityDefault
		if isRecovery {
			priority = ActionPriorityRecovery
		} else if access.HasRole(credential, access.RoleAdmin) {
			priority = ActionPriorityAdmin
		}
		requestDeadline := time.Now().Add(recordTimeout)
		if err := s.host.BeginAction(action, priority); err != nil {
			return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v cannot record the action: %v", s.nodeID, err)
		}
		defer func() {
			deadline := time.Now().Add(recordTimeout)
			if isRecovery || failure != nil {
				// The answer does not depend on the record, and the action may have spent the client's attempt on an outage.
				deadline = requestDeadline
			}
			ctx, cancel := context.WithDeadline(r.Context(), deadline)
			defer cancel()
			defer context.AfterFunc(s.lifetime, cancel)()
			if err := s.host.EndAction(ctx, action); err != nil && failure == nil && !isRecovery {
				document, failure = nil, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN,
					"the action has taken effect, but node %v has not replicated its record: %v", s.nodeID, err)
			}
		}()
		document, failure = audited.serve(w, r.WithContext(context.WithValue(r.Context(), actionKey{}, action)))
		if action.Status = http.StatusOK; failure != nil {
			action.Status = uint32(failure.status)
		}
		s.logger.Info("operator action", "action_id", uuid.UUID(action.Id).String(), "token_id", action.TokenId, "token_name", action.TokenName,
			"request", action.Request, "detail", action.Detail, "status", action.Status)
		return document, failure
	}
}

func (s *Server) getOperatorActions(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	list := &wire.ListActionsRequest{Limit: actionPageSize}
	if after := r.URL.Query().Get("after"); after != "" {
		id, err := uuid.Parse(after)
		if err != nil {
			return nil, newInvalidRequest("parameter after is not an action's ID")
		}
		list.AfterId = id[:]
	}
	response, failure := s.administer(r.Context(), &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_ListActions{ListActions: list}})
	if failure != nil {
		return nil, failure
	}
	return map[string]any{"actions": convertSlice(response.GetOperatorActions().GetActions(), func(action *wire.OperatorAction) client.OperatorAction {
		return client.OperatorAction{
			ID: uuid.UUID(action.Id).String(), Time: convertTime(action.UnixNanos), Node: formatNode(action.Node),
			TokenID: action.TokenId, TokenName: action.TokenName, Request: action.Request, Detail: action.Detail,
			Status: int(action.Status), LeafIndex: action.GetLeafIndex(),
		}
	})}, nil
}
