package api

import "time"

// SignInPage, with a tenant's name after it, is the path to which that tenant's provider sends people back.
const SignInPage = "/sign-in/"

// SignInRequest names a tenant's OpenID Connect provider.
type SignInRequest struct {
	Issuer       string          `json:"issuer" maxLength:"500" example:"https://login.example.org/realms/staff" doc:"The provider's URL, exactly as its discovery document gives it."`
	ClientID     string          `json:"client_id" minLength:"1" maxLength:"500"`
	ClientSecret string          `json:"client_secret,omitzero" maxLength:"2000" doc:"It is never shown again. If you leave it out, the client keeps the secret that it has at this issuer, if any."`
	Roles        map[string]Role `json:"roles" minProperties:"1" maxProperties:"100" doc:"The role of each group: reader, curator or admin. A person gets the highest role of their groups, and cannot sign in without one."`
	GroupsClaim  string          `json:"groups_claim,omitzero" maxLength:"200" doc:"The claim that lists a person's groups. By default it is groups."`
	Scopes       []string        `json:"scopes,omitzero" maxItems:"20" doc:"The scopes to ask for besides openid. By default those of email, profile and groups that the provider offers."`
	TokenHours   int             `json:"token_hours,omitzero" minimum:"1" maximum:"720" doc:"How long the token of a sign-in lasts. By default 12."`
}

// SignIn is a tenant's provider. It never has the client's secret.
type SignIn struct {
	Issuer          string          `json:"issuer"`
	ClientID        string          `json:"client_id"`
	HasClientSecret bool            `json:"has_client_secret"`
	Roles           map[string]Role `json:"roles"`
	GroupsClaim     string          `json:"groups_claim"`
	Scopes          []string        `json:"scopes" nullable:"false"`
	TokenHours      int             `json:"token_hours"`
	RedirectURI     string          `json:"redirect_uri" doc:"Register this with the provider. It begins with the address at which you have called."`
}

// SignInAttempt is a sign-in that has begun.
type SignInAttempt struct {
	URL       string    `json:"url" doc:"Open this in a browser."`
	Attempt   string    `json:"attempt" doc:"Keep this secret until the provider has answered."`
	ExpiresAt time.Time `json:"expires_at"`
}

// SignInAnswer ends a sign-in.
type SignInAnswer struct {
	Attempt string `json:"attempt"`
	Answer  string `json:"answer" doc:"The whole URL to which the provider has sent the browser."`
}
