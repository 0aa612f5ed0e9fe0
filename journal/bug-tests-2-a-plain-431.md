# tests 2: a head that was too long got plain text, and not a problem

**How it showed.** `TestSchemathesisFindsNoServerError` failed once the bound on a request's head had fallen to 16 KiB. It had drawn a URL of 49 KB, and the answer's type was one that the API does not document.
Under the old bound of 64 KiB, another draw could have done the same.

**The cause.** `net/http` refuses such a head by itself, with a fixed text, before any handler runs.

**The fix.** The API's connection puts a problem in the place of that text (`conn.Write` in `internal/coordinator/server/connections.go`). It never touches what a handler writes.

**Which test shows it.** `TestHeadThatIsTooLongGetsAProblemLikeAnyOther`.

**The cost** is none.
