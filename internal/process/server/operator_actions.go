package server

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

const (
	maxActionTextBytes = 300
	actionPageSize     = 1000
)

type actionKey struct{}

// describeAction adds what the path does not say to the record of an operator's action. It must hold no patient data.
func describeAction(r *http.Request, format string, arguments ...any) {
	r.Context().Value(actionKey{}).(*wire.OperatorAction).Detail = truncateText(fmt.Sprintf(format, arguments...))
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxActionTextBytes)], "")
}

// auditEndpoint records an action before serve runs, so that none takes effect without a record.
func (s *Server) auditEndpoint(serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) (any, *problem) {
		credential, id := getCredential(r.Context()), uuid.Must(uuid.NewV7())
		action := &wire.OperatorAction{
			Id: id[:], UnixNanos: time.Now().UnixNano(), Node: uint32(s.nodeID),
			TokenId: access.GetTokenID(credential), TokenName: credential.Name, Request: truncateText(r.Method + " " + r.URL.EscapedPath()),
		}
		if err := s.host.BeginAction(action, access.HasRole(credential, access.RoleAdmin)); err != nil {
			return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v cannot record the action: %v", s.nodeID, err)
		}
		defer s.host.EndAction(action)
		document, failure := serve(w, r.WithContext(context.WithValue(r.Context(), actionKey{}, action)))
		if action.Status = http.StatusOK; failure != nil {
			action.Status = uint32(failure.status)
		}
		s.logger.Info("operator action", "action_id", id.String(), "token_id", action.TokenId, "token_name", action.TokenName,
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
