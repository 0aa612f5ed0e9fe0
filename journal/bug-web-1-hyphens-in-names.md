# web 1: a host such as `my-blog-.example.org` was said not to exist

Go's resolver answers "no such host", without asking, for a name with a label that begins or ends in a hyphen. Browsers load such sites, and blog hosts have given out many. All their URLs failed at once.

The resolver is now asked for the name with underscores, which it accepts, and the real name is put into the query on its way to the server. That keeps the system's servers, time limits and retries.
The test is `TestANameWithAHyphenAtTheEndOfALabelIsLookedUp`. Other names take the same way as before.
