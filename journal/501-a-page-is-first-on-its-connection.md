# 501. A polite page is the first on its connection

**The problem.** A site that is one answer behind, and drops what it owes when we hang up, sends the very bytes of a sound site ([510](bugs/510-answers-of-others.md)). With the default settings, 4 of 8 pages of such a site were saved with other content, in silence.

**The rule.** Only a connection's first answer is certain. So with a delay of 500 ms or more, a page never goes on an HTTP/1.1 connection that has carried a request. That delay is long enough for a handshake with any site. HTTP/2 names each answer's request, and keeps its connection.

| option | against |
|---|---|
| End each connection with a request whose answer is known | A polite connection carries 1.9 URLs ([294](294-keep-connections-by-http2.md)), so sites would get half as many requests again, each with its rest |
| `keep_alive: false` for all polite crawls | It gives up HTTP/2. Each picture would need a handshake, which doubled the CPU at a site with TLS. An embed's rest can be 30 ms, so a distant site's crawl would also lose over half its share |
| The same for all crawls' pages | It doubles the CPU of fast crawls |
| **A new connection for each polite page** | More handshakes at HTTP/1.1 sites |

Only the last was built. The figures of the others come from 294 and 510, or are calculated.

**The cost** is 2% to 3% of a polite cluster's CPU. The same build ran with and without the rule, side by side on three cores of a busy machine.

    lab/cost/compare --bin WITHOUT --bin WITH --together --scale 0.15 --runs 3 polite

| | without | with |
|---|---|---|
| µs for a URL | 3,522, 2,793, 2,561 | 3,631, 2,851, 2,618 |
| URLs for a connection | 1.89, 1.90, 1.90 | 1.51, 1.51, 1.51 |
| later answers on a request's connection, which its fault would swap | 0.48, 0.47, 0.47 | 0.40, 0.40, 0.40 |

**What is left.** The last row shows that most answers in doubt were embeds. Those, and the pages of faster crawls, still share connections, and rely on the check at each visit's end. The next step would be a new connection for each embed whose rest is long enough to [dial in](475-dial-during-the-rest.md). That costs a site a handshake for each picture, and was not built.
