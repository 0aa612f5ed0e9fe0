# 161. The user decides about a session

## The problem
A signed-in crawl guessed four things that no response shows: whether a link switches its user's language ([542](bugs/542-second-language-signed-out.md)), whether a sibling host renews the session or has a cookie of the same name ([488](bugs/488-picture-signs-crawl-out.md)), whether a stored word is a password ([404](bugs/404-secrets-in-outputs.md)), and whether an id is a credential ([454](bugs/454-ids-replaced-in-urls.md)). Those files list the guesses that failed. An import also forgot that its records were made signed in ([269](bugs/269-import-shows-withheld.md)).

## What we do
In each case the crawl takes the safe side, says so, and has a setting for the other side.

| question | default | how the user learns | the setting |
|---|---|---|---|
| a link that is named like a switch | left out | `action_not_followed` | `scope.include` |
| a sibling replaces a cookie of the session | ignored | `session_ended` | a seed at that host |
| a value looks like a setting | scripts can read it | `session_in_clear` | `session.secret` |
| a value looks like a credential | it gets a stand-in | `session_not_sent` | `session.public` |
| an import has signed-in records | withheld | `withheld` | a release |

The third default is not the safe side, since hiding every value [breaks sites](bugs/456-settings-scrambled.md).

## Choices within that
- Switches are counted as `language_switch`, and not as `action`. The crawl takes a page with a link that it skipped as an action for one that offers to sign out. With one count for both, it would not notice that the session of a site with a language menu has ended.
- `/cy/` and `/news/uk` are not taken for switches. Two letters are as often a section, such as `/my` or `/hr`.
- A name that the session does not have is refused, since a slip would leave a secret in the clear.
- A named secret with other letters than ASCII's gets no stand-in, since stand-ins replace words that need no escapes. Pages do not get that value at all.
- `session_in_clear` is worked out when the session is given, because a stored session is encrypted. It is worked out again when seeds are added ([2038](bugs/2038-session-in-clear-and-added-seeds.md)).
- An import is withheld as a whole, by a flag in its head. A flag for each capture would show the public pages of a mixed file at once, but a page's own request need not show that its crawl was signed in.
- A withheld import's download finds originals in its own files, and in no other withheld crawl. Otherwise anyone who may import could get a withheld page by making up a revisit.

## Tests that were replaced
| test | in its place |
|---|---|
| `TestAPictureOfTheSiteMayRenewItsSessionButNotEndIt`, and two cases of `TestAnotherApplicationsIDDoesNotSignTheCrawlOut` | `TestOnlyASeedsHostReplacesACookieOfTheSession`. A sibling's renewal is now dropped, and warns |
| `TestASignedInCrawlAsksForWhatMaySwitchLast`, `TestAFrameDoesNotWaitForALinkThatIsAskedForLast`, and `switches_test.go` in `internal/worker/pipeline` | `TestACrawlThatIsItsUsersBrowserLeavesSwitchesOutUnlessTheyAreIncluded`, `TestASignedInCrawlLeavesASwitchOutUntilItIsIncluded` |
| the expected failures of 404 and 454 | `named_test.go` in `internal/web/signin` |
| the expected failures of 407 and 419 | Nothing. Both are limits |

## An independent check
It signed crawls in by a cookie, a header, a password and localStorage, searched their outputs for the secrets, and imported their WARC and WACZ files into public collections, also those of format 11. It found bugs [1870](bugs/1870-credential-in-rendered-link.md) and [1871](bugs/1871-import-with-token-in-url.md). No crawl signed out. A frame or a redirect to `?lang=de` was still asked for signed in ([2037](bugs/2037-signed-in-language-switches.md)).

The replaced tests asserted a sibling's renewal, switches that are asked for last, and the guesses of 404 and 454. The rule replaces all three, and the new tests are as strict.
