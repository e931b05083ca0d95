package blobstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"github.com/nivara-health/quorate/internal/library/dialer"
)

const defaultRegion = "us-east-1"

// bucketBackend is a Backend over S3, or over a bucket in memory.
type bucketBackend struct {
	bucket *blob.Bucket
	// isShared is set in the result of Pin, which must not close bucket.
	isShared bool
	// uploads is nil unless bucket is in S3.
	uploads *multipartUploads
}

// NewBucketBackend returns a Backend that owns bucket.
func NewBucketBackend(bucket *blob.Bucket) Backend {
	backend := bucketBackend{bucket: bucket}
	if client := (*s3.Client)(nil); bucket.As(&client) {
		backend.uploads = newMultipartUploads(client)
	}
	return backend
}

func (bucketBackend) Create(context.Context) error { return nil }

func (b bucketBackend) Pin(context.Context) (Backend, error) {
	return bucketBackend{b.bucket, true, b.uploads}, nil
}

func (b bucketBackend) Close() error {
	if b.isShared {
		return nil
	}
	if b.uploads != nil {
		b.uploads.waitForUploads()
	}
	return b.bucket.Close()
}

func (b bucketBackend) Write(ctx context.Context, name string, content []byte) error {
	options := &blob.WriterOptions{ContentType: "application/octet-stream"}
	if b.uploads != nil && len(content) >= minMultipartBytes {
		return b.uploads.writeObject(ctx, b.bucket, name, content, options)
	}
	return b.bucket.WriteAll(ctx, name, content, options)
}

func (b bucketBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	reader, err := b.bucket.NewRangeReader(ctx, name, offset, length, nil)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil, ErrNotFound
	} else if _, isCold := errors.AsType[*types.InvalidObjectState](err); isCold {
		return nil, ErrColdStorage
	} else if hasStatus(err, http.StatusRequestedRangeNotSatisfiable) {
		return nil, nil // The object ends at or before offset.
	} else if err != nil {
		return nil, err
	}
	defer reader.Close()
	return readContent(ctx, reader, reader.Size()-offset, length)
}

func hasStatus(err error, statusCode int) bool {
	responseErr, isResponse := errors.AsType[*awshttp.ResponseError](err)
	return isResponse && responseErr.HTTPStatusCode() == statusCode
}

func (b bucketBackend) List(ctx context.Context, prefix string, isRecursive bool) (names []string, err error) {
	options := &blob.ListOptions{Prefix: prefix}
	if !isRecursive {
		options.Delimiter = "/"
	}
	for objects := b.bucket.List(options); ; {
		object, err := objects.Next(ctx)
		// The iterator returns io.EOF itself at the end. A broken connection wraps it.
		switch {
		case err == io.EOF: //nolint:errorlint // See above.
			return names, nil
		case hasStatus(err, http.StatusForbidden):
			return nil, fmt.Errorf("%w: %w", ErrListingDenied, err)
		case err != nil:
			return nil, err
		}
		if isValidName(object.Key) && (object.IsDir || !strings.HasSuffix(object.Key, "/")) {
			names = append(names, object.Key)
		}
	}
}

func (b bucketBackend) Delete(ctx context.Context, name string) error {
	if err := b.bucket.Delete(ctx, name); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return nil
}

// newHTTPClient takes the SDK's transport, which has its proxy and authorities. Like the SDK, it follows only a redirect that keeps the method.
func newHTTPClient(transport *http.Transport) *http.Client {
	const maxRedirectCount = 10
	// The SDK keeps 10 idle connections, so most requests of a wider read-ahead would dial.
	transport.DialContext, transport.MaxIdleConns, transport.MaxIdleConnsPerHost = dialer.DialContext, maxCallCount, maxCallCount
	return &http.Client{Transport: dialer.Pool{Transport: transport}, CheckRedirect: func(request *http.Request, via []*http.Request) error {
		if code := request.Response.StatusCode; code != http.StatusTemporaryRedirect && code != http.StatusPermanentRedirect || len(via) >= maxRedirectCount {
			return http.ErrUseLastResponse
		}
		if request.URL.Host != via[0].URL.Host {
			request.Header.Del("X-Amz-Security-Token")
		}
		return nil
	}}
}

// openS3 consults the AWS default credential chain only without static credentials.
func openS3(ctx context.Context, configuration Config) (*blob.Bucket, error) {
	location, err := url.Parse(configuration.URL)
	if err != nil {
		return nil, err
	}
	var loadOptions []func(*awsconfig.LoadOptions) error
	if configuration.AccessKeyID != "" {
		provider := credentials.NewStaticCredentialsProvider(configuration.AccessKeyID, configuration.SecretAccessKey, "")
		loadOptions = append(loadOptions, awsconfig.WithCredentialsProvider(provider))
	}
	awsConfig, err := awsconfig.LoadDefaultConfig(ctx, loadOptions...)
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if configuration.AccessKeyID == "" && isStatic(awsConfig.Credentials) {
		awsConfig.Credentials = &reloadingCredentials{current: awsConfig.Credentials}
	}
	client := s3.NewFromConfig(awsConfig, func(options *s3.Options) {
		if region := location.Query().Get("region"); region != "" {
			options.Region = region
		} else if options.Region == "" {
			options.Region = defaultRegion
		}
		if endpoint := location.Query().Get("endpoint"); endpoint != "" {
			options.BaseEndpoint, options.UsePathStyle = &endpoint, true
		}
		if sdkClient, isBuildable := options.HTTPClient.(*awshttp.BuildableClient); isBuildable {
			options.HTTPClient = newHTTPClient(sdkClient.GetTransport())
		}
		options.HTTPClient = listingValidator{options.HTTPClient}
		// Every block is authenticated when it is decrypted.
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
	bucket, err := s3blob.OpenBucket(ctx, client, location.Host, &s3blob.Options{RequestChecksumCalculation: awsConfig.RequestChecksumCalculation})
	if prefix := strings.Trim(location.Path, "/"); err == nil && prefix != "" {
		bucket = blob.PrefixedBucket(bucket, prefix+"/")
	}
	return bucket, err
}
