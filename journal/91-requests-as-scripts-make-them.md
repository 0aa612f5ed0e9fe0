# 91. Requests as scripts make them

## The problem
At a22cef2 the browser reported only a URL. A site whose pages came from GraphQL replayed as an error, and an API that wanted a key was saved with its refusal.
A live browser sends everything, votes and mutations included. Ours has no network, so it can choose.

## What a request is
The frontier could already carry a method, a body and headers in `crawl.Details`, so no message changed. A prototype had packed them into the URL, which any link could forge.

- **Finding a POST again.** A renderer must look its answer up, but the index is sorted by pywb's key, which has the body as a query and cuts that at 4,096 characters.
  A second kind of row would have touched every table and merge. So a POST has a *name*: its URL, the body's digest, and that query. The query finds the rows, and the digest chooses among them.
- **Redirects.** We first meant to hand headers and bodies down to the target, with the Fetch standard's rules for 303, 307 and other origins. Instead the holder follows no redirect of a script's request.
  The browser does in its next round, and the target is judged like any request. It costs a round, and a 307 from `/search` to `/delete` cannot get through.
- **Retries.** A seed cannot have a body, and a token in a header may have expired. So a retry's seed is the page.
- **Cookies.** A POST, or a request with a header against forgery, carries the cookies that its page had, since sites check the one against the other. Other requests keep to the seed's.
- **One answer for a URL.** Routers such as Inertia's ask for a page's own URL with a header, and get a fragment. Those headers are dropped, and so are all others if the page also links to the URL.
  A URL that only a later page links to keeps the answer that the script got.

## Which POSTs read
A call must say that it reads, and nothing in it may say otherwise (`crawl/post`).

- GraphQL needs no parser. A mutation cannot do without its keyword, and a parser of ours could read a text otherwise than the site's. For the same reason every value of a repeated key counts.
- Our first rule for batches counted texts and names, which a member with only an id would have passed. Each member is now judged alone.
- It also took any name that ends in a word for content, and so `ApplaudStory`. Without a verb that reads, every word must now be known.
- `from` or `start` alone may be a transfer or a timing, so they count only beside a size.

Names alone were not enough. Of 27 POSTs that were written to count, like, bookmark or fill a cart under innocent names, 23 were sent: `{"page": 3}` to `/x` passed for a pager, and `/carts/7/items` for a list.
More words would have mended only those. So a POST without a verb or a query must now also have its answer used. After a click the decoy shows that.
While a page loads, a decoy would lead it on to ask for nonsense, and holding the request would meet its timeouts. It gets a *tripwire* instead, which throws when its content is touched, much as the missing answer would have.
Two of the 27 are still sent, `get_and_bump` and `/page-load`, since a verb is believed. So is a counter that reads its answer as text. A worker's POST without a verb is no longer sent, since nothing of ours runs there.
A GET whose last segment or command names a change gets a tripwire too. There even a count trips it, since `/views/3` more often reads one than raises it.

## The viewers
We crawled a site with 19 kinds of request, three of each, and checked in ReplayWeb.page 2.5.3 that each got its own answer. 18 kinds did.
The last has a time, a random number and a UUID in its body, so the viewer takes the nearest, and took a wrong one.
With 1,800 POSTs to one URL, in an index of nine blocks, the 300 that we checked were right. Sixty with bodies of 30 KB took the viewer 54 s.

pywb and the viewer make different queries of one body: one drops empty values and the other values without a name, and only pywb cuts. So a line has pywb's key and the viewer's `requestBody`, and a WACZ repeats it under the viewer's key.

**Revisits failed.** WARC names an original by URL and time. pywb then finds it by its digest, but in the viewer 9 of 18 kinds broke. Naming the original by pywb's URL would
break a WARC that carries its originals, since those come without their requests. So the answer to a POST is always stored in full.
One kind still broke: three GETs at once that redirect without a body. With a body, or stored in full, they replayed. So an embed's empty redirect is no revisit either.

**pywb does not tell a remote index a POST's body.** It has that as `{alt_url}`, but escapes only `{url}`. `cdx.WithRequest` therefore reads the raw query.

    FAIRSHARE_TEST_LONG=1 FAIRSHARE_JWARC=$(scripts/jwarc.sh) FAIRSHARE_PYTOOLS=$(scripts/pytools.sh) go test ./internal/archive/export/interop -run EachPost
    go run ./lab/cmd/lab run rendering
