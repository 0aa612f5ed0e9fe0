package signin

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxNameRunes is as in api.TokenRequest.
const maxNameRunes = 100

// A person is the claims that a provider makes about someone.
type person map[string]any

// text returns a claim as one line, or "".
func (p person) text(claim string) string {
	text, _ := p[claim].(string)
	runes := slices.DeleteFunc([]rune(text), unicode.IsControl)
	return strings.TrimSpace(string(runes[:min(len(runes), maxNameRunes)]))
}

// name is for their token, and says whose sign-ins, seed lists and rows of the audit trail are whose.
// People may choose their own user names, and two may have the same. So a user name gets a digest of the subject.
func (p person) name() string {
	if verified := p["email_verified"]; p.text("email") != "" && verified != false && verified != "false" {
		return p.text("email")
	}
	if chosen := p.text("preferred_username"); chosen != "" {
		digest := sha256.Sum256(fmt.Append(nil, p["sub"]))
		mark := fmt.Sprintf(" #%x", digest[:4])
		return fmt.Sprintf("%.*s%s", maxNameRunes-len(mark), chosen, mark)
	}
	return p.text("sub")
}

// role returns the highest that one of their groups has.
func (p person) role(signIn *wire.SignIn) (api.Role, error) {
	groups, isList := p[signIn.GroupsClaim].([]any)
	if !isList {
		groups = []any{p[signIn.GroupsClaim]}
	}
	for _, role := range slices.Backward(rolesByRank()) {
		for _, group := range groups {
			if name, _ := group.(string); api.Role(signIn.Roles[name]) == role {
				return role, nil
			}
		}
	}
	if p[signIn.GroupsClaim] == nil {
		return "", refuse("the provider has sent no claim %q with the groups of %s; tell your admin", signIn.GroupsClaim, p.name())
	}
	return "", refuse("%s is in no group that has a role here; ask your admin", p.name())
}
