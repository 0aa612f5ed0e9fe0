package frontier

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/frontier/suffixes"
)

// A key orders the records of a tree. It is a fingerprint with a rank in the seen tree and among filed links, a
// host and a number in the queue, and a host and zero in the hosts tree.
type key struct{ hi, lo uint64 }

const keyBytes = 16

func (k key) less(o key) bool { return k.hi < o.hi || k.hi == o.hi && k.lo < o.lo }

func appendKey(b []byte, k key) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, k.hi), k.lo)
}

func keyAt(b []byte) key {
	return key{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
}

func newKeying() (k keying) {
	rand.Read(k.secret[:])
	k.bucketed = true
	return k
}

// A secret keys a crawl's hashes, because sites choose the URLs.
type secret [16]byte

// hostBits of a fingerprint come from the host, so that a page's links fall
// into few blocks. The last 16 hold a rank. With the other 88, the odds that any two of
// 10 billion URLs collide are one in six million, even if they all share a host.
//
// A host's id begins with the same bits, so the keys of the window's hosts lie together too.
//
// The first bucketBits of those come from the host's registered domain, and are its bucket. So all that a crawl knows of some
// domains is one range of each tree. A key of the scope has its bucket too, and zeros for the host's other bits, as no host has.
const (
	hostBits   = 24
	urlMask    = 1<<(64-hostBits) - 1
	bucketBits = 10
	bucketMask = (1<<bucketBits - 1) << (64 - bucketBits)
)

// keying turns URLs and hosts into keys that no site can predict.
type keying struct {
	secret    secret
	scattered bool // as before format 8, neither a host's id nor the scope has a place among the fingerprints
	bucketed  bool // as from format 13. Otherwise all the host's bits are its own, and a key of the scope has zeros for them
}

// treeOf returns the tree for a key of the seen-set. With buckets the scope has a tree of its own, which is small. In the
// seen tree its keys would lie in 1,024 places of every run, and each batch of links would have to read all those.
func (k keying) treeOf(of key) kind {
	if k.bucketed && of.hi&^(bucketMask|urlMask) == 0 {
		return scopeTree
	}
	return seenTree
}

// A hasher computes fingerprints without allocating. One goroutine owns it.
type hasher struct {
	keying
	block    cipher.Block
	gcm      cipher.AEAD
	seed     uint64
	nonce    [12]byte
	input    []byte
	digest   [aes.BlockSize]byte
	lastHost []byte
	lastID   uint64
	bitsHost []byte
	lastBits uint64

	// Most links are to the host of the one before, and finding a URL's host costs
	// as much as hashing it.
	origin     []byte // of the last URL, up to and with the first slash of its path
	originHost []byte
	originBits uint64
}

func (k keying) newHasher() *hasher {
	// Neither fails with a key and a block of 16 bytes.
	block, _ := aes.NewCipher(k.secret[:])
	gcm, _ := cipher.NewGCM(block)
	h := &hasher{keying: k, block: block, gcm: gcm}
	h.seed = h.sum(nil).lo
	return h
}

// sum is a pseudorandom function: GMAC, which is a universal hash, and then AES
// to hide its linearity. Nothing is encrypted, so the fixed nonce is harmless.
// It takes about half the time of SHA-256.
func (h *hasher) sum(text []byte) key {
	h.input = append(h.input[:0], text...) // so that text can stay on its caller's stack
	digest := h.gcm.Seal(h.digest[:0], h.nonce[:], nil, h.input)
	h.block.Encrypt(digest, digest)
	return keyAt(digest)
}

// inBucket returns a key's first half, moved into the bucket of a host.
func (h *hasher) inBucket(hi uint64, host []byte) uint64 {
	if !h.bucketed {
		return hi
	}
	return xxh3.HashSeed(suffixes.Domain(host), ^h.seed)&bucketMask | hi&^bucketMask
}

// bitsOf returns the hostBits with which a host's id and its fingerprints begin.
func (h *hasher) bitsOf(host []byte) uint64 {
	if h.lastBits != 0 && bytes.Equal(host, h.bitsHost) { // Finding its domain costs as much as a fingerprint.
		return h.lastBits
	}
	bits := h.inBucket(xxh3.HashSeed(host, h.seed), host) &^ urlMask
	if h.treeOf(key{hi: bits}) == scopeTree {
		bits |= urlMask + 1
	}
	h.bitsHost, h.lastBits = append(h.bitsHost[:0], host...), bits
	return bits
}

// hostID names a host. Two hosts with one id would share a queue and lose no
// URL; among a million hosts the odds of that are 3 in 10^8, or 3 in 10^5 if all are of one domain.
func (h *hasher) hostID(name []byte) uint64 {
	if h.lastID == 0 || !bytes.Equal(name, h.lastHost) {
		h.lastHost, h.lastID = append(h.lastHost[:0], name...), h.sum(name).hi
		if !h.scattered {
			h.lastID = h.bitsOf(name) | h.lastID&urlMask
		}
	}
	return h.lastID
}

// domainID names the record of a registered domain's usage, which lies in the bucket of its hosts.
func (h *hasher) domainID(name string) uint64 {
	return h.inBucket(h.hostID([]byte("domain "+name)), []byte(name))
}

func (h *hasher) hostOf(url []byte) uint64 {
	h.locate(url)
	return h.hostID(h.originHost)
}

// locate makes url's origin the current one.
func (h *hasher) locate(url []byte) {
	if len(h.origin) > 0 && bytes.HasPrefix(url, h.origin) {
		return
	}
	host, _, path := weburl.Split(url)
	h.origin = h.origin[:0]
	if len(path) > 0 { // as that of every normalised URL is
		h.origin = append(h.origin, url[:cap(url)-cap(path)+1]...)
	}
	h.originHost = append(h.originHost[:0], host...)
	h.originBits = h.bitsOf(h.originHost)
}

// scopeKeySalt sets the fingerprint of a key of the scope apart from those of all requests.
const scopeKeySalt = "seed://"

// scopeFingerprint returns the key in the seen-set of a crawl.Scope.SeedKey.
func (h *hasher) scopeFingerprint(seedKey []byte) key {
	k := h.fingerprint(append(append(make([]byte, 0, 256), scopeKeySalt...), seedKey...))
	switch {
	case h.scattered:
	case !h.bucketed:
		k.hi &= urlMask
	case bytes.HasPrefix(seedKey, []byte("http://")), bytes.HasPrefix(seedKey, []byte("https://")): // Any other begins with its host.
		k.hi = h.inBucket(k.hi&urlMask, weburl.HostBytes(seedKey))
	default:
		k.hi &= bucketMask | urlMask
	}
	return k
}

func (h *hasher) fingerprintOf(l link) key {
	if l.kind == scopeKey {
		return h.scopeFingerprint(l.URL)
	}
	return h.fingerprint(l.Key())
}

// fingerprint stands for a crawl.Request.Key in the seen tree. Exactness does not rest on
// the host's bits, so a fast hash will do for them.
func (h *hasher) fingerprint(url []byte) key {
	k := h.sum(url)
	h.locate(h.input)
	k.hi = h.originBits | k.hi&urlMask
	return k
}
