# review 9: a header that was given twice lost its first value

**How it showed.** A review found it. `fairshare crawl -H 'Cookie: session=x' -H 'Cookie: consent=y'` made a crawl, and it had only the second cookie. Since values are never shown, nobody could see that.

**The cause.** A crawl has one value for each name, and the command line put the later over the earlier.

**The fix.** That is a usage error, whatever the name's case, and the message says to join the values.

**Test.** `TestAHeaderThatIsGivenTwiceIsRefused` in `cli`.

**The cost.** A flag can no longer replace a header of a `@FILE`.

**Checked independently.** The test fails without the fix. By reading, the flags are read only once, and the message has the name and no value.
