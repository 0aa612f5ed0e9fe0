# 5380. An upload pays for its waits

Status: mended

**Found by** [a run on 53 machines](../370-where-the-time-goes.md#one-crawl-of-20-million-seeds).

**Showed as** an upload of 20 million seeds that took 275 s, on under a tenth of a core.

**Cause.** A tenant has a minute of work saved up for uploads, and then gets a tenth of a core. All the time between two reads counted as work, with the waits for the store and for others' turns.

**Fix.** Those waits are not charged, and [a seed is parsed in half the time](../491-why-a-seed-list-was-slow.md). Time that the machine takes away still counts.

**Cost.** While the upload runs on a coordinator of one busy core, others' calls take 33 ms at p99, and took 22.

**Test.** `TestAnUploadDoesNotPayForItsWaits` and `TestThePacerHearsOfEachWaitForTheStore`.
