package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// fetchDocument sends GET url on a kept-alive connection, and decodes the response into document unless that is nil.
func (h *Harness) fetchDocument(ctx context.Context, url string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+h.ClusterFile.Token)
	response, err := h.httpClient.Do(request)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	switch err = errors.Join(err, response.Body.Close()); {
	case err == nil && response.StatusCode != http.StatusOK:
		return fmt.Errorf("GET %s returned %s, expected 200", url, response.Status)
	case err != nil || document == nil:
		return err
	}
	return json.Unmarshal(body, document)
}
