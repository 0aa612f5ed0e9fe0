# tests 5: a browser that was slow to start was charged for the whole machine

**How it showed.** `TestRetriesOfManyScriptsDoNotSwellAWorker` failed once in CI, because `fairshare up --browser PATH` never wrote `cluster.json`. No node had a log, so `up` had got no further than its trial of the browser. The test threw away what `up` said.

**The cause.** We measure a jail by reading `/proc/PID/root/proc`. Until the jail's first process has replaced its root, that path leads to the machine's own `/proc`. The first measurement comes after 50 ms. If the jail was later than that, it was charged the memory of every process on the machine, and `up` said `cannot run a contained browser: … it used more than 1024 MiB of memory`. With `--browser auto`, the cluster would then have run no scripts until its next start.

With a pause of 150 ms before the root is replaced, 20 of 20 trials failed in this way, and none after the fix. In an independent check, the processes of a start were stopped at random moments for up to half a second. Of 208 starts of the unchanged program, 56 failed, all in this way. After the fix, 394 starts all succeeded at the first try. It also happened by itself, once in about 3,500 starts of the old code beside other tests. That this is what happened in CI is an inference, since the test kept no message.

**The fix.** A jail has no processes to measure while its `/proc` is ours. A browser also gets three tries to start, so that one mishap of any other kind is not taken for a machine that cannot render. Each try checks the jail and the sandbox anew. Tests that fail now show what `up` said.

**Which tests show it.** `TestAJailThatIsSlowToStartIsNotChargedForTheWholeMachine` and `TestOneFailedStartDoesNotMeanThatTheMachineCannotRender`.

**A start that hangs.** The output in CI fits a hang as well as an exit. When one process of a starting browser was killed at random, 4 of 44 starts hung, each after the death of a zygote: Chromium then neither answers nor ends. Such a start used up the minute that all three tries shared. Now the first try is given up after 15 s, and the other two share a minute. `TestAStartThatHangsIsNotTheLast` shows it. No start was seen to hang by itself.

**The cost.** A browser that can never start is tried three times before that is reported, which takes 75 s if it hangs. One that needs more than 15 s to start loses those 15 s.

## A jail could hide from the measurement
**How it showed.** It was found by reading. A shell in a jail stood in for a process that has left Chromium's sandbox. It held 8 MiB and ran `chmod 0 /`, and was then charged no memory at all.

**The cause.** The jail's user owned its root, which could be written. Unless fairshare runs as root, that user is our own, so a root that is closed to it is closed to us. We then found no processes, and so no memory or CPU. Only the limit on time still held.

**The fix.** The root is mounted read-only, and the browser's `/tmp` is a file system of its own, of the same size as before. The measurement is unchanged, so a jail that is slow to start is still charged nothing.
`TestAJailCannotHideItsProcessesFromAnOrdinaryUser` shows it. **The cost** is two more system calls at each start.

**Still open.** We add up what the jail's processes have mapped. One that has left the sandbox can also hold memory that is mapped nowhere: it wrote 64 MiB to a file from `memfd_create`, and the whole jail was charged 4.
The kernel has many such places, and only a cgroup counts them all, which an ordinary user cannot always make. `TestAJailIsChargedForMemoryThatItHasNotMapped` shows it, and is expected to fail.
What lies in the jail's `/tmp` and is not mapped is not charged either, and never was. It is bounded by that file system's size.

**The read-only root was checked independently,** and no fault was found. Under the old root, neither the headless shell nor the full Chromium had left a file outside `/tmp` after a page with text, storage and sound.
A shell in the jail could not write elsewhere, pass the size of `/tmp`, or undo either limit from a user namespace of its own. The test fails without the fix, both for root and for an ordinary user.
The two new tests passed 100 times, 40 of them with the race detector, while single processes were stopped at random for up to 300 ms. So did the whole package, once with each browser as each kind of user.
