package rules

// This file says who holds a token. A name cannot say that, since people may choose their own addresses at their provider.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// MadeBySignIn is the CreatedBy of the token that a sign-in gives.
const MadeBySignIn = "single sign-on"

// IsSignIn reports whether a sign-in has given a token. That is false of the tokens that its holder makes.
func IsSignIn(token *wire.TokenRecord) bool {
	return token.GetBySignIn() && token.CreatedBy == MadeBySignIn
}

// OwnerOf returns whose the things are that a token makes. Someone who signs in is known by the provider's subject.
// Any other holder is known by the token's name, which an admin has chosen, so a new token of that name inherits them.
// It is empty for the operator, and for a sign-in of format 14, which has no subject.
func OwnerOf(token *wire.TokenRecord) string {
	switch {
	case token.GetPerson() != "":
		return "person " + token.Person
	case token == nil, IsSignIn(token):
		return ""
	}
	return "name " + token.Name
}

// HasUploaded reports whether a seed list is that of a token's holder.
func HasUploaded(token *wire.TokenRecord, list *wire.SeedListRecord) bool {
	if list.Owner != "" {
		return list.Owner == OwnerOf(token)
	}
	// Format 14 has stored only a name. It named some people by their subjects, whose addresses it had not asked for.
	return list.CreatedBy != "" && (list.CreatedBy == token.GetName() || list.CreatedBy == token.GetSubjectName())
}

// IsAnothersName reports whether one of a tenant's tokens has a name, and is known to be someone else's than this person's.
func (s *Accounts) IsAnothersName(tenant, name, person string) bool {
	return slices.ContainsFunc(s.Tokens(tenant), func(token *wire.TokenRecord) bool {
		return token.Name == name && token.Person != "" && token.Person != person
	})
}
