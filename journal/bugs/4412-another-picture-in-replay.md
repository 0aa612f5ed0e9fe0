# 4412. Replay shows one picture for another

Status: mended

**Found by** an independent check of the documented limits. It listed teasers (2645) and swapped answers (510) under the same number, and those have their own files.

**Showed as** the banner `sale-300x250.png` in the place of `sale-728x90.png`, which had not been saved. The manual called that a limit.

**Cause.** Two URLs were one picture if they differed only in what looks like a size.

**Fix.** The name only finds candidates, and each needs evidence: see [433](../433-evidence-for-another-size.md).

**Cost.** A picture whose width follows the window in an unusual way is now missing for readers with other windows. Without evidence from the window, the page is read, at its reader's cost.

**Test.** `TestOnePictureIsNeverShownForAnotherThatIsOnlyNamedAlike` in `internal/coordinator/public`, and `TestAReplayedPageGetsAnotherSizeOfItsPictureButNoOtherPicture` in `lab/e2e`, in Chromium.
