# 166. A hostile page can hold up a renderer

Status: open
Still wrong: A hostile page can hold up a renderer that has only one browser. One that breaks out of Chromium's sandbox can pass its bound on memory, unless the renderer has [a cgroup](../../docs/browser.md#how-it-is-contained).

**Found by** a search for what one tenant can do to another, before format 9.

**Showed as** another tenant's page that waits for the only browser, and memory that a jail holds without being charged.

**Cause.** A page keeps its browser until it is done. Without a cgroup, only mapped memory is counted.

**Fix.** None was attempted.

**Test.** `TestAHostilePageOnTheOnlyBrowserDelaysNoOtherTenant` in `internal/renderer` and `TestAJailIsChargedForMemoryThatItHasNotMapped` in `internal/renderer/browser` are expected to fail.
