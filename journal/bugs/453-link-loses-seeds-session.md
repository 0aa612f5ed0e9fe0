# 453. A link that may switch is saved as a stranger's page

Status: partly mended
Still wrong: A link that names a language or the like, and a page that speaks of free articles, can be saved as a stranger sees them, without a warning, if the site keeps a search or a pass in the seed's session.

**Found by** an independent check of capture.

**Showed as** an empty form for `search.php?page=2&sort=title` in a catalogue that keeps the seed's search in its session, English pages after a seed with `?lang=cy`, and blurred scans under a footer that says "Subscribe to read". None gave a warning.

**Cause.** Since [502](502-language-in-session.md) such requests go without the seed's ids, and lose all that the site keeps under those. Any word or code as a parameter's value was enough.

**Fix.** A parameter counts only if its name is that of a choice, such as `lang`.
A second visitor, who first asks for the seed again and goes with the ids that it gets there, mended all these cases ([the patch](../experiments/453-a-second-visitor.patch)). It was taken out, since it fetches a saved page again for every such link. A seed that had come to answer 503 also held those links up.

**Cost.** A switch such as `?l=cy` is missed, as bug 502 says.

**Test.** `TestASwitchGoesWithoutTheSeedsSession` in `internal/partition`. `lab/bugs/scripts/capture/453-stranger_stands.py` shows the rest.
