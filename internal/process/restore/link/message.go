// Package link carries the steps of a restore from its command to the worker on each new node.
//
// The new nodes have neither configs nor certificates yet: those depend on the cut. Both ends have the backup's key file,
// whose holder can read every row anyway, so each message is encrypted as an object of the backup would be.
// A response is bound to its request, and a request to its session and its position in it.
package link

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	stepPath = "/restore/v1/steps"
	// requestName is authenticated with each request.
	requestName = "restore/v1/request"
)

func makeResponseName(sealedRequest []byte) string {
	return fmt.Sprintf("restore/v1/response/%x", sha256.Sum256(sealedRequest))
}

func sealMessage(keys *blobstore.Store, name string, message *backuppb.WorkerMessage) ([]byte, error) {
	return keys.Encode(name, wire.Marshal(message))
}

func openMessage(ctx context.Context, keys *blobstore.Store, name string, sealed []byte) (*backuppb.WorkerMessage, error) {
	object, err := keys.VerifyEncoded(name, sealed)
	if err != nil {
		return nil, err
	}
	encoded, err := object.ReadBlock(ctx, 0)
	message := &backuppb.WorkerMessage{}
	return message, errors.Join(err, message.UnmarshalVTUnsafe(encoded))
}

func readBody(body io.ReadCloser) ([]byte, error) {
	return io.ReadAll(http.MaxBytesReader(nil, body, blobstore.MaxBlockBytes))
}
