# 111. What readers may cost

## The problem
Public links are the first thing that lets a stranger make a coordinator read the store. One query can scan a whole collection, and one small
record can inflate to a gigabyte. The same process commits every crawl's pages.

## The design
A rate for each address would have throttled pywb and proxies, which are one address for many readers, and would not have bounded many addresses together.
So all readers share a fixed amount of work and of memory, and addresses take turns at it. Reads, rows, inflated bytes and the measured time of filters are all paid in one unit.
Readers have their own caches. An answer that has waited 2 s for its reader is cut if another request needs its memory.

## Measured
    FAIRSHARE_MEASURE=1 go test ./lab/e2e -run WhatReadersCost -v

The collection has 100,000 captures in a folder. One address keeps 300 connections busy for 15 s, while crawls of 21 pages run one after another, and another address reads pages.
The cluster, the site and the flood shared three cores of a machine that others used too. At 931e241, with and without the bounds, alternately, three times each. Each figure is that of the worst run.
For "without", the limiter in `bounds.go` was set to `rate.Inf`, and the places to 2^20.

| the flood asks for | coordinator's cores, with | without | its MiB, with | without | a crawl's median and longest ms, with | without |
|---|---|---|---|---|---|---|
| nothing | 0.12 | 0.13 | 90 | 89 | 259, 305 | 260, 344 |
| pages | 0.48 | 1.54 | 224 | 273 | 266, 340 | 322, 380 |
| a collection that is not there | 0.23 | 1.25 | 225 | 222 | 262, 326 | 371, 444 |
| a file of 64 MiB | 0.41 | 1.50 | 243 | 428 | 259, 444 | 280, 1,580 |
| a word that no page has | 0.53 | 2.24 | 272 | 468 | 274, 355 | 326, 696 |
| the nearest 10,000 of all captures | 0.64 | 2.88 | 340 | 7,510 | 267, 332 | 994, 2,598 |
| a costly pattern over all captures | 0.82 | 1.31 | 271 | left over from the row above | 264, 362 | 288, 388 |

The other reader's longest wait was 45 ms with the bounds, and 1.4 s without. The price is throughput: with half a core the flood got about 300 pages a second, and 1,800 to 3,000 without.
Two thirds of that charge is for the store's read, which is cheap in a folder and not in a bucket. Coordinators of eight cores allow four times as much.

## What was wrong at first
- Work that was owed when a reader hung up was dropped, so abandoning requests was cheaper than finishing them. Its address now owes it.
- A lookup of one URL reserved as much memory as a scan, so one address could run only five at once.
- Patterns still take 0.7 of a core where half is meant. We did not find out why. A request does its first piece of work before it pays.
