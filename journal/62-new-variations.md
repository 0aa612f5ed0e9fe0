# 62. New variations of ordinary sites

The rules of [47](47-a-head-as-the-control.md), [50](50-a-measure-of-new-content.md), [51](51-other-names-and-actions.md), [54](54-cookies-and-redirects.md), [55](55-links-that-are-only-written-out.md)
and [60](60-one-reader-of-seeds.md) got all the cases right for which they were built. To see whether they mend kinds, they were checked independently. A model that had written none of them wrote 85 small sites and
seed files before it read the code, and 16 more after. Each was crawled on loopback by a real cluster, with default settings but for a delay of 20 ms. The sites are model-written imitations.

## The first 85: 71 right at cec7039
| kind | right at once | wrong |
|---|---|---|
| signing out | in French, Polish and Finnish; phpBB; ASP.NET; by `onclick`; only by a label in English, Russian or Japanese; 14 articles that merely have such words | `?logintype=logout`; an icon with a `title`; "Logout [ anna ]" |
| cookies | a switch of currency; checks by way of another host, of one shared URL, and of `?cookieSet=1`; a picture that needs its page's cookie (a warning) | `/setlang?next=/p5` had `/p5` saved in French, without a warning |
| filters | a German test; two kinds of refusal for all inner pages | a test's words with no script or form |
| scope and links | forwarding by frame, iframe and slow refresh; from `www` to the bare name; relative options; six handlers; compressed PDFs; `X-Robots-Tag` | an applet's `archive`; `data-href` and `data-url` |
| traps | calendars by French days, Unix time and offset; a pager past its end; soft 404s with an echo or random teasers; facets; nested return URLs; ASP.NET's session | a session on pages that say "Made in 0.1234 s"; a session as a bare folder |
| real pages | three galleries; comics, weather and gazettes by date; ids that look like years; Chinese; two sites whose ids look like sessions; 300 like doorways; a second listing | chains of 400 were cut at 152 if their pages differed only in JSON, in a field's value, or in a link to another site |
| streams and broken bodies | a camera, Shoutcast, NDJSON, nameless Ogg, a false length | pages of varying length that all lack their last chunk |
| a bad last page | 503; no answer; a 500 behind a CDN, behind Varnish, and among static pages | a site whose pages say `max-age=600` |
| seeds | all 11 files, each by three ways in; all three bare names | |

## The next 16: 9 right at 7344c02
Right were a splash page's cookie and a session that changes with each page (both by a warning), a refusal as the seed, a calendar without dates, one with a weekly event, a pager with advertisements, facets in the path,
players in frames, and a page that dies in its middle. These were wrong:

- A catalogue whose first page opens its session was saved as 20 notices, **without a warning**.
- Chains were cut whose pages differ only in a lottery's numbers, in JSON that a script assigns, in a hash and a long number, or in an inline drawing.
- Five pages whose links have a random number took 1,064 requests. An empty pager with a random advertisement passed 1,500.

## Three manuals
| URLs archived | 2d4cedb | cec7039 | 9820319 |
|---|---|---|---|
| PostgreSQL 15 | 1,175 | the same | the same |
| SQLite | 1,294 | the same | the same |
| Apache | 2,857 | **2,856**, with 923 links dropped as a trap | 2,857, without a warning |

Apache's manual has a folder for each language, in which most pages are the English ones. Those brought nothing new, so they lost their links. The lost page was a copy too, but might have been a translation.

## What was mended: 94 of 101 at 9820319
| commit | change |
|---|---|
| 5399e69 | A link that names its target passes on no cookie that is a language or a currency. To drop all its cookies would lose pages whose link carries a key |
| b96e661 | A page that twice comes as far as `</html>` is the site's answer |
| b4e2643 | Icons' names, a user's name in a label, and most parameters' values can say that a link signs out. Fields' values are text, and `data-href` is a link |
| 7344c02 | A copy of a real page in a folder beside it keeps its links. Sentences in JSON are text, outside links count as a number, and a server's time does not count. Ten pages that redirect to one place give a warning |
| 8abc82b | Ten equal pages of any size give a warning, if the page that led to them set a cookie which they did not get |
| e2b2123 | A slow body that begins as an archive or a PDF does is not live |
| 9820319 | Keys and small tables of results are content |

We guessed that the rule for copies was done once the page was back, but 186 links were still dropped. The mark of an original was forgotten while the marks of its text were renewed by every copy.
The measure's part of capturing a standard page was 4.4% and 3.9% before these changes, and 4.5% and 4.8% at 9820319, in alternate runs on a busy machine. For pages of 2 KB it is 8% to 11% either way.

    FAIRSHARE_TEST_LONG=1 go test ./internal/web/...
    go test ./internal/web/capture -run '^$' -bench Measure -benchtime 1x

## The seven that are left
| case | why |
|---|---|
| a hash and a long number | They look like a session and a counter of visitors. The chain is cut, with a warning |
| an inline drawing | Likewise cut. Reading every icon's path would mend it, and was not tried |
| an empty pager with a random advertisement | **The price of counting outside links.** It is now a chain of numbered pages, which is followed for 10,000 |
| a random number in each link | It ends, though not within the 600 requests that the case allows |
| a session as a bare folder | Each of 40 topics is fetched about 40 times. A rule for it would take two revisions in a repository's browser for one |
| a test's words with no script or form | No warning. It looks like a short article about such tests |
| `max-age=600` | It waits out the patience: see below |

A site that needs the cookie of an inner page is still not archived without `"cookies": "all"`, and gets no warning if it has under ten such pages.

## The limits
We tried to refute each limit about sites, calls and outputs. The first two rows were run, and the others argued.

| limit | verdict |
|---|---|
| a slow file is taken for live | Refuted in part, and mended: only headers were looked at for signs of a file |
| no record satisfies both validators | Refuted as worded: both pass a chunked record that has no payload digest. Revisits need that digest |
| a bad page behind a cache, or where HEAD is refused | A client could often tell, by a made-up query or a second GET. It is our own rules that forbid both |
| an empty stretch looks like a trap | It stands, but did not say that some pages only look empty |
| TLS beyond bounds, and on a Mac; depths beyond 32,000 | These are bounds of our build. A handshake in a process of its own could be interrupted |
| numbered pages, flapping sites, double answers, old copies of disks, shared robots.txt, late changes | They stand |
| ReplayWeb.page | Not tried |

## Three of the seven, and three other losses, mended in format 8
| case | change |
|---|---|
| an inline drawing | The geometry of SVG's shapes, and pictures in `data:` URLs, count as a number does. Ids and colours do not, since programs make up ids for each page |
| a hash and a long number | Forty or 64 hex digits count as a number. We left 32 out: an MD5 is spelt like most ids of sessions, and a trap that shows one would run for 10,000 pages |
| a test's words with no script or form | They suffice on a page of under 1,500 bytes that has no link |
| a picture that is linked before it is embedded | A page's embeds are admitted first if the crawl has a rule that spares them. A link that known robots rules forbid gets a key of its own. We first meant to give the embed the other key, but an embed that is seen before and after the rules are read would then be fetched twice |
| pages at a `www` twin go without `headers` | They now give a warning. To send the secret there would break the documented bound on where it goes |
| `depth_limit_reached` counted four for two | It was added at the crawl's end, and a crawl can end twice: a change or a restore takes back a finish that the store has not witnessed. It is now set. We found this by reading, and did not see the run again |

The other four cost requests or time, and no page. Each has a real site that gives the same answers, so they are among the limits.
