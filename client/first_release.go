package client

import (
	"context"
	"net/http"
	"slices"

	"github.com/nivara-health/quorate/internal/library/catalog"
)

// newFirstReleaseCheck returns an httpCall.checkNode that keeps an artifact from a node of the first release, which would
// accept it and ignore its newer features. That node's cluster runs protocol 1. It returns nil if the artifact has none.
func (c *Client) newFirstReleaseCheck(compressedArtifact []byte) func(context.Context, *node) *Error {
	featureErr := catalog.CheckFirstProtocolFeatures(compressedArtifact)
	if featureErr == nil {
		return nil
	}
	return func(ctx context.Context, destination *node) *Error {
		// A deploy token may not read /v1/process. Only the first release omits liveness from its status.
		var status Status
		switch failure := c.sendHTTP(ctx, destination, httpCall{method: http.MethodGet, path: "/v1/status?local=true"}, &status); {
		case failure != nil && failure.Code == CodeOutcomeUnknown:
			return newError(CodeUnavailable, "%s", failure.Message)
		case failure == nil && slices.ContainsFunc(status.Nodes, func(listed NodeStatus) bool { return listed.Liveness == "" }):
			return newError(CodeInvalidRequest, "%v", featureErr)
		default:
			return failure
		}
	}
}
