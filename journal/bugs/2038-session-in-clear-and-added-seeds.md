# 2038. The list of values that scripts can read ignores added seeds

Status: open
Still wrong: `session_in_clear` does not list what the scripts of seeds that were added later can read.

**Found by** the work on [sessions](../161-the-user-decides-about-a-session.md).

**Cause.** The list is worked out when the session is given, because a stored session is encrypted.

**Fix.** None was attempted.

**Test.** There is none yet.
