# The dashboard excluded a pattern that had not been entered

**How it showed.** With the page's calls delayed at random by up to 0.9 s, `TestLibrarianArchivesASiteByKeyboard` failed in 1 of 15 runs.
It had entered one pattern and typed another for a preview, and the second was excluded.

**The cause.** The form first read the crawl's list, and only then its own field, which could have changed meanwhile. An exclusion cannot be undone for URLs that were queued.
Reading the code showed two more races. A preview that was abandoned between its head and its body threw an error, which fails any test of the dashboard.
And a test could press Enter in a form that was still busy, and so ignored it.

**The fix.** The field is read when it is entered, and an abandoned preview throws nothing. The tests wait until a control's form is not busy.

**What shows it.** `TestTypingOnWhileAnswersAreLateExcludesOnlyWhatWasEntered` shows both faults of the page.

**The cost** is none.

**The form for signing in** had the same race: it read its field again after the token had been checked, and kept that. It now reads it once.
`TestTypingOnWhileSigningInKeepsTheTokenThatWasChecked` failed 3 times of 3 without that fix, and passed 30 times of 30 with it.

**Checked independently.** The test of exclusions passed 30 times of 30 under the race detector, and shows both faults with the old script. Only the form for signing in also read a field after a wait. `focus` waits longer than it did, and checks no less.
