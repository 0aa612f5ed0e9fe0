# L8: the command line destroyed or corrupted the user's files

| how it showed | cause | fix |
|---|---|---|
| A command that was repeated while its site was down replaced a good archive by an empty one | It saved before it judged | A crawl that did not finish, or saved no seed, is written beside an existing archive |
| With `2>&1 \| tee log`, Ctrl-C wrote no archive, and `up` left its nodes running | Ctrl-C ends `tee` too, and the next message raised SIGPIPE | The signal is caught |
| Two downloads to one name, or one that resumed after a power cut, exited with 0 and a corrupt file | The part had no lock, and its length was trusted | The part is locked, and kept only up to its last sound gzip member |
| `-o LINK` replaced the link, `-o /dev/stdout` got a line of text after the archive, and a private file became readable | The name was taken as it was given | Links are followed, standard output is recognised, and the mode is kept |

Two small things went with it: `--json` escapes the control characters that it passed to the terminal, and the progress line says when a crawl waits for a full disk.

**Tests:** those in `internal/cli/output_test.go`. `TestCrawlFromSubmissionToDeletion` used a part of zeros to see that a download resumes, which was the bug itself. It now marks a byte that no checksum covers.

**Cost:** resuming unpacks the part once.

Checked independently by reading it for links, pipes and parts, and by undoing the spare name, the lock and the check of a part, each of which a test noticed.
