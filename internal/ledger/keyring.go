package ledger

// A read token never expires, so the key that signs it must outlast the cluster's secret. That key is the secret under
// which the first ones were made, and the ledger keeps it encrypted. Nothing can be signed with it alone: see server.signature.

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

func operatorDigest(config Config) []byte {
	mac := hmac.New(sha256.New, []byte(config.Cipher.Secret))
	mac.Write([]byte("the operator's token\x00" + cmp.Or(config.OperatorToken, config.Cipher.Secret)))
	return mac.Sum(nil)
}

// hasNewOperator reports whether the settings show a change of the secret, other than one that keeps the old as the operator's token.
func hasNewOperator(config Config) bool {
	own := cmp.Or(config.OperatorToken, config.Cipher.Secret)
	return config.Cipher.OldSecret != "" && !slices.Contains(config.Cipher.secrets()[1:], own)
}

// ReadKeys returns the keys with which read tokens may have been signed. The first is for new ones.
func (l *Ledger) ReadKeys() []string {
	return append(l.cipher.decryptAll(View(l, (*rules.Secrets).ReadKeys)), l.cipher.Secret)
}

// renewKeyring brings the ledger into line with this coordinator's secret.
func (l *Ledger) renewKeyring(ctx context.Context, call *Call, c Cipher) error {
	return l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		s.Secrets.RenewKeyring(t, func(keys []string) []string {
			if len(keys) == 0 { // An upgrade may come together with a new secret.
				keys = append([]string{c.Secret}, slices.DeleteFunc(c.secrets()[1:], func(old string) bool { return old == "" })...)
			} else if len(c.decryptAll(keys)) == 0 { // The old secret may yet be given.
				keys = append(keys, c.Secret)
			}
			for i, key := range keys {
				keys[i] = c.Reencrypt(key)
			}
			return keys
		})
		return nil
	})
}

// decryptAll leaves out what no secret opens.
func (c Cipher) decryptAll(kept []string) (texts []string) {
	for _, one := range kept {
		if text, err := c.Decrypt(one); err == nil {
			texts = append(texts, text)
		}
	}
	return texts
}
