//go:build !(darwin && arm64) || cgo

package fetch

// TLS 1.3 encrypts a site's certificates. But zcrypto logs the key before it reads them, so we
// decrypt them first, and measure them as legacy.go does.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"io"
	"slices"
	"strings"

	ztls "github.com/zmap/zcrypto/tls"
	zx509 "github.com/zmap/zcrypto/x509"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"
)

// From RFC 8446.
const (
	changeCipherRecord = 20
	encryptedRecord    = 23

	serverHelloMessage = 2
	finishedMessage    = 20
)

// A screen13 checks one handshake of TLS 1.3.
type screen13 struct {
	suite    uint16      // that the site's last hello chose
	cipher   cipher.AEAD // of the site's handshake messages; nil until zcrypto has read its hello
	iv       []byte
	sequence uint64
}

// newScreen13 has a configuration offer only that version, and only the ciphers that the screen can read.
func newScreen13(config *ztls.Config) *screen13 {
	s := &screen13{}
	config.MinVersion, config.MaxVersion, config.KeyLogWriter = ztls.VersionTLS13, ztls.VersionTLS13, s
	config.CipherSuites = []uint16{ztls.TLS_AES_128_GCM_SHA256, ztls.TLS_AES_256_GCM_SHA384, ztls.TLS_CHACHA20_POLY1305_SHA256}
	return s
}

// Write takes a line of zcrypto's log of keys.
func (s *screen13) Write(line []byte) (int, error) {
	fields := strings.Fields(string(line))
	if len(fields) != 3 || fields[0] != "SERVER_HANDSHAKE_TRAFFIC_SECRET" {
		return len(line), nil
	}
	secret, err := hex.DecodeString(fields[2])
	if err != nil {
		return 0, err
	}
	newHash, keyBytes, newCipher := sha256.New, 32, newAESGCM
	switch s.suite {
	case ztls.TLS_AES_128_GCM_SHA256:
		keyBytes = 16
	case ztls.TLS_AES_256_GCM_SHA384:
		newHash = sha512.New384
	case ztls.TLS_CHACHA20_POLY1305_SHA256:
		newCipher = chacha20poly1305.New
	default:
		return 0, errOddHandshake
	}
	key, err := expandLabel(newHash, secret, "key", keyBytes)
	if err != nil {
		return 0, err
	}
	if s.iv, err = expandLabel(newHash, secret, "iv", 12); err != nil {
		return 0, err
	}
	s.cipher, err = newCipher(key)
	return len(line), err
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// suiteOf returns the cipher suite of a site's hello, or zero if that is malformed.
func suiteOf(hello cryptobyte.String) (suite uint16) {
	const versionAndRandom = 2 + 32
	var session cryptobyte.String
	if hello.Skip(versionAndRandom) && hello.ReadUint8LengthPrefixed(&session) && hello.ReadUint16(&suite) {
		return suite
	}
	return 0
}

// expandLabel is HKDF-Expand-Label without a context (RFC 8446, section 7.1).
func expandLabel(newHash func() hash.Hash, secret []byte, label string, length int) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(newHash, secret, string([]byte{0, byte(length), byte(len(label))})+label+"\x00", length)
}

// next reads the records of the site's next flight, and reports whether that is its last. Without a key it must be one hello and
// nothing else, since zcrypto would take what follows in the clear as if it had been encrypted. With the key it ends at Finished.
func (s *screen13) next(r io.Reader, roots *zx509.CertPool) (last bool, _ error) {
	var messages cryptobyte.String
	for {
		content, err := s.readContent(r)
		if err != nil {
			return false, err
		}
		messages = append(messages, content...)
		var kind uint8
		var body cryptobyte.String
		for rest := messages; rest.ReadUint8(&kind) && rest.ReadUint24LengthPrefixed(&body); messages = rest {
			switch {
			case s.cipher == nil && (kind != serverHelloMessage || !rest.Empty()):
				return false, errOddHandshake
			case s.cipher == nil:
				s.suite = suiteOf(body)
				return false, nil
			case kind == finishedMessage:
				return true, nil
			case kind == certificateMessage:
				if err := screenChain13(body, roots); err != nil {
					return false, err
				}
			}
		}
	}
}

// readContent returns the bytes of handshake messages that the next record has.
func (s *screen13) readContent(r io.Reader) ([]byte, error) {
	header, content, err := readRecord(r)
	if err != nil {
		return nil, err
	}
	kind := header[0]
	switch {
	case kind == changeCipherRecord:
		return nil, nil
	case s.cipher != nil && kind != encryptedRecord:
		return nil, errOddHandshake
	case s.cipher != nil:
		nonce := slices.Clone(s.iv)
		binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.sequence)
		s.sequence++
		if content, err = s.cipher.Open(content[:0], nonce, content, header[:]); err != nil {
			return nil, errOddHandshake
		}
		for kind = 0; kind == 0 && len(content) > 0; { // The true type comes last, before any padding.
			kind, content = content[len(content)-1], content[:len(content)-1]
		}
	}
	switch {
	case kind == handshakeRecord:
		return content, nil
	case kind == alertRecord && len(content) == 2:
		return nil, tls.AlertError(content[1])
	}
	return nil, errOddHandshake
}

// screenChain13 leaves out what this version adds to a chain: a context, and extensions after each certificate.
func screenChain13(body cryptobyte.String, roots *zx509.CertPool) error {
	var context, entries, chain cryptobyte.String
	if !body.ReadUint8LengthPrefixed(&context) || !body.ReadUint24LengthPrefixed(&entries) {
		return errOddHandshake
	}
	for !entries.Empty() {
		var der, extensions cryptobyte.String
		entry := entries
		if !entries.ReadUint24LengthPrefixed(&der) || !entries.ReadUint16LengthPrefixed(&extensions) {
			return errOddHandshake
		}
		chain = append(chain, entry[:3+len(der)]...)
	}
	return screenChain(chain, roots)
}
