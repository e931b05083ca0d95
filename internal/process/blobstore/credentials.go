package blobstore

import (
	"context"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
)

const credentialReloadInterval = time.Second

// reloadingCredentials provides the default chain's static key, which the SDK would read from its file only once.
type reloadingCredentials struct {
	mutex    sync.Mutex
	current  aws.CredentialsProvider
	loadTime time.Time
}

func isStatic(provider aws.CredentialsProvider) bool {
	return aws.IsCredentialsProvider(provider, credentials.StaticCredentialsProvider{})
}

// Retrieve implements aws.CredentialsProvider. While the file has no key, as during an edit, the last one stays in use.
func (r *reloadingCredentials) Retrieve(ctx context.Context) (aws.Credentials, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.loadTime) >= credentialReloadInterval {
		if loaded, err := awsconfig.LoadDefaultConfig(ctx); err == nil && isStatic(loaded.Credentials) {
			r.current = loaded.Credentials
		}
		r.loadTime = time.Now()
	}
	return r.current.Retrieve(ctx)
}
