package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/config"
)

// s3Proxy counts and delays the requests to an S3 server.
type s3Proxy struct{ requestCount, delayNanos atomic.Int64 }

// startS3Proxy skips the benchmark unless QUORATE_TEST_SEAWEEDFS is set.
func startS3Proxy(b *testing.B) (*s3Proxy, blobstore.Config) {
	proxy, location := &s3Proxy{}, blobtest.NewS3(b)
	bucketURL, endpoint, _ := strings.Cut(location.URL, "?endpoint=")
	target, err := url.Parse(endpoint)
	require.NoError(b, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) {
		writer.WriteHeader(http.StatusBadGateway)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy.requestCount.Add(1)
		time.Sleep(time.Duration(proxy.delayNanos.Load()))
		forwarder.ServeHTTP(writer, request)
	}))
	b.Cleanup(server.Close)
	location.URL = bucketURL + "?endpoint=" + server.URL
	return proxy, location
}

// measureS3Feed archives during the load. A segment has about half of maxBacklogBytes, or 1 MiB if that is 0.
func measureS3Feed(
	b *testing.B, moduleDirectory string, maxBacklogBytes uint64, submitLoad func(*testing.B, *client.Client),
) {
	proxy, location := startS3Proxy(b)
	c := feedBenchmark{Cluster: startFeedPartition(b, moduleDirectory, func(node *config.Node) {
		node.Archive = config.Archive{BlobStore: location, LocalLeafCount: 1, MaxBacklogBytes: maxBacklogBytes}
	})}
	defer func() { require.NoError(b, c.Close()) }()
	submitLoad(b, c.Client)
	waitUntilConstant(proxy.requestCount.Load)
	for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
		proxy.delayNanos.Store(int64(delay))
		b.Run("delay="+delay.String(), c.measureInterfaces)
	}
}
