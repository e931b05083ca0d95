package server

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/access"
	"github.com/nivara-health/quorate/internal/wire"
)

const maxActionTextBytes = 300

// ActionLog keeps operator actions durably.
type ActionLog interface {
	// BeginAction returns once action is durable.
	BeginAction(action *wire.OperatorAction) error
	// EndAction adds the detail and the status to an action that has begun.
	EndAction(action *wire.OperatorAction)
}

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
		if s.actions != nil {
			if err := s.actions.BeginAction(action); err != nil {
				return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v cannot record the action: %v", s.nodeID, err)
			}
			defer s.actions.EndAction(action)
		}
		document, failure := serve(w, r.WithContext(context.WithValue(r.Context(), actionKey{}, action)))
		if action.Status = http.StatusOK; failure != nil {
			action.Status = uint32(failure.status)
		}
		s.logger.Info("operator action", "action_id", id.String(), "token_id", action.TokenId, "token_name", action.TokenName,
			"request", action.Request, "detail", action.Detail, "status", action.Status)
		return document, failure
	}
}
