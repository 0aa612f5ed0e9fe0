# The handler must get what was validated

The API uses huma, so that the types which validate input also make the OpenAPI document. Reading its source
showed two things that its defaults would have got wrong here.

**Zero is not absence.** Its `default` tag fills in fields that are zero, and `delay_ms: 0`, `max_depth: 0` and
`embeds: false` all mean something. Every request field is a pointer, or a `Nullable` where null means "no limit".
Creating a crawl and changing one are then the same step: lay what was sent over the defaults, or over what is there.

**It decodes twice.** It validates a generic decoding of the body, and then decodes the bytes again into the
struct. `encoding/json` reads the same bytes differently for a struct: it ignores the case of keys, and merges
repeated objects. So `{"weight": 1, "Weight": -1}` would be checked as 1 and arrive as -1, and
`{"politeness": {"connections": 9999}, "politeness": {}}` would not be checked at all. Huma's switch for strict
case is a global variable, and does nothing about the second. Our decoder refuses keys that are not in lower-case
ASCII, and fills the struct from a re-encoding of the generic value. Both bodies are in
`TestBadInputNamesItsFieldAndChangesNothing`.

Patterns are bounded by the size of their compiled programs, 50,000 instructions for a list, and not only by their
text: `x{1000}` is seven bytes, and runs against every link on a worker that other crawls share.

## Checked with Schemathesis 4.32

    fairshare up --data /tmp/c --workers 0      # no workers, so the seeds that it invents are never fetched
    st run http://127.0.0.1:7700/openapi.json -H "Authorization: Bearer $(jq -r .token /tmp/c/cluster.json)" \
      --checks not_a_server_error,response_schema_conformance,content_type_conformance,status_code_conformance

The first run (6,274 cases) found no server error, and one fault: the download's errors were missing from the
document. After that was fixed, 3,296 cases passed. Most crawls that it invents are refused for their seeds, so it
says little about what follows validation there.
