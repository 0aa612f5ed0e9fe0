# 430. A browser has one user, and a person is a subject

## The problem
Each tab kept the token in its own session storage, and tabs told each other of changes by messages. A tab that shows another site hears no message. So after *Sign out* and Back, that tab signed all others in again. The server was never told. And a token in local storage won over a later sign-in in any new tab (bug 4301).

## The browser
These options were weighed by reading. Only the last was built.

| option | why not |
|---|---|
| End the token at the server, and nothing else | A pasted token is shared with programs, and must stay. |
| Keep the token only in local storage | It would outlast the last tab, also without *Stay signed in*. |
| Note the time of the last sign-out | It misses a second user who signs in while the first one's tab is away, and it rests on a clock. |
| **A random generation in local storage** | Chosen. Each sign-in and sign-out replaces it. Every read of a tab's storage first compares it, so no event has to arrive. |

A message between tabs can overtake the change of local storage that belongs to it. So a tab takes a token only for the generation that it sees, and asks again whenever that changes.

The provider has a session of its own, by which the next user would become the last one without a password. Ending that session needs an address that each tenant would have to register. `prompt=login` needs none, and OpenID Connect Core, 15.1, has every provider support it. The dashboard sends it only after a *Sign out*, so an expired token still costs no password.

## The person
Seed lists and the bound of ten sign-ins went by the token's name (bug 4304). They now go by a digest of the issuer and the subject.

The name still stands in lists and in the audit trail. Taking a missing `email_verified` for false would rename everyone at providers that never send it, and take their stored lists from them. So such an address stays a name, and gets the subject's mark while another person's token has it.

A list of format 14 has only a name. It belongs to whoever has that name now, or would have it without an address. That leaves out someone whose address is now found to be unverified, since their lists cannot be told from those of the address's owner.

## A test that was replaced
The dashboard's test of collections demanded an empty local storage. It now demands that this holds the generation's digits and nothing else.
