# 161. The later of two captures in one second has no link

Status: open
Still wrong: Of two captures of a URL in one second, public links reach only the earlier. `/cdx` lists both, and downloads have both.

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** two lines of `/cdx` that lead to one body.

**Cause.** Memento and the replay tools name a second, and our links follow them.

**Fix.** None was attempted. It needs a form of link that those tools do not have.

**Test.** `TestEachOfTwoCapturesInOneSecondHasALink` in `internal/coordinator/public` is expected to fail.
