#!/usr/bin/env python3
"""A public link to a URL that the collection has answers 404, or shows another page, once a variant of that URL has a capture that is nearer by over a day.

Promises: K9 (P/TIME/URL replays the nearest capture), K10, K11 (P/URL is a TimeGate), K2.
Trigger, without any fault. The captures are imported only so that they can lie days apart.
  redirect  https://news.test/story/ has a 200. Nine days later only http://news.test/story, a 301 to it, is captured, as when only_new skips the target.
            The article's TimeGate, and its links from every later page, end in 404 "no capture of that page".
  case      /watch?v=AbC and, nine days later, /watch?v=abc are different pages. The first one's TimeGate and id_ link serve the second one.
Control: the same with the later captures nine hours later.
Cause: request.choose in internal/coordinator/public/memento.go gives up the URL itself if it lies over sameVisit further off than the nearest
  variant. request.send in send.go then answers errNotArchived for a variant that redirects to the URL.
"""
from _clients import *

rig.start()
cluster = rig.Cluster()


def follow(url):
    for _ in range(8):
        status, headers, body = ask("GET", url)
        if status // 100 != 3:
            break
        url = headers["Location"]
    return body.decode() if status == 200 else status


def trial(name, later):
    home = public(cluster, name)
    done = upload(cluster, response("https://news.test/story/", b"the article") + response("https://video.test/watch?v=AbC", b"film AbC") +
                  record("response", "http://news.test/story", head("301 Moved", Location="https://news.test/story/", Content_Length=0), later) +
                  response("https://video.test/watch?v=abc", b"another film", later), name)
    assert done["progress"]["saved"] == 4, done
    wanted = {"https://news.test/story/": "the article", "https://video.test/watch?v=AbC": "film AbC"}
    return [f"P/{time}{url} gives {got!r}" for url, text in wanted.items() for time in ("", "20200110/", "20200110id_/") if (got := follow(f"{home}/{time}{url}")) != text]


wrong = trial("hours", "2020-01-01T09:00:00Z")
control(not wrong, f"with variants nine hours later, these links are wrong: {wrong}")
wrong = trial("days", "2020-01-10T00:00:00Z")
rig.verdict(wrong, f"with variants nine days later, {len(wrong)} of 6 links are wrong: {wrong}")
