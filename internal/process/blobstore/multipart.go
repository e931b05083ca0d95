package blobstore

// S3 keeps and bills the parts of an unfinished multipart upload until it is aborted. By default, the SDK aborts with the
// context of the write, so never after a cancellation or a timeout. And runCall returns before the abort, so a process would exit first.

import (
	"context"
	"time"

	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"golang.org/x/sync/semaphore"
)

const (
	// minMultipartBytes is S3's smallest part. A shorter object is one request.
	minMultipartBytes = 5 << 20
	abortTimeout      = 5 * time.Second
)

// multipartUploads writes the large objects of one bucket.
type multipartUploads struct {
	client *s3.Client
	// running has one unit acquired for each upload, until that is complete or aborted.
	running *semaphore.Weighted
}

func newMultipartUploads(client *s3.Client) *multipartUploads {
	return &multipartUploads{client: client, running: semaphore.NewWeighted(maxCallCount)}
}

func (u *multipartUploads) writeObject(ctx context.Context, bucket *blob.Bucket, name string, content []byte, options *blob.WriterOptions) error {
	if err := u.running.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.running.Release(1)
	options.BeforeWrite = func(as func(any) bool) error {
		// The options of a transfer manager can be set only at its creation.
		if manager := (*transfermanager.Client)(nil); as(&manager) {
			*manager = *transfermanager.New(u.client, func(options *transfermanager.Options) {
				options.RequestChecksumCalculation, options.FailTimeout = u.client.Options().RequestChecksumCalculation, abortTimeout
			})
		}
		return nil
	}
	return bucket.WriteAll(ctx, name, content, options)
}

// waitForUploads returns once no upload is running, or after abortTimeout.
func (u *multipartUploads) waitForUploads() {
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	if u.running.Acquire(ctx, maxCallCount) == nil {
		u.running.Release(maxCallCount)
	}
}
