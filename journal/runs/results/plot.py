#!/usr/bin/env python3
"""Draws the SVG files beside this one from the CSV files."""
import csv
import math
import pathlib

HERE = pathlib.Path(__file__).parent
ROWS = list(csv.DictReader(open(HERE / "scaling.csv")))
SERIES = {"scaling": ("#1f6fb2", "scaling: no giants"), "thousand": ("#c8531b", "thousand: giants fill the slots")}
WIDTH, TOP, BOTTOM = 300, 62, 232


def text(x, y, words, anchor="middle", more=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" {more}>{words}</text>'


def panel(left, column, title, ticks, log=False, aim=None):
    scale = math.log if log else float
    x = lambda workers: left + 62 + 105 * math.log10(float(workers) / 10)
    y = lambda v: BOTTOM - (BOTTOM - TOP) * (scale(float(v)) - scale(ticks[0])) / (scale(ticks[-1]) - scale(ticks[0]))
    rule = lambda v, style: f'<path d="M{left + 52} {y(v):.0f}h230" {style}/>'
    yield text(left + 167, TOP - 14, title, more='font-weight="bold"')
    yield text(left + 167, BOTTOM + 36, "workers")
    for tick in ticks:
        yield rule(tick, 'stroke="#ddd"') + text(left + 47, y(tick) + 4, f"{tick:,}", "end")
    for workers in 10, 100, 300, 1000:
        yield text(x(workers), BOTTOM + 18, f"{workers:,}")
    if aim:
        yield rule(aim, 'stroke="#555" stroke-dasharray="4"') + text(left + 54, y(aim) - 4, f"at most {aim}", "start")
    for name, (colour, _) in SERIES.items():
        points = [(x(row["workers"]), y(row[column])) for row in ROWS if row["workload"] == name]
        yield f'<polyline points="{" ".join("%.0f,%.0f" % p for p in points)}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield from (f'<circle cx="{px:.0f}" cy="{py:.0f}" r="3.5" fill="{colour}"/>' for px, py in points)


def save(name, width, parts):
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="280" font-family="sans-serif" font-size="12">'
    (HERE / name).write_text("\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *parts, "</svg>\n"]))


def timeline():
    rows = list(csv.DictReader(open(HERE / "design-target.csv")))
    x, y = lambda second: 62 + 1.1 * second, lambda rate: BOTTOM - (BOTTOM - TOP) * rate / 70_000
    yield text(337, TOP - 14, "saved pages a second; each step down is the loss of 250 workers", more='font-weight="bold"')
    yield text(337, BOTTOM + 36, "minutes")
    for rate in range(0, 70_001, 10_000):
        style = 'stroke="#555" stroke-dasharray="4"' if rate == 50_000 else 'stroke="#ddd"'
        yield f'<path d="M62 {y(rate):.0f}h550" {style}/>' + text(56, y(rate) + 4, f"{rate:,}", "end")
    yield from (text(x(60 * minute), BOTTOM + 18, minute) for minute in range(9))
    for i, (seed, colour) in enumerate({"24": "#999", "25": "#c8531b", "26": "#1f6fb2"}.items()):
        run = [(float(row["second"]), int(row["pages_saved"])) for row in rows if row["seed"] == seed]
        points = [(x((t0 + t1) / 2), y((n1 - n0) / (t1 - t0))) for (t0, n0), (t1, n1) in zip(run, run[1:])]
        yield f'<polyline points="{" ".join("%.0f,%.0f" % p for p in points)}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield text(62 + 90 * i, 20, f"&#9679; seed {seed}", "start", f'fill="{colour}"')


def figure(name, *panels):
    parts = [text(62 + 160 * i, 20, "&#9679; " + label, "start", f'fill="{colour}"') for i, (colour, label) in enumerate(SERIES.values())]
    parts += [part for i, p in enumerate(panels) for part in panel(i * WIDTH, *p)]
    save(name, len(panels) * WIDTH, parts)


save("design-target.svg", 640, timeline())
figure("throughput.svg",
       ("pages_per_second", "saved pages a second", [10, 100, 1000, 10000], True),
       ("pages_per_cpu_second", "pages per CPU-second", [0, 100, 200, 300, 400]),
       ("coordinator_cores", "busiest coordinator, cores", [0, 0.5, 1, 1.5, 2, 2.5], False, 2))
figure("waits.svg",
       ("start_p99_ms", "start p99, ms", [1, 10, 100, 1000, 10000], True, 250),
       ("status_p99_ms", "status call p99, ms", [1, 10, 100, 1000], True, 100),
       ("list_p99_ms", "list call p99, ms", [1, 10, 100, 1000], True, 100))
