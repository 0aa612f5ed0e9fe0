#!/usr/bin/env python3
"""A link redirects through another host to a page of the site. That page has a text, and its script adds a link, which is not followed.

Trigger: the step through another host. Control: the link redirects straight to the page.
"""
from _capture import *


def through_resolver(web, host, trigger):
    other, own = "resolver-" + host, "http://%s/paper" % host
    web.add(host, "/", page(host, links(["/go"])))
    web.add(host, "/go", (302, {"Location": "http://%s/10.1/7" % other if trigger else own}, ""))
    web.add(other, "/10.1/7", (302, {"Location": own}, ""))
    web.add(host, "/paper", page("paper", """<script>document.write('<a href="/app' + 'endix">Appendix</a>')</script>"""))
    return web.add(host, "/appendix", page("appendix"))


judge(through_resolver)
