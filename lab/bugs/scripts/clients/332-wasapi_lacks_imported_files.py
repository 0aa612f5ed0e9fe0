#!/usr/bin/env python3
"""A backup by WASAPI lacks imported ARC files, and all that follows the break in a broken WARC, and its list says that it is whole.

The cluster keeps those bytes, and has confirmed that they are stored. They may be the only copy. The import's warning says "kept as they came".
Promises: O20 (WASAPI gives the operator every tenant's files; docs/operating.md: "To keep only the archives, use WASAPI"), O21, O22, I4.
Trigger, without any fault: import a sound ARC file, and a WARC with some garbage in its middle. Then fetch all that WASAPI lists.
Control: a sound WARC's page is in the backup, and /v1/imports/ID/files/0 gives each file as it came.
Cause: Catalog.filesOf in internal/coordinator/catalog/files.go lists only an import's sealed copy of the records that it has indexed.
"""
from _clients import *

rig.start()
cluster = rig.Cluster()
cluster.call("POST", "/v1/collections", {"name": "old"})
version, page = b"1 0 Alexa\nURL IP-address Archive-date Content-type Archive-length\n\n", head(Content_Type="text/html") + b"page of the ARC"
FILES = {"sound.warc.gz": response("http://old.test/", b"page of the sound WARC"),
         "2005.arc": b"filedesc://2005.arc 0.0.0.0 20050101000000 text/plain %d\n%s\nhttp://old.test/ 192.0.2.1 20050101000000 text/html %d\n%s\n" % (len(version), version, len(page), page),
         "broken.warc": response("http://old.test/1", b"first", packed=False) + b"\0garbage\r\n" + response("http://old.test/2", b"page after the break", packed=False)}
for name, data in FILES.items():
    assert cluster.raw("GET", "/v1/imports/%s/files/0" % upload(cluster, data, "old", name)["id"])[1] == data
time.sleep(10)
listed = cluster.call("GET", "/wasapi/v1/webdata")
fetched = [cluster.raw("GET", file["locations"][0])[1] for file in listed["files"]]
backup = b"".join(gzip.decompress(data) if data[:2] == b"\x1f\x8b" else data for data in fetched)
control(b"page of the sound WARC" in backup, "the backup has the sound WARC's page")
lacking = [text for text in ("page of the ARC", "page after the break") if text.encode() not in backup]
rig.verdict(lacking and listed["next"] is None, f"the backup lacks {lacking}; next is {listed['next']}, and damaged is {listed.get('damaged')}")
