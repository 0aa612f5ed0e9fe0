#!/usr/bin/env python3
"""HANG: a shop's 14 filters, which are folders named by their ids (/shop/103/108/), are followed in every order if each page prints its path.

Promise: C14.
Control: the folders are named by words.
Cause: internal/web/novelty/grade.go takes a page with new numbers for one of a catalogue.
"""
from _sites import *


def make(numbered):
    filters = [(str(100 + n) if numbered else word(n), word(n)) for n in range(14)]

    def site(path, query, r):
        if path == "/":
            return page("Home", prose(2) + a("/shop/", "Shop"))
        if path.startswith("/shop/"):
            return page("Shop", "<p>No products in %s</p>" % path + items((path + name + "/", label) for name, label in filters if name not in path.split("/")))
    return site, {"/": prose(2)}


compare_ends(make, most=10000)
