package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strings"
)

// encryptedPrefix begins no webhook's secret, and is not base64, so an older release signs nothing with what follows.
const encryptedPrefix = "encrypted:"

// A Cipher encrypts webhooks' secrets for the ledger, whose copy in the store workers may be able to read.
// It is the cluster's secret, which they lack.
type Cipher string

func (c Cipher) aead() cipher.AEAD {
	// None of these can fail with a key of this length.
	key, _ := hkdf.Key(sha256.New, []byte(c), nil, "fairshare webhook secrets", sha256.Size)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// Encrypt returns what the ledger keeps in place of a secret.
func (c Cipher) Encrypt(secret string) string {
	return encryptedPrefix + base64.StdEncoding.EncodeToString(c.aead().Seal(nil, nil, []byte(secret), nil))
}

// Decrypt returns the secret. Older releases kept that as it is.
func (c Cipher) Decrypt(kept string) (string, error) {
	text, encrypted := strings.CutPrefix(kept, encryptedPrefix)
	if !encrypted {
		return kept, nil
	}
	data, _ := base64.StdEncoding.DecodeString(text) // Open notices any damage
	secret, err := c.aead().Open(nil, nil, data, nil)
	if err != nil {
		return "", errors.New("the cluster's secret has changed, so this webhook's events wait until the operator gives the coordinators the old one as FAIRSHARE_OLD_TOKEN")
	}
	return string(secret), nil
}
