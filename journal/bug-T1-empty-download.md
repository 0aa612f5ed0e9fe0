# T1: the dashboard's tests read Chromium's empty file

**How it showed.** `TestLibrarianArchivesASiteByKeyboard` failed with a bare `EOF`, in about one run of 87 on busy cores.

**The cause** was in the tests. To finish a download, Chromium makes an empty file under the final name, and then renames the whole download over it.
The test read the file as soon as it existed. `TestLibrarianRetriesACrawlAndRepeatsIt` had the same wait.

**The fix.** All of the package's downloads now go through `tab.downloaded`, which waits for a file that is not empty. The rename is atomic, so such a file is whole,
and its content is then judged once. The wait in `TestContractOfTheDashboard` compares the content, and was safe.

**What shows it.** With Chromium's renames delayed, the tests fail without the fix and pass with it. Put a `chromium` first on the `PATH` that runs
`strace -f --seccomp-bpf -o /dev/null -e trace=rename -e inject=rename:delay_enter=60ms /usr/bin/chromium "$@"`.

**The cost** is none.
