package blobstore

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"

	"github.com/nivara-health/quorate/internal/config"
)

const defaultRegion = "us-east-1"

func openDirectory(directory string) (*blob.Bucket, error) {
	bucket, err := fileblob.OpenBucket(directory, &fileblob.Options{
		CreateDir: true, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite,
	})
	if err != nil {
		return nil, fmt.Errorf("open directory %s: %w", directory, err)
	}
	return bucket, config.SyncDirectory(filepath.Dir(directory))
}

// openS3 consults the AWS default credential chain only without static credentials.
func openS3(ctx context.Context, configuration Config) (*blob.Bucket, error) {
	location, err := url.Parse(configuration.URL)
	if err != nil {
		return nil, err
	}
	awsConfig := aws.Config{Credentials: credentials.NewStaticCredentialsProvider(configuration.AccessKeyID, configuration.SecretAccessKey, "")}
	if configuration.AccessKeyID == "" {
		if awsConfig, err = awsconfig.LoadDefaultConfig(ctx); err != nil {
			return nil, fmt.Errorf("load the AWS configuration: %w", err)
		}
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
		// Every block is authenticated when it is decrypted.
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
	bucket, err := s3blob.OpenBucket(ctx, client, location.Host, nil)
	if prefix := strings.Trim(location.Path, "/"); err == nil && prefix != "" {
		bucket = blob.PrefixedBucket(bucket, prefix+"/")
	}
	return bucket, err
}
