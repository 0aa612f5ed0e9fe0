# W11: jwarc rejects truncated chunked records, and warcio faults chunked digests

This stays open. `TestValidatorsAcceptChunkedRecords` shows both, and is expected to fail.

[Journal 19](19-the-http-client.md) has why a record keeps the site's bytes. We tried what else a record can vary, with jwarc 0.37.0, on a body that was cut in a chunk:

| the record | `jwarc validate` | `jwarc cdx` | `warcio check` |
|---|---|---|---|
| as it is | rejects it | lists it | faults the digest |
| without a payload digest | rejects it | lists it, without a digest | accepts it |
| with the type `message/http` | accepts it | **leaves the page out, silently** | faults the digest |

A page that an index lacks is worse than a complaint. And deduplication needs the digest, whose definition in the standard jwarc follows and warcio does not, so no value contents both.
WARC 1.1 allows these records (section 6.3.2).

**Checked independently.** Two more ways failed. With a digest of each kind warcio is content, but jwarc rejects the record. Marking a cut record as a first segment changes nothing for jwarc.

## Why no fix is possible
The contract requires the bytes as they came, so the record's block is fixed. Only its fields can vary.

**The digest.** We wrote one record by hand, with the body `hello` in one chunk, and varied only `WARC-Payload-Digest`:

| the digest of | `jwarc validate` | `warcio check` |
|---|---|---|
| `hello`, as the standard says | accepts it | faults it |
| the body with its chunks' framing | rejects it | accepts it |

Each tool compares the field with its own hash, and the two hash different bytes. So a value that suits both would be a collision of the hash.
That leaves having no digest, and the index and every revisit record need one.

**The cut.** jwarc decodes the chunks of every HTTP response, and fails at a missing last chunk whatever `WARC-Truncated` says. It accepts the record only if we add bytes that the site never sent,
or if we do not call it an HTTP response, and then its index leaves the page out. The contract requires that what arrived is saved, so we cannot drop the record either.

These arguments were checked independently, by reading. The one for the cut holds. The one for the digest shows only that no value suits both tools. A whole chunked record without a digest would be allowed,
but other tools' indexes would then have none to check or deduplicate by, and we judge that worse.

## Leaving the digest out failed
We then tried it all the same. A chunked response had no `WARC-Payload-Digest`, and a field of our own kept the digest for our index and for deduplication. `warcio check` accepted the record, and `jwarc validate` still rejected the one that was cut.

But `cdxj-indexer` computes a digest where a record has none, and for a chunked body that is not the standard's. So its line for the chunked page was no longer ours, which failed `TestOtherToolsReplayADeduplicatedCrawlWithItsOriginals`.
In its index, that page also no longer had the digest by which a revisit names it. Seven cases of `TestRecordsHoldTheBytesThatCrossedTheWire` failed too, for the missing field.
That trades a validator's complaint for a wrong value in other tools' indexes, for every chunked page, so it was undone.
