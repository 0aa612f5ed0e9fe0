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
