package audit

// Most digests of a command have one to three blocks. For such inputs sha256.Sum256 spends about a third of its time
// outside the compression function. A Digester instead pads its own buffer, and reads the digest from the
// state that crypto/sha256 has after those whole blocks (journal/command-cost.md).

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
)

const (
	// stateMagicBytes precede the eight words in the encoded state of crypto/sha256.
	stateMagicBytes = 4
	// minPaddingBytes are the byte 0x80 and the input's length in bits (FIPS 180-4, section 5.1.1).
	minPaddingBytes = 1 + 8
)

type blockHash interface {
	hash.Hash
	encoding.BinaryAppender
}

// init stops a program whose toolchain encodes the state differently, before it computes a wrong digest.
func init() {
	if actual, expected := new(Digester).Sum(), sha256.Sum256(nil); actual != expected {
		panic(fmt.Sprintf("the state of crypto/sha256 yields the digest %x, expected %x", actual, expected))
	}
}

// Sum returns the SHA-256 digest of the fields added since the last Sum.
func (d *Digester) Sum() Hash {
	if d.hash == nil {
		d.hash = sha256.New().(blockHash)
	}
	zeroCount := -(len(d.buffer) + minPaddingBytes) & (sha256.BlockSize - 1)
	padded := append(append(d.buffer, 0x80), make([]byte, zeroCount)...)
	padded = binary.BigEndian.AppendUint64(padded, 8*uint64(len(d.buffer)))
	d.hash.Reset()
	d.hash.Write(padded)
	state, _ := d.hash.AppendBinary(padded[:0]) // It never fails.
	d.buffer = state[:0]
	return Hash(state[stateMagicBytes:])
}
