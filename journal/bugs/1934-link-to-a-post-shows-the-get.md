# 1934. The link to a POST's capture shows what a GET has got

Status: mended

**Found by** an independent check.

**Showed as** a link from `fairshare collection captures` that gave another capture of the same URL, or a 404. Programs that read `/cdx?output=json` could not make the right link either.

**Cause.** A POST's link needs the line's `method` and `requestBody`. Lines in JSON left both out. Besides, `requestBody` has a form as it was sent, and the key has it decoded. So the dashboard's link to a search for two words answered 404 as well.

**Fix.** They are fields like the others, and the command puts them into its links. An exact link is also looked for under the key of the decoded form.

**Test.** `TestTheLinkToAPostsCaptureGivesThatCapture` in `internal/cli`.
