# 4413. Four smaller gaps can leave a page wrong or missing

Status: open

**Found by** an independent check of capture.

**How it shows.** A notice can be saved for a page after a fall back to HTTP/1.1. A signed URL of over 2,048 bytes is lost. At `max_pages`, a check of cookies can be saved for its page. The relative links of older Office files are missed.

**Cause.** Each was only read in the code.

**Fix.** None has been tried yet.

**Test.** None yet.
