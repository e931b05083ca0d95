// Package blobtest provides object stores for tests.
package blobtest

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/verify/portrange/porttest"
)

// serverVariable names the environment variable that holds the path of SeaweedFS's weed executable.
const serverVariable = "QUORATE_TEST_SEAWEEDFS"

const (
	bucketName     = "quorate"
	startupTimeout = 90 * time.Second
)

// ForEachBackend runs test against a directory and against S3.
func ForEachBackend(t *testing.T, test func(t *testing.T, configuration blobstore.Config)) {
	t.Run("directory", func(t *testing.T) { test(t, NewDirectory(t)) })
	t.Run("s3", func(t *testing.T) { test(t, NewS3(t)) })
}

// Open opens a Store for the duration of the test.
func Open(t testing.TB, configuration blobstore.Config) *blobstore.Store {
	store, err := blobstore.Open(t.Context(), configuration)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// NewDirectory returns an empty directory with a new key file.
func NewDirectory(t testing.TB) blobstore.Config {
	return blobstore.Config{URL: t.TempDir(), KeyFile: createKeyFile(t)}
}

func createKeyFile(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "keys")
	_, err := blobstore.AddKey(path)
	require.NoError(t, err)
	return path
}

// NewS3 starts SeaweedFS on loopback for the duration of the test, and returns
// an empty bucket with a new key file. It skips the test unless QUORATE_TEST_SEAWEEDFS is set.
func NewS3(t testing.TB) blobstore.Config {
	executable := os.Getenv(serverVariable)
	if executable == "" {
		t.Skipf("%s is not set to the path of SeaweedFS's weed executable", serverVariable)
	}
	configuration := blobstore.Config{KeyFile: createKeyFile(t), AccessKeyID: rand.Text(), SecretAccessKey: rand.Text()}
	endpoint, logPath := startServer(t, executable, configuration)
	configuration.URL = "s3://" + bucketName + "/test?endpoint=" + endpoint
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(configuration.AccessKeyID, configuration.SecretAccessKey, ""),
	})
	ctx, cancel := context.WithTimeout(t.Context(), startupTimeout)
	defer cancel()
	for {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucketName)}) // Fails once the bucket exists.
		// The first write succeeds only after the volume server has joined.
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucketName), Key: new("ready"), Body: strings.NewReader("1")})
		if err == nil {
			return configuration
		}
		if ctx.Err() != nil {
			serverLog, _ := os.ReadFile(logPath)
			t.Fatalf("SeaweedFS did not accept a write within %s: %v\n%s", startupTimeout, err, serverLog)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func startServer(t testing.TB, executable string, configuration blobstore.Config) (endpoint, logPath string) {
	directory := t.TempDir()
	identitiesPath, logPath := filepath.Join(directory, "identities.json"), filepath.Join(directory, "server.log")
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		configuration.AccessKeyID, configuration.SecretAccessKey)
	require.NoError(t, os.WriteFile(identitiesPath, []byte(identities), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-s3", "-s3.config=" + identitiesPath, "-s3.port.iceberg=0",
	}
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	ports := porttest.ReservePorts(t, len(portFlags))
	for index, flag := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flag, ports[index]))
	}
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	server := exec.CommandContext(t.Context(), executable, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, logFile, logFile
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait()
		// The killed server leaves a Unix socket for most of its ports.
		for _, port := range ports {
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", port))
			for _, socket := range sockets {
				_ = os.Remove(socket)
			}
		}
	})
	return fmt.Sprintf("http://127.0.0.1:%d", ports[0]), logPath
}
