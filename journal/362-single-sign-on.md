# 362. Single sign-on keeps no state, and gives each tenant a page of its own

## The problem
Staff could sign in only with tokens that an admin had handed out. With 400 tenants, each brings a provider that the others have no reason to trust. The answer of a provider may reach another coordinator than the one that began the sign-in.

## Where an attempt is kept
| option | why not |
|---|---|
| in a coordinator's memory | Another coordinator, or a restart, loses it |
| in the ledger | Anyone may begin a sign-in, so strangers could write to the ledger |
| in a cookie | A cookie goes to every port of the host, and so to archived pages. The API has no cookies |
| **sealed with the cluster's secret, in the tab or the command that began it** | chosen |

Only a sign-in that succeeds writes anything. Its transaction notes the attempt like an idempotency key, so an answer gives one token even at a provider that takes a code twice.

The provider's answer is a proof like any other, which the `Authenticator` checks. So the limiter, the mutation guard and the audit trail needed no special case.

## One redirect URI or many
With one for all tenants, PKCE is not enough. A hostile tenant's provider passes a visitor on to another tenant's provider, with a challenge from an attempt that the attacker has begun there. The code comes back under the hostile tenant's attempt, so we would send it to the hostile provider, which can use it. The parameter `iss` would show that, but many providers do not send it.

So each tenant has its own page, and an answer at another page is refused before any request. `TestOneTenantsProviderSignsNobodyInToAnother` plays this through.

## Who may choose the provider
Whoever chooses it can sign in for as long as it stays. So a token that expires may not choose, and replacing a tenant's token removes a provider that the tenant has chosen.

## The command line
A listener on loopback would need a second redirect URI at each provider, and fails over SSH. `fairshare login` uses the dashboard's page, and the user pastes the answer. The price is that someone could talk a user into handing the answer over. The page warns of that.

## What we guessed wrong
- We meant to pass on a provider's errors. `mockoidc` repeats the client's secret in one, and anyone can cause an error. Now only our own words are shown.
- The first token was never made: the decision touched one key twice, which etcd refuses, and the user saw only a 503.
- Go's `PathEscape` and the browser's `encodeURIComponent` differ in `&`, `'` and more, and providers compare the URI letter by letter.

## Checked
The tests run `mockoidc`. Once, we also signed in with Chromium at `oidc-provider` 8.8.1, over TLS, behind a balancer that sent each request to the next of three coordinators. That covered a client with a secret and one without, groups from the userinfo endpoint, a replay, a restart of all nodes in mid-sign-in, and a change of the cluster's secret.
