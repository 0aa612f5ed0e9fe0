package api

import "time"

// A Role is what a token may do with its tenant's things. Each includes those before it.
type Role string

const (
	Reader  Role = "reader"  // reads
	Curator Role = "curator" // makes and changes crawls, schedules and private collections
	Admin   Role = "admin"   // deletes, publishes, blocks, and manages tokens and webhooks
)

// TenantHeader has a tenant's name, percent-encoded. With it the operator acts as an admin of that tenant.
const TenantHeader = "Fairshare-Tenant"

// TokenRequest asks for a named token.
type TokenRequest struct {
	Name      string     `json:"name" minLength:"1" maxLength:"100" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]*$" patternDescription:"one line of text" example:"Ada Lovelace" doc:"Whose it is. Crawls and schedules show it as created_by."`
	Role      Role       `json:"role" enum:"reader,curator,admin" doc:"A reader reads. A curator also makes and changes crawls and schedules. An admin also deletes, publishes, blocks and manages tokens."`
	ExpiresAt *time.Time `json:"expires_at,omitzero" nullable:"true" doc:"By default, and at the latest, it expires with the token that makes it, which may be never."`
}

// Token is a named token.
type Token struct {
	ID        string     `json:"id"`
	Name      string     `json:"name"`
	Role      Role       `json:"role" enum:"reader,curator,admin"`
	CreatedAt time.Time  `json:"created_at"`
	CreatedBy string     `json:"created_by" doc:"The name of the token that made it."`
	ExpiresAt *time.Time `json:"expires_at"`
	Token     string     `json:"token,omitzero" doc:"The secret. It is shown only when it is made."`
}

// TokenList is a tenant's named tokens, oldest first.
type TokenList struct {
	Tokens []Token `json:"tokens" nullable:"false"`
}
