# 97. An answer that is not the page is asked for again, and an unsaved URL can come back

Nine known issues lost content, leaked a password or kept a crawl from ending. Most had one of two causes. Every response was either saved or was trouble of its host.
And the seen-set admitted a URL once, even if it then left the queue unsaved.

## Asking again
A worker can now answer a task with "ask again, with these details". The holder queues it like any other, so it passes the gate, and the host is in no trouble.
A second request within the visit was simpler, but its turn has no room for one. The details are not committed: a new holder finds out again.

| case | chosen | rejected |
|---|---|---|
| A proxy hides a cut | Ask until a body is no shorter than those before, at most four times, and warn. `close_notify`, a finished coding, `</html>` and the trailers of usual files spare both | Calling every such body truncated, which is mostly false, and stops revisits and renders |
| A page needs an inner page's cookie | Those cookies lie in a second jar. They go only to a URL that has answered with a refusal, a short notice about cookies or sessions, or a temporary redirect that did not come back. Twenty futile tries end that at a host | Handing cookies down along links. A page first found behind a switch of theme would be archived in that theme |
| HTTP/1.1 is refused | See [98](98-films-and-http2.md) | |

At first the second jar took cookies as responses arrived. After a crash, a redirect then got its own cookie back. It now takes them when their page is saved.

## Coming back
**A dropped link that is embedded.** The embed may come before the drop or after it, so both leave a key in the seen-set, and the second of the two queues the URL.
We first meant to use the queue of pages to read again, which already notices a missing page. But that is certain only at the crawl's end, takes 64 at a time, and would hold up real readings.
A national crawl drops billions of links, so beyond a million only those named like files get a key.

**Too many pages at checks.** A page whose redirect finds no room is put off into a queue in the store, before its target is added. To stop fetching instead would have stalled a crawl for as long as it reads its seeds.
Two more things had filled the room. Targets that a large frontier had seen before were awaited for a minute, and the sieve now reports them. And the wait ran out while seeds were read, or while the check's host worked through its queue, neither of which counts now.

We crawled a list of 200,000 seeds on two workers and three shared cores. 10,000 seeds went through a check of cookies, and 20,000 others redirected with 302. Each row is one run.

| | pages behind checks, saved as pages | requests | URLs saved twice |
|---|---|---|---|
| a22cef2 | 1,477 | 221,478 | 0 |
| now | 10,000 | 238,763 | 0 |
| now, with both workers killed twice | 10,000 | 254,208 | 0 |

A complete crawl needs 230,000 requests, so putting pages off cost 3.8% more.
The first run with kills saved 807 checks as redirects, with a false warning. The dead holder's targets had filled the room, so their own pages were put off. Such a page now takes its target's place.

**A linked check** is saved last, since no saved URL may be asked for again. Its links may lead to pages that need it, so it is first asked for without being saved.

## The rest
- A seed's password becomes a secret header. At first that was plain `Authorization`, and seeds at several hosts were refused. An old test of ours had such a request, so users will too. The header now names its host.
- A WACZ lists a site's own frames as pages. The exact way was a record for each better way to a URL, which every count, index and export would have had to pass over. A frame on another site that is linked later is still not listed.
- Squid's 503 for port 443 may mean a site without https, or no uplink. Only a request tells them apart, so the probe then sends a `HEAD` for robots.txt. That is tested against a mock, and not against Squid.
- A trap that makes up hosts looks like a publisher's local papers, so it gets a bound: 1,000 more such hosts than pages with new words. Calling later ones barren did not end it, since each host began a family with an allowance of its own.
  They now share the site's. A binary tree of hosts ends after 2,085 requests.

What remains is among [the limits](../docs/limits.md#what-sites-answer).

    go test ./internal/partition/... ./internal/web/novelty -run 'Check|InnerPages|IsStopped|LeavesUnsaved|MakesUpHosts'
    FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run SecondRequests
