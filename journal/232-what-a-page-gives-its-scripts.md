# What a page gives its scripts

## The problem
A class was pages with the same scripts, apart from numbers and strings. So `comments = 0` and `comments = 3` were alike, and a page with comments could be passed over in silence (bug 2036). Blocks of JSON were not looked at, and `data-comments="0"` was the same as `"3"`.

## The design
The link scanner notes each value in a page's scripts, JSON, `meta` tags and hidden fields, under the name that stands before it. It keeps only the value's kind: nothing, zero, a number, a text, a list, or one short word. A script's address counts with all its characters.
A page is rendered if it has a value that no page of its class has had in vain. A name with 16 values is no choice among a few, and its further values are ignored.

| option | why it lost |
|---|---|
| Put the values into the class's key | Every combination becomes a class with three renders, and a title makes each page one |
| Exact numbers | Ids and dates differ on each page, so each class would pay 16 renders for nothing |
| Three renders for each value, as for elements | A name for the author or the section would cost 48 |
| Warn of every page that is passed over | Nearly every crawl would warn (bug 1910) |

A crawl of 136 WordPress pages took 16.0 CPU-seconds before, and 18.1 after. Those are single runs on a crowded machine.

What is left is [a limit](../docs/limits.md#pages-that-look-alike). The scanner also reads only 64 KiB of a page's scripts, notes 192 values, and does not look into JSON that lies within a string.

## Tests that were replaced
`TestALookAlikeThatLoadsMoreThanTheSamplesHasItsFilesOrAWarning` was expected to fail. Its odd page differed in nothing but its address, which is the limit. `TestALookAlikeThatGivesItsScriptsSomethingElseIsRendered` has seven kinds of page that differ, in a real browser, and wants their files without a warning.

An independent check read the new test and repeated it. It wants exactly the odd page's file, no warning, and half of the pages passed over, so it is strict.
