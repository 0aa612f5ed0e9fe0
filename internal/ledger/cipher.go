package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// encryptedPrefix begins nothing that an older release kept in the clear.
const encryptedPrefix = "encrypted:"

var errLocked = errors.New("the cluster's secret has changed, so this waits until the operator gives the coordinators the old one as FAIRSHARE_OLD_TOKEN")

// A Cipher encrypts what tenants entrust to the ledger: crawls' headers, webhooks' URLs and secrets, and the client secrets for sign-in.
// Its key comes from the cluster's secret, which neither the store nor a worker has.
type Cipher struct {
	Secret    string
	OldSecret string // those before, one to a line, or empty; they only decrypt
}

// secrets returns the present one first.
func (c Cipher) secrets() []string {
	all := []string{c.Secret, c.OldSecret} // That may be a single one with a line break.
	if strings.Contains(c.OldSecret, "\n") {
		all = append(all, strings.Split(c.OldSecret, "\n")...)
	}
	return all
}

func aead(secret string) cipher.AEAD {
	// None of these can fail with a key of this length. Older releases have used the same label.
	key, _ := hkdf.Key(sha256.New, []byte(secret), nil, "fairshare webhook secrets", sha256.Size)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (c Cipher) encrypt(text string) string {
	return encryptedPrefix + base64.StdEncoding.EncodeToString(aead(c.Secret).Seal(nil, nil, []byte(text), nil))
}

func decryptWith(secret, kept string) (text string, ok bool) {
	data, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(kept, encryptedPrefix)) // Open notices any damage.
	plain, err := aead(secret).Open(nil, nil, data, nil)
	return string(plain), err == nil
}

// Decrypt returns the text for which the ledger keeps something. Older releases kept the text itself.
func (c Cipher) Decrypt(kept string) (string, error) {
	if !strings.HasPrefix(kept, encryptedPrefix) {
		return kept, nil
	}
	for _, secret := range c.secrets() {
		if text, ok := decryptWith(secret, kept); ok {
			return text, nil
		}
	}
	return "", errLocked
}

// Reencrypt puts what is in the clear, or under the old secret, under the present one. It leaves anything else as it is.
func (c Cipher) Reencrypt(kept string) string {
	if _, current := decryptWith(c.Secret, kept); current {
		return kept
	}
	text, err := c.Decrypt(kept)
	if err != nil {
		return kept
	}
	return c.encrypt(text)
}

// specSecrets is what a spec's field Encrypted holds.
type specSecrets struct {
	Headers crawl.Headers  `json:"headers"`
	Session *crawl.Session `json:"session,omitzero"`
}

// EncryptSpec returns a spec as it may be stored. It also takes one that has been stored before.
func (c Cipher) EncryptSpec(spec crawl.Spec) crawl.Spec {
	if spec.Encrypted != "" {
		spec.Encrypted = c.Reencrypt(spec.Encrypted)
	} else if spec.HasSecrets() {
		text, _ := json.Marshal(specSecrets{spec.Headers, spec.Session}) // They came as JSON.
		spec = spec.Redacted()
		spec.Encrypted = c.encrypt(string(text))
	}
	return spec
}

// DecryptSpec returns a spec as its holder needs it. One that it cannot decrypt keeps its field Encrypted.
func (c Cipher) DecryptSpec(spec crawl.Spec) crawl.Spec {
	if spec.Encrypted == "" {
		return spec
	}
	var secrets specSecrets
	if text, err := c.Decrypt(spec.Encrypted); err == nil && json.Unmarshal([]byte(text), &secrets) == nil {
		spec.Headers, spec.Session, spec.Encrypted = secrets.Headers, secrets.Session, ""
	}
	return spec
}

// Fingerprint is the same for specs with the same headers and session, and zero for one with neither.
// Without the cluster's secret, nobody can test a guess against it.
func (c Cipher) Fingerprint(spec crawl.Spec) uint64 {
	if !spec.HasSecrets() {
		return 0
	}
	spec = c.DecryptSpec(spec)
	text, _ := json.Marshal(specSecrets{spec.Headers, spec.Session})         // They came as JSON.
	sum, _ := hkdf.Key(sha256.New, []byte(c.Secret), text, "fingerprint", 8) // It cannot fail for so short a key.
	return binary.BigEndian.Uint64(sum) | 1
}
