package kv

// A checksum cannot tell that its whole value is gone. So the ledger often notes, in itself, which keys it has.

import (
	"encoding/binary"
	"hash/fnv"
)

// CensusKey has the latest Census.
const CensusKey = "pulse/"

// A Census describes the keys that existed at a revision.
type Census struct {
	Revision int64
	Sum      uint64 // of their marks
}

// KeyDigest stands for a key in Mark.
func KeyDigest(key []byte) uint64 {
	digest := fnv.New64a()
	digest.Write(key)
	return digest.Sum64()
}

// Mark is what a key adds to a census if it was last written at a revision. That is zero for an absent key, and so is its mark.
func Mark(keyDigest uint64, revision int64) uint64 {
	if revision == 0 {
		return 0
	}
	const odd = 0x9e3779b97f4a7c15
	mark := (keyDigest + uint64(revision)*odd) * odd
	return (mark ^ mark>>32) * odd
}

// Encode returns the value for CensusKey.
func (c Census) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(c.Revision)), c.Sum)
}

// DecodeCensus returns the zero Census for the empty value of an older release.
func DecodeCensus(value []byte) Census {
	if len(value) != 16 {
		return Census{}
	}
	return Census{int64(binary.BigEndian.Uint64(value)), binary.BigEndian.Uint64(value[8:])}
}
