package blobstore

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/library/yield"

	"github.com/klauspost/compress/zstd"
)

// An object is a header and its blocks (docs/reference/formats.md). Each object has its own
// data key, so a change of Key rewrites only the header, and a block's nonce is its index.
const (
	// MaxBlockBytes bounds a block before compression.
	MaxBlockBytes = 256 << 20
	maxBlockCount = 1 << 16

	objectVersion = 1
	// The header's plain part is: version (1), key ID (8), block count (4).
	keyIDOffset, blockCountOffset, plainHeaderBytes = 1, 9, 13
	nonceBytes, tagBytes                            = 12, 16
	// initialReadBytes usually covers the header and a small first block.
	initialReadBytes = 32 << 10
)

// The constructors fail only on invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBlockBytes))
		return decoder
	})
)

func newCipher(key Key) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // Fails only for an invalid key size.
	aead, _ := cipher.NewGCM(block)   // Fails only for an invalid block size.
	return aead
}

func makeBlockNonce(index int) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, nonceBytes-4, nonceBytes), uint32(index))
}

func getHeaderBytes(blockCount int) int {
	return plainHeaderBytes + nonceBytes + len(Key{}) + 4*blockCount + tagBytes
}

// header is the decrypted beginning of an object.
type header struct {
	keyID      KeyID
	dataKey    Key
	blockSizes []uint32
}

// encode authenticates name too, so that one object cannot stand in for another.
func (h *header) encode(key Key, name string) []byte {
	keyID := key.GetID()
	encoded := binary.BigEndian.AppendUint32(append([]byte{objectVersion}, keyID[:]...), uint32(len(h.blockSizes)))
	associatedData := slices.Concat(encoded, []byte(name))
	nonce := make([]byte, nonceBytes)
	_, _ = rand.Read(nonce)                                                                // Never fails.
	secret, _ := binary.Append(slices.Clone(h.dataKey[:]), binary.BigEndian, h.blockSizes) // Fails only for a type without a fixed size.
	return newCipher(key).Seal(append(encoded, nonce...), nonce, secret, associatedData)
}

// measureHeader returns the size of the header with which content begins.
func measureHeader(content []byte) (int, error) {
	if len(content) < plainHeaderBytes {
		return 0, fmt.Errorf("%w: it has %d bytes", ErrDamaged, len(content))
	}
	if content[0] != objectVersion {
		return 0, fmt.Errorf("%w: version is %d, expected %d", ErrDamaged, content[0], objectVersion)
	}
	blockCount := binary.BigEndian.Uint32(content[blockCountOffset:])
	if blockCount > maxBlockCount {
		return 0, fmt.Errorf("%w: block count is %d, expected at most %d", ErrDamaged, blockCount, maxBlockCount)
	}
	return getHeaderBytes(int(blockCount)), nil
}

func decodeHeader(keys []Key, name string, content []byte) (*header, error) {
	headerBytes, err := measureHeader(content)
	if err != nil {
		return nil, err
	}
	if len(content) < headerBytes {
		return nil, fmt.Errorf("%w: its header is truncated", ErrDamaged)
	}
	h := &header{keyID: GetKeyID(content)}
	sealed := content[plainHeaderBytes:headerBytes]
	openHeader := func(key Key) ([]byte, error) {
		keyID, associatedData := key.GetID(), slices.Concat(content[:plainHeaderBytes], []byte(name))
		copy(associatedData[keyIDOffset:], keyID[:])
		return newCipher(key).Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], associatedData)
	}
	keyIndex := slices.IndexFunc(keys, func(key Key) bool { return key.GetID() == h.keyID })
	if keyIndex < 0 {
		for _, key := range keys {
			if _, err := openHeader(key); err == nil {
				return nil, fmt.Errorf("%w: its key ID is %s, expected %s", ErrDamaged, h.keyID, key.GetID())
			}
		}
		return nil, fmt.Errorf("it is encrypted under key %s, which is %w", h.keyID, ErrUnknownKey)
	}
	secret, err := openHeader(keys[keyIndex])
	if err != nil {
		return nil, fmt.Errorf("%w: its header fails authentication", ErrDamaged)
	}
	h.dataKey = Key(secret)
	for size := range slices.Chunk(secret[len(Key{}):], 4) {
		h.blockSizes = append(h.blockSizes, binary.BigEndian.Uint32(size))
	}
	return h, nil
}

func encodeObject(key Key, name string, blocks [][]byte) ([]byte, error) {
	if len(blocks) == 0 || len(blocks) > maxBlockCount {
		return nil, fmt.Errorf("object %s has %d blocks, expected 1 to %d", name, len(blocks), maxBlockCount)
	}
	h := &header{}
	_, _ = rand.Read(h.dataKey[:]) // Never fails.
	aead := newCipher(h.dataKey)
	capacity := getHeaderBytes(len(blocks))
	for _, block := range blocks {
		if len(block) > MaxBlockBytes {
			return nil, fmt.Errorf("object %s has a block of %d bytes, expected at most %d", name, len(block), MaxBlockBytes)
		}
		capacity += getEncoder().MaxEncodedSize(len(block)) + tagBytes
	}
	content := make([]byte, getHeaderBytes(len(blocks)), capacity)
	var pacer yield.Pacer
	for index, block := range blocks {
		pacer.YieldIfDue()
		start := len(content)
		content = getEncoder().EncodeAll(block, content)
		content = aead.Seal(content[:start], makeBlockNonce(index), content[start:], nil)
		h.blockSizes = append(h.blockSizes, uint32(len(content)-start))
	}
	copy(content, h.encode(key, name))
	return content, nil
}

// Object reads single blocks of a stored object. It is safe for concurrent use.
type Object struct {
	store  *Store
	name   string
	header *header
	// initialContent is what OpenObject has read.
	initialContent []byte
}

// OpenObject reads and authenticates an object's header.
func (s *Store) OpenObject(ctx context.Context, name string) (*Object, error) {
	return s.openObject(ctx, name, initialReadBytes)
}

// LoadObject is OpenObject for a caller that needs all blocks: it reads them with one request.
// It also refuses bytes after the last block, which nothing authenticates.
func (s *Store) LoadObject(ctx context.Context, name string) (*Object, error) {
	object, err := s.openObject(ctx, name, -1)
	if err == nil && int64(len(object.initialContent)) > object.countBytes() {
		return nil, fmt.Errorf("read %s: %w: it has %d bytes, expected %d",
			name, ErrDamaged, len(object.initialContent), object.countBytes())
	}
	return object, err
}

func (s *Store) openObject(ctx context.Context, name string, length int64) (*Object, error) {
	keys, err := s.keys()
	if err != nil {
		return nil, err
	}
	object := &Object{store: s, name: name}
	if object.initialContent, err = s.readRange(ctx, name, 0, length); err != nil {
		return nil, err
	}
	if headerBytes, err := measureHeader(object.initialContent); err == nil && headerBytes > len(object.initialContent) {
		if object.initialContent, err = s.readRange(ctx, name, 0, int64(headerBytes)); err != nil {
			return nil, err
		}
	}
	if object.header, err = decodeHeader(keys, name, object.initialContent); errors.Is(err, ErrUnknownKey) {
		err = s.describeUnknownKey(ctx, GetKeyID(object.initialContent), err)
	}
	if err != nil {
		return nil, describeError("read", name, err)
	}
	return object, nil
}

// VerifyEncoded authenticates all of content, which is a result of ReadEncoded, and returns its Object.
func (s *Store) VerifyEncoded(name string, content []byte) (*Object, error) {
	keys, err := s.keys()
	if err != nil {
		return nil, err
	}
	object := &Object{store: s, name: name, initialContent: content}
	if object.header, err = decodeHeader(keys, name, content); err != nil {
		return nil, describeError("read", name, err)
	}
	if object.countBytes() != int64(len(content)) {
		return nil, fmt.Errorf("read %s: %w: it has %d bytes, expected %d", name, ErrDamaged, len(content), object.countBytes())
	}
	aead, remaining := newCipher(object.header.dataKey), content[getHeaderBytes(len(object.header.blockSizes)):]
	var compressed []byte
	for index, size := range object.header.blockSizes {
		if compressed, err = aead.Open(compressed[:0], makeBlockNonce(index), remaining[:size], nil); err != nil {
			return nil, fmt.Errorf("read %s: %w: block %d fails authentication", name, ErrDamaged, index)
		}
		remaining = remaining[size:]
	}
	return object, nil
}

// CountBlocks returns the number of blocks that were passed to Write.
func (o *Object) CountBlocks() int { return len(o.header.blockSizes) }

// countBytes returns the stored size that the header describes.
func (o *Object) countBytes() int64 { return o.getBlockOffset(len(o.header.blockSizes)) }

// CheckLength returns an error unless the stored object ends with its last block.
func (o *Object) CheckLength(ctx context.Context) (err error) {
	byteCount, readByteCount := o.countBytes(), int64(len(o.initialContent))
	// A shorter initial read has reached the object's end.
	if readByteCount >= initialReadBytes && readByteCount <= byteCount {
		var tail []byte
		if tail, err = o.store.readRange(ctx, o.name, byteCount-1, 2); err != nil {
			return err
		}
		readByteCount = byteCount - 1 + int64(len(tail))
	}
	switch {
	case readByteCount < byteCount:
		err = fmt.Errorf("read %s: %w: it has fewer than %d bytes", o.name, ErrDamaged, byteCount)
	case readByteCount > byteCount:
		err = fmt.Errorf("read %s: %w: it has more than %d bytes", o.name, ErrDamaged, byteCount)
	}
	return err
}

// MoveTo returns an Object that reads its remaining blocks through store, which is the same location.
func (o *Object) MoveTo(store *Store) *Object {
	return &Object{store: store, name: o.name, header: o.header, initialContent: o.initialContent}
}

// HasLoadedBlock reports whether ReadBlock(index) accesses no storage.
func (o *Object) HasLoadedBlock(index int) bool {
	return index < 0 || index >= len(o.header.blockSizes) || o.getBlockOffset(index+1) <= int64(len(o.initialContent))
}

func (o *Object) getBlockOffset(index int) int64 {
	offset := int64(getHeaderBytes(len(o.header.blockSizes)))
	for _, size := range o.header.blockSizes[:index] {
		offset += int64(size)
	}
	return offset
}

// ReadBlock returns the block at index, as it was passed to Write.
func (o *Object) ReadBlock(ctx context.Context, index int) ([]byte, error) {
	sizes := o.header.blockSizes
	if index < 0 || index >= len(sizes) {
		return nil, fmt.Errorf("read %s: block index is %d, expected less than %d", o.name, index, len(sizes))
	}
	offset, size := o.getBlockOffset(index), int64(sizes[index])
	var sealed []byte
	var err error
	if offset+size <= int64(len(o.initialContent)) {
		sealed = o.initialContent[offset : offset+size]
	} else if sealed, err = o.store.readRange(ctx, o.name, offset, size); err != nil {
		return nil, err
	}
	compressed, err := newCipher(o.header.dataKey).Open(nil, makeBlockNonce(index), sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w: block %d fails authentication", o.name, ErrDamaged, index)
	}
	block, err := getDecoder().DecodeAll(compressed, nil)
	return block, describeError("decompress", o.name, err)
}
