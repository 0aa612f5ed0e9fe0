# Truncated records keep their bytes, even where a validator objects

We wanted two things of a response that was cut short: that its record holds exactly what arrived, and
that `jwarc validate` (0.37.0) accepts it. We assumed that `WARC-Truncated` would see to the second. It
does not: of our first nine truncated or broken examples, jwarc rejected eight.

| the response | jwarc's complaint |
|---|---|
| ends with its connection | none |
| has a `Content-Length` | that the body is shorter |
| is chunked | `EOF reached before end of chunked encoding` |

## Options
1. Rewrite the site's header, or forge a last chunk. Every reader is content, but the record is no longer
   what the site sent, which is the one thing that an archive promises.
2. Give the record a type other than `application/http`, so that jwarc does not look inside. Nor would the
   indexers that go by that type.
3. Add the media type's optional `version` parameter to truncated records. jwarc compares lengths only
   when the type is exactly `application/http; msgtype=response`; it still verifies both digests.

We took 3. It changes none of the site's bytes, and settles the second row. **The third row stays: jwarc
faults a record whose chunked body was truncated.** The standard allows such a record, and gowarc's strict
mode reads it as an opaque block with a correct digest. Likewise, jwarc and we disagree about the payload
digest of a body whose chunks are malformed: ours ends at the damage, and the record keeps all that had arrived.

Interim (1xx) responses are the one thing that we drop, since readers would take the first status line for the page's.

    FAIRSHARE_JWARC=$(scripts/jwarc.sh) go test ./internal/capture -run 'Jwarc|Gowarc|Wire'
