# 70. What one tenant can do to another at a host

Four known bugs were about shared hosts (S5 and P1). Each was either mended, or shown to follow from politeness and given a test of the bound that does hold.

## Mended
**Slow answers narrowed a widened host for all.** Ten crawls that asked for costly files halved it. An address already kept a slowdown for each tenant, but a popular host has thousands of tenants, most of which fetch one file and leave.
So a width now keeps one *suspect*, found by a fading majority vote, and the slowdown of everybody else. If only the suspect's answers have slowed, only its open requests are halved. Addresses use the same code.

Two versions failed. With 200 tenants the suspect changed at every answer, nobody counted as another, and a weak server became 27 times as slow; a deposed suspect's last answer now counts.
And counting the others' rise from their lowest point let a tenant make answers seem to double by first getting very quick ones. Among several tenants, a doubling therefore also needs answers that are half as slow again as at first.

**Requests that hang could take all of a widened host,** for up to 30 s. One tenant's open requests may now have three quarters of it. Rests do not count, so a tenant whose answers are quick never meets that.

**Slow handovers cost the crawl that stays more than the others.** Where a handover takes 56 ms, it had 82% of its part of the turns. Short crawls leave before they have paid, and the next inherit that debt, but only up to 8 turns.

| debt, in turns | its part of the host's turns, four seeds | its share of a host that never idles |
|---|---|---|
| 8 | 80% to 82% | 64% to 67% |
| **16** | 93% to 97% | 75% to 79% |
| 32 | 93% to 100% | 77% to 81% |

The same bound forgives a charge for a rest that is then lifted, and with 16 such a crawl had 44% of a host beside one equal. So that rest is now refunded to the claim itself.

## What cannot be mended
- **A slow request at a host with one connection.** It must complete some time, and no second may be open, so others wait for as long as it takes. Cutting it sooner only adds tries. What holds: the longest wait was 2.3 s longer than one request, and the other tenant had 47% to 57% of the host in half an hour, also beside 20 such crawls.
- **`Retry-After`, 429 and 503** bind all tenants, since site owners are promised that. The same two bounds hold for a `Retry-After`.
- **Idling for delays that do not fit:** [85.4% is the best for one mix](30-turns-and-addresses.md#ninety-percent-of-what). We have no proof for the worst of 400 mixes, at 79%. Its crawls have 99% of their parts of the turns.
- **Idling during handovers.** Workers share no clock, so a rest is counted from when the gate hears of its start, and a ticket from when it arrives. Each handover costs two messages.

The tests of these bounds:

    go test ./internal/gate -run 'KeepsAnotherWaiting|WidenedHost|WorstMixes|IsSlow' -v

## Checked independently
The waits for a slow request and for a `Retry-After` do follow from politeness. Their test allowed the victim 40% of the host, and now asks for 45%, which is 90% of its half. It judges half an hour, since one request can fill five minutes.

The two kinds of idling are not shown to be unavoidable. The proof reaches 85.4%, where a crawl gets 81.7%. And two messages for each handover do not prove that a host must be handed over so often; the crawl gets 78.6%.
Both are known bugs again, with their former tests beside those of the weaker bounds.
