package gatewaystub

// Several stubs can act as one bank. Each key has one owner, chosen by its hash, and any other stub forwards the
// key's calls to it. A caller can therefore use any stub, as behind a load balancer. Routing by key in the nodes
// instead would split each of their bulk calls, and change what a benchmark measures.

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

const (
	// shardHeader marks a forwarded request, and holds the shard that its sender expects, as INDEX/COUNT.
	shardHeader   = "Stub-Shard"
	maxShardCount = 256
	// maxIdleConnectionCount, for each other shard, exceeds the calls that are in flight to it.
	maxIdleConnectionCount = 8192
)

// shardSet is the stubs of one bank. A stub that runs alone has one shard.
type shardSet struct {
	urls      []string
	ownIndex  int
	transport *http.Transport
}

func newShardSet(urls []string, ownIndex int) (*shardSet, error) {
	if len(urls) > maxShardCount {
		return nil, fmt.Errorf("the shard count is %d, expected at most %d", len(urls), maxShardCount)
	}
	for index, rawURL := range urls {
		parsed, err := url.Parse(rawURL)
		if err != nil || parsed.Host == "" || rawURL != "http://"+parsed.Host || slices.Contains(urls[:index], rawURL) {
			return nil, fmt.Errorf("shard %d is %q, expected a unique http://HOST:PORT", index, rawURL)
		}
	}
	if len(urls) == 0 {
		urls = []string{""}
	}
	if ownIndex < 0 || ownIndex >= len(urls) {
		return nil, fmt.Errorf("the shard index is %d, expected 0 to %d", ownIndex, len(urls)-1)
	}
	return &shardSet{urls, ownIndex, &http.Transport{
		MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: idleTimeout / 2, DisableCompression: true,
	}}, nil
}

func (s *shardSet) findOwner(key string) int {
	if len(s.urls) == 1 {
		return 0
	}
	hash := hashKey(key)
	return int(binary.BigEndian.Uint64(hash[:]) % uint64(len(s.urls)))
}

func (s *shardSet) formatShard(index int) string { return fmt.Sprintf("%d/%d", index, len(s.urls)) }

// isLocalRequest reports whether request concerns only this shard.
func (s *shardSet) isLocalRequest(request *http.Request) bool {
	return len(s.urls) == 1 || request.Header.Get(shardHeader) != ""
}

// rejectMisdirected refuses the requests of a stub with another list of shards, which would give a key two owners.
func (s *shardSet) rejectMisdirected(next http.Handler) http.Handler {
	ownShard := s.formatShard(s.ownIndex)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expected := request.Header.Get(shardHeader); expected != "" && expected != ownShard {
			message := fmt.Sprintf("this stub is shard %s, expected %q", ownShard, expected)
			http.Error(writer, message, http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// sendRequest sends a request for target, a path with its query, to the shard at index. It modifies header.
func (s *shardSet) sendRequest(
	ctx context.Context, index int, method, target string, header http.Header, body []byte,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.urls[index]+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// With GetBody, the transport would repeat a payout whose response the owner has dropped.
	request.Header, request.GetBody = header, nil
	request.Header.Set(shardHeader, s.formatShard(index))
	return s.transport.RoundTrip(request)
}

// copyResponse writes the body of the shard's response to output, if its status is 200.
func (s *shardSet) copyResponse(
	ctx context.Context, output io.Writer, index int, method, target string, body []byte,
) error {
	response, err := s.sendRequest(ctx, index, method, target, http.Header{}, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("shard %s answered status %d, expected 200", s.urls[index], response.StatusCode)
	}
	_, err = io.Copy(output, response.Body)
	return err
}

// forwardCall relays a single call. If the owner gives no response, the caller gets none either.
func (s *shardSet) forwardCall(writer http.ResponseWriter, request *http.Request, owner int, body []byte) {
	response, err := s.sendRequest(
		request.Context(), owner, request.Method, request.URL.RequestURI(), request.Header.Clone(), body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	maps.Copy(writer.Header(), response.Header)
	writer.WriteHeader(response.StatusCode)
	if _, err := io.Copy(writer, response.Body); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// splitRequests returns the requests for this shard, the invalid ones included, and a bulk body for each other shard.
func (s *shardSet) splitRequests(requests []Request) (local []Request, bodies [][]byte) {
	bodies = make([][]byte, len(s.urls))
	for _, request := range requests {
		owner := s.findOwner(request.Key)
		if owner == s.ownIndex || request.Fault != "" || len(request.Body) == 0 {
			local = append(local, request)
			continue
		}
		line := appendJSONString(append(bodies[owner], `{"idempotency_key":`...), request.Key)
		if !request.NotAfter.IsZero() {
			line = append(request.NotAfter.AppendFormat(append(line, `,"not_after":"`...), time.RFC3339Nano), '"')
		}
		bodies[owner] = append(append(append(line, `,"body":`...), request.Body...), "}\n"...)
	}
	return local, bodies
}

// listPayments returns a page of the concatenation of all shards' payments. query must be valid.
func (s *shardSet) listPayments(ctx context.Context, query url.Values) ([]byte, error) {
	offset, _ := strconv.Atoi(query.Get("cursor")) // The first page has no cursor.
	merged := paymentPage{Payments: []listedPayment{}}
	for index := range s.urls {
		query.Set("cursor", strconv.Itoa(max(offset-merged.PaymentCount, 0)))
		var body bytes.Buffer
		var page paymentPage
		if err := s.copyResponse(ctx, &body, index, http.MethodGet, PaymentsPath+"?"+query.Encode(), nil); err != nil {
			return nil, err
		}
		if err := json.Unmarshal(body.Bytes(), &page); err != nil {
			return nil, err
		}
		merged.Since, merged.Until, merged.PaymentCount = page.Since, page.Until, merged.PaymentCount+page.PaymentCount
		if len(merged.Payments) == 0 {
			merged.Payments = page.Payments
		}
	}
	if nextOffset := offset + len(merged.Payments); nextOffset < merged.PaymentCount {
		merged.NextCursor = strconv.Itoa(nextOffset)
	}
	return json.Marshal(merged)
}

var errForeignKey = errors.New("a logged key belongs to another shard; keep the shard count and index of the log")

// checkOwnership refuses a logged call that another list of shards has put here, since its key could pay again.
func (s *shardSet) checkOwnership(call *Call) error {
	if owner := s.findOwner(call.Key); owner != s.ownIndex && call.Outcome.isStored() {
		return fmt.Errorf("%w: its shard is %s, expected %s", errForeignKey, s.formatShard(owner), s.formatShard(s.ownIndex))
	}
	return nil
}
