# 183. No seed vanishes

## The problem
The reader of seed files mended stray quotes, and guessed whether `http://a.org/?p=1|x|x` was a URL or a row. After two rounds of fixes it still misread 87 of 4,111 untidy tables in silence ([421](bugs/421-space-after-a-quote.md)).

## The rule
Each line that has a URL gives a seed, a note or an error with its number. A text that reads both as a list and as a table is refused until its user names the format.

## Options
| for quotes | result |
|---|---|
| `encoding/csv` in its strict mode | Not built. It refuses `7" singles`, which has only one reading |
| the lenient mode, with mending | 87 of 4,111 misread |
| **the lenient mode, but a row must equal its cells written again** | 44 of 20,000 tables lost a row or were misread at first, and none after the two changes below |

| for texts that read both ways | result |
|---|---|
| refuse only if no row ends as URLs do, such as in `.html` | Not built. `http://a.org/page,report.pdf` would stay a silent guess |
| **refuse if most rows have a separator inside what could be a URL** | One pasted URL with a comma needs a click, a flag or quotes |

The second choice refused plain use, such as a newspaper's URLs ([2010](bugs/2010-urls-with-commas-refused.md)). So the first is built now, and two things keep it from being a silent guess: `/page,report.pdf` is still refused, and a note says that the commas were kept.

## Wrong guesses
- I expected strict rows to be enough. But an untidy row also spoils the sample that decides between list and table, so `"URL" ,x` made a table a list. A list now refuses a quoted cell with a separator behind it.
- Two stray quotes can pair up into valid CSV that swallows rows. So every other line of such a row is checked for URLs, including the lines before the seed.

## What is still a guess
A table without a header is accepted if its rows are plainly parted, as in `http://a.org/,weekly`. A note then names the other columns. In a list in which few lines have a separator, those lines are taken for URLs.

## Checked
`go test ./internal/crawl/seedfile -run Untidy` repeats the 20,000 tables. A list and two tables were also saved in 136 ways, as spreadsheets and people do. All gave the clean file's seeds, apart from empty files and one table in a Markdown fence, which is read now.

## Tests that were replaced
- `TestSpacesAfterAClosingQuoteChangeNothing` and the expected failure `TestAnUntidyTableIsReadRightOrRefused` became `TestEachURLOfAnUntidyTableGivesASeedANoteOrAnError`.
- Three lists of URLs with separators left `TestFilesAsPeopleSaveThemGiveTheirSeeds`. `TestATextThatReadsBothWaysIsReadAsItsUserSays` has such lists.
- `TestAFirstLineOfProseCutsNoURL`, `TestRegularFilesAreNotTakenForJoinedOnes` and `TestJoinedFilesGiveTheSeedsOfBothOrAreRefused` name the format `list` once such a list is refused, and want the same seeds as before.
- Two tests of the notes expect the names of columns and the numbers of lines.

An independent check found the replacements for quotes and notes as strict. It found those for lists wrong, since they asserted a refusal of lists that read as no table. The three lists are back in `TestFilesAsPeopleSaveThemGiveTheirSeeds`, and only lists such as `?tags=mill,river` name their format. The untidy tables of one line may now be read as one URL, with a note.

A second independent check read those last changes.
- The two lists that left `TestATextThatReadsBothWays…` still had their seeds checked, but no longer their reading as a table. `TestURLsWithSeparatorsOfTheirOwnNeedNoFormat` now checks that reading.
- The exception for one line is less strict than before, but each such line still gives a note. The exception covers 19 of the 20,000 tables, such as `http://s0.org/?p=1,7`, and each could be a URL. The test now fails if the exception covers over 25.
