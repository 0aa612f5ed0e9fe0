#!/usr/bin/env python3
"""The articles that keep_days keeps (nearly all of a watched collection) are out of reach of the operator's tools.
wasapi: "To keep only the archives, use WASAPI, which gives the operator every tenant's files": the list is given as whole, and lacks them.
recipe: when ArchiveDamaged fires for one, `list --warning damaged` is empty, and `verify ID` says "crawl not found".
Control: the same two runs without keep_days. --only wasapi|recipe"""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../library"))
from _library import *
from _ops import *
def cli(c, *argv, token=None, **more): return rig.run(*argv, env={"FAIRSHARE_TOKEN": token or c.token, "FAIRSHARE_URL": c.api}, **more)
def metric(c, name): return Nodes.metric(c, name)
def spoil(p):
    data = open(p, "rb").read()
    open(p, "wb").write(bytes(b ^ 1 if i % 97 == 0 else b for i, b in enumerate(data)))
    return data

args=rig.start(only="wasapi or recipe")
rig.serve_dns(lambda n: ["127.0.0.1"])
ed=1
def answer(r):
    if r.path=="/": return 200,rig.HTML,f"<title>Home</title><a href=/story{ed}>x</a>"
    return (200,rig.HTML,f"<title>{r.path}</title>"+words(r.path,600)) if r.path[:2]=="/s" else rig.MISSING
rig.serve(answer,80)
c=rig.Cluster("--fixity-period","20s"); l=Library(c); S={}
for n in "control","pruned": l.collection(n); S[n]=l.schedule({"seeds":[f"http://{n}.test/"],"collection":n,"only_new":{}})
one={n:l.next_run(s) for n,s in S.items()}; ed=2
for n,s in S.items(): l.next_run(s,one[n])
l.call("PATCH","/v1/schedules/"+S["control"],{"paused":True}); l.thin({S["pruned"]:one["pruned"]})
need(all(b"<title>" in l.bodies(n,f"http://{n}.test/story1")[0] for n in S),"the article is not public")
page=c.call("GET","/wasapi/v1/webdata"); need(page["next"] is None,"more pages")
backup={u for f in page["files"] for u,_ in responses(c.raw("GET",f["locations"][0])[1])}
for id in one.values():
    for p in glob.glob(f"{c.dir}/store/warc/{id}/*.warc.gz"): spoil(p)
need(rig.until(lambda:metric(c,"crawls_damaged")==2,90),"the patrol found no damage")
listed=cli(c,"list","--warning","damaged")[1]
out={n:dict(wasapi=f"http://{n}.test/story1" in backup,recipe=one[n] in listed and "not found" not in cli(c,"verify",one[n])[1]) for n in S}
print(listed,cli(c,"verify",one["pruned"])[1])
need(all(out["control"].values()),str(out))
rig.verdict(not all(v for k,v in out["pruned"].items() if args.only in(None,k)),"what works: %s"%out)
