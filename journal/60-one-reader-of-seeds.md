# 60. One reader of seeds

## The problem
Thirteen files of seeds were saved as people save them, and given to the command line and the API at 2d4cedb. Twelve went wrong, if a bare name for a site without https is counted.
The worst were silent: a spreadsheet's whole row became the URL (`/news/,Parish%20council%201,Weekly`), a note became `%20%20`, and Windows-1252 asked for `/b%FCcher/`.
Headers, quotes and UTF-16 were refused, the last for the wrong cause. The command line, the API and the dashboard each had their own rule for bare names.

## The choice
`crawl/seedfile` is the only reader. The dashboard has none: it sends its text or file to `POST /v1/seed-lists/preview`. The command line reads first, so that it can fail before it starts a cluster, and sends on
rows that can be read in one way only. A fuzz target holds that a second reading changes nothing.

The hard part is that commas, semicolons and bars are legal in URLs, as in `/story/0,1518,74,00.html`.

| option | why not |
|---|---|
| go by the file's name | the API gets no name, and people paste tables |
| always read CSV | it cuts real URLs, which 2d4cedb read rightly |
| decide for each line | one odd URL among ten million would be cut without a word |
| **decide from the first 64 KiB, by rows that cannot well be one URL** | chosen. A file in which every row could be either, such as `/news,weekly`, is refused with the remedy |

Encodings are one call, `unicode.BOMOverride`. Nothing guesses a code page: a URL that is not UTF-8 is refused by name, and other columns may be in any.

Of 78 variants of a table and a list, 75 gave the clean file's seeds. The other three were empty, or only a header, and are refused.
100,000 seeds take 84 ms as a list, 94 ms as a table and 135 ms as bare names (`go test ./internal/crawl/seedfile -bench .`). With a regular expression for names, the last took 251 ms.

## A bare name by http
The first idea was to give the https URL up at its first failure, and go on with http. That loses a whole site in a common case: https fails for a moment, and http only redirects to it.
The https URL is then in the seen-set as failed. So the http twin becomes a seed *beside* it, and both keep their tries. Whichever fails counts as failed, but gives no warning once the other has served the seed.
The price is that a site with both, whose https fails just then, is saved under both schemes.

## Wrong guesses
- Cutting stray columns off single lines seemed harmless. The fuzzer showed that it also cut cells of tables, and with them seeds that had come as JSON. Now only undelimited lines are cut.
