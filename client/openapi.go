package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

// GetOpenAPI returns the OpenAPI 3.0 document of module's active version.
func (c *Client) GetOpenAPI(ctx context.Context, module string) (json.RawMessage, error) {
	var document json.RawMessage
	err := c.callHTTP(ctx, httpCall{method: http.MethodGet, path: "/v1/modules/" + url.PathEscape(module) + "/openapi"}, &document)
	return document, err
}
