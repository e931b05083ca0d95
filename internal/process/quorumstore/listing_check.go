package quorumstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrStaleListing means that a listing lacks an object that exists.
var ErrStaleListing = errors.New("the storage's listings trail its writes; an archive needs list-after-write consistency")

// WriteThenList writes the empty object prefix+suffix, and lists prefix. It returns ErrStaleListing if that lacks the object.
func (s *Store) WriteThenList(ctx context.Context, prefix, suffix string) ([]string, error) {
	if err := s.Write(ctx, prefix+suffix, nil); err != nil {
		return nil, err
	}
	names, err := s.List(ctx, prefix)
	if err == nil && !slices.Contains(names, prefix+suffix) {
		return nil, fmt.Errorf("%s was written, but is not listed: %w", prefix+suffix, ErrStaleListing)
	}
	return names, err
}

// ProbeListing is WriteThenList of a new name.
func (s *Store) ProbeListing(ctx context.Context, prefix string) error {
	_, err := s.WriteThenList(ctx, prefix, strings.ToLower(rand.Text()))
	return err
}
