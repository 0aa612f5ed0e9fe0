package cookies

// The cookies that a site gives to a crawl that is signed in are secrets too. So the worker that
// gets one seals its value, the holder keeps and commits it so, and only the worker that sends it opens it.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
)

const (
	sealedMark = "\x01" // as packedMark
	sealBytes  = 12 + 16
	// A shorter value than minSealed is no secret, and may be a language, which PassedOn must see.
	minSealed = len("en-GB") + 1
)

// A Seal gives equal values equal forms, so that sealed lists can still be compared.
type Seal struct {
	aead     cipher.AEAD
	nonceKey []byte
}

// NewSeal returns the seal of a key.
func NewSeal(key [64]byte) Seal {
	block, _ := aes.NewCipher(key[:32]) // The length is right,
	aead, _ := cipher.NewGCM(block)     // and so is that of AES's blocks.
	return Seal{aead, key[32:]}
}

// Close returns the cookies with their values sealed.
func (s Seal) Close(l List) (sealed List) {
	for _, c := range l {
		if value := []byte(unpack(c.Value)); len(value) >= minSealed {
			mac := hmac.New(sha256.New, s.nonceKey)
			mac.Write(value)
			nonce := slices.Clip(mac.Sum(nil)[:s.aead.NonceSize()])
			c = proto.CloneOf(c)
			c.Value = sealedMark + base64.RawURLEncoding.EncodeToString(s.aead.Seal(nonce, nonce, value, nil))
		}
		sealed = append(sealed, c)
	}
	return sealed
}

// Open returns the pairs as they are to be sent. It leaves out those of another seal.
func (s Seal) Open(pairs Pairs) (open Pairs) {
	for _, p := range pairs {
		if encoded, sealed := strings.CutPrefix(p.Value, sealedMark); sealed {
			data, _ := base64.RawURLEncoding.DecodeString(encoded) // The seal shows any damage.
			if len(data) < sealBytes {
				continue
			}
			value, err := s.aead.Open(nil, data[:s.aead.NonceSize()], data[s.aead.NonceSize():], nil)
			if err != nil {
				continue
			}
			p.Value = string(value)
		}
		open = append(open, p)
	}
	return open
}

// sentBytes is the length that a value has in a request.
func sentBytes(value string) int {
	if encoded, sealed := strings.CutPrefix(value, sealedMark); sealed {
		return base64.RawURLEncoding.DecodedLen(len(encoded)) - sealBytes
	}
	return len(value)
}
