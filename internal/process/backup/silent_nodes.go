package backup

import (
	"context"
	"net/http"
	"slices"
	"time"
)

// probeTimeout is how long a backup waits, for all nodes together, to learn which ones to try first.
const probeTimeout = 2 * time.Second

// sortSilentLast returns a copy of items that is otherwise in their order.
func sortSilentLast[T any](items []T, isSilent func(T) bool) []T {
	silent := slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !isSilent(item) })
	return append(slices.DeleteFunc(slices.Clone(items), isSilent), silent...)
}

// findSilentURLs probes at once those of urls that this attempt has not probed.
func (s *httpSource) findSilentURLs(ctx context.Context, urls []string) (isSilentByURL map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	results := map[string]chan bool{}
	for _, url := range urls {
		if _, isProbed := s.isSilentByURL[url]; !isProbed {
			result := make(chan bool, 1)
			results[url] = result
			go func() { result <- s.probeNode(ctx, url) != nil }()
		}
	}
	for url, result := range results {
		s.isSilentByURL[url] = <-result
	}
	return s.isSilentByURL
}

func (s *httpSource) probeNode(ctx context.Context, nodeURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nodeURL+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
