package blobstore

// The AWS SDK takes any response with status 200 for a page of a listing: an empty body, or a proxy's HTML, is an empty page.

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// listingValidator is an s3.HTTPClient that fails unless a listing's response is one. The SDK then repeats the request.
type listingValidator struct{ s3.HTTPClient }

func (v listingValidator) Do(request *http.Request) (*http.Response, error) {
	response, err := v.HTTPClient.Do(request)
	if err != nil || response.StatusCode/100 != 2 || !request.URL.Query().Has("list-type") {
		return response, err
	}
	defer response.Body.Close()
	body, err := readListingPage(request.Context(), response.Body)
	if err != nil {
		return nil, fmt.Errorf("the response with status %d is no listing: %w", response.StatusCode, err)
	}
	validated := *response
	validated.Body = io.NopCloser(bytes.NewReader(body))
	return &validated, nil
}

func readListingPage(ctx context.Context, reader io.Reader) ([]byte, error) {
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
	}
	body, err := io.ReadAll(reader)
	if err == nil {
		err = xml.Unmarshal(body, &page)
	}
	if err == nil && page.IsTruncated && page.NextContinuationToken == "" {
		err = errors.New("IsTruncated is true, but NextContinuationToken is empty")
	}
	extendTimeout(ctx, 0) // A bucket with versioning has pages without keys.
	return body, err
}
