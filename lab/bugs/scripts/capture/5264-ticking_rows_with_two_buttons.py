#!/usr/bin/env python3
"""A list whose rows have a countdown and two buttons each still loses some of its data. The crawl warns click_not_followed. ecf4331f saves it all.

Promise: docs/scripts.md, What the browser does. Bug 5220 is listed as mended.
Trigger: 15 rows with "Ends in 9000 s", "Show details" and "Show history". Control: the countdown stands still.
Cause (read): rowTexts in controls.js reads the rows anew after a press of another control, which the row's other button is. So all become new controls.
"""
from _capture import *

LOAD = 'const load = (n) => fetch("/da" + "ta/" + n + ".json").then((r) => r.text());'


def two_buttons(web, host, trigger):
    rows = "".join("<tr><td class=left>Ends in 9000 s<td>%s<td><button class=d data-n=d%d>Show details</button><td><button class=h data-n=h%d>Show history</button>" % (prose(n, 4), n, n) for n in range(15))
    web.add(host, "/", page(host, '<table id=rows>%s</table><p id=out></p><script>%s for (const b of rows.querySelectorAll("button")) b.onclick = () => load(b.dataset.n).then((t) => out.textContent = t);'
        'let s = 9000; if (%d) setInterval(() => { s--; for (const c of rows.querySelectorAll(".left")) c.textContent = "Ends in " + s + " s" }, 1000)</script>' % (rows, LOAD, trigger)))
    return {url: text for kind in "dh" for n in range(15) for url, text in web.add(host, "/data/%s%d.json" % (kind, n), json.dumps(prose((kind, n)))).items()}


judge(two_buttons, excuses=lambda warnings: False)
