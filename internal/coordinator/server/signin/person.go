package signin

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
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

// id is what a person is known by. Only the issuer and the subject together are sure to be one person's (OpenID Connect Core, 5.7).
func (p person) id(signIn *wire.SignIn) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", signIn.Issuer, p["sub"]))
	return hex.EncodeToString(digest[:16])
}

// name is for their token, and is what colleagues read in lists and in the audit trail.
// Some providers never say whether they have verified an address.
func (p person) name() string {
	if p.text("email") != "" && (p.isVerified() || p["email_verified"] == nil) {
		return p.text("email")
	}
	return p.subjectName()
}

func (p person) isVerified() bool {
	return p.text("email") != "" && strings.EqualFold(fmt.Sprint(p["email_verified"]), "true")
}

// subjectName is the name of someone without an address. People may choose their own user names, and two may have the same.
func (p person) subjectName() string {
	if chosen := p.text("preferred_username"); chosen != "" {
		return p.marked(chosen)
	}
	return p.text("sub")
}

// marked ends a name with a digest of the subject.
func (p person) marked(name string) string {
	digest := sha256.Sum256(fmt.Append(nil, p["sub"]))
	mark := fmt.Sprintf(" #%x", digest[:4])
	return fmt.Sprintf("%.*s%s", maxNameRunes-len(mark), name, mark)
}

// settlesAddress reports whether the claims have an address, and say whether that is verified.
func (p person) settlesAddress() bool { return p.text("email") != "" && p["email_verified"] != nil }

// completedBy adds what the userinfo endpoint says to the claims of an ID token, which otherwise win.
// An address stays with the word on it, or one address could pass for verified because another is.
func (p person) completedBy(info person) person {
	all := maps.Clone(info)
	maps.Copy(all, p)
	switch {
	case p.settlesAddress():
	case info.settlesAddress():
		all["email"], all["email_verified"] = info["email"], info["email_verified"]
	case all["email_verified"] == nil:
		all["email_verified"] = info["email_verified"]
	}
	return all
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
	if text, _ := p[signIn.GroupsClaim].(string); strings.ContainsAny(text, " ,;") { // Parting it would put Former Admins among the Admins.
		return "", refuse("the provider has sent the groups of %s as one text, which is no group that has a role here; "+
			"if those are several, your admin must have them sent as a list", p.name())
	}
	return "", refuse("%s is in no group that has a role here; ask your admin", p.name())
}
