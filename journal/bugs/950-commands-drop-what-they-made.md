# 950. Commands drop what they have made in a short outage of the store

Status: mended

**Found by** an independent check of the clients.

**Showed as** exit code 5 and nothing else from `crawl -o`, `save`, `token create` and `webhook create`, with the store away for 15 s. All four had taken effect, and two secrets were never shown.

**Cause.** The client dropped the `result` of an unconfirmed change, and gave up its key after 8 s.

**Fix.** A command that waits for its crawl repeats the submission until it is confirmed, and says so. Any other prints the result, and then exits with 5 and says not to run it again. A later failure of a repeat no longer hides that.

**Cost.** `crawl` and `save` wait for as long as the store is away, as they do once their crawl runs.

**Test.** `TestAnOutageOfTheStoreCostsNothingThatACommandHasMade` in `internal/cli`, and `TestWhatAnUnconfirmedChangeHasMadeOutlastsLaterFailures` in `internal/api/client`.
