# 4801. The systemd units cannot start on a folder as the store, and make a search miss most of a long PDF

Status: open

**Found by** an independent check of the operator's tools.

**Cause.** The units' filters forbid what those two need, and no test runs them.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/operating/4801-systemd_units_refuse_a_folder_store.py`, `lab/bugs/scripts/operating/4801-systemd_worker_loses_pdf_text.py` are expected to fail.
