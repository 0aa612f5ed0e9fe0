# Garbage collection that age cannot fool

## The problem
At the design target a thousand packs are written each second. An unreferenced one may be garbage, or
its commit may be on its way from a worker that is frozen. No age tells the two apart.

## The rule
Every name carries a generation. Each period begins a new one and raises a floor, and the ledger rejects a
commit that newly names anything below the floor. A pass then takes the floor and all heads from one
revision, marks what their logs need, and deletes the rest below that floor. What it finds to be
garbage stays garbage, so deleting needs no fence, and a leader that thaws may carry on.

The grace (90 s, in periods of 15 s) is therefore about waste alone: a rejected commit's pages are
fetched again. While the store does not answer, the floor stays where it is.

## Slow uploads
With a fixed grace, a 1 GiB page on a poor link would be
rejected, repeated and rejected again for ever. Workers could report the oldest name that they are
still working on, but an abandoned name then holds the floor for the whole cluster. Instead such an
object is named into a *future* generation: a second for each MiB.
That keeps no state, and delays the collection of that object alone. The rate is an estimate.
Frontiers were named ahead too, [needlessly](repacking.md).

## A log that cannot be read
Each commit records in the head the oldest and the newest generation that its log can name. If the
log cannot be read, those generations are left alone and all others are collected. The same two
numbers let a pass skip every crawl that is younger than the floor.

## Cost
`go test -run - -bench Mark -cpu 1 ./internal/upkeep` is the worst case: 10,000 old crawls with 1,000
unsealed spans each. Marking took 8.0 s and read 486 MB. That is too much for every 15 s, so passes
read 2,500 logs each on average, and there only every fourth marks, [at a pace](the-leaders-slow-moments.md). The marks of crawls without a
holder are remembered. A generation is listed once, and again when it has lost an eighth of its
objects.

**A wrong guess.** Uploads that land after their generation was swept seemed rare enough to look for
every fortieth pass. Then we filled a 30 MB store. The uploads that it had held up landed below the
floor as soon as a deleted crawl made room, and their 6 MB of garbage took the room that sealing
needed. Now everything is listed as often as 20,000 objects a pass allow, which for a small store is
every time. The same trial then ended with all 800 pages, once each, in a sealed file and no pack left.

## The wrong store
A collector pointed at another cluster's store would empty it, and a worker with the wrong `--store`
would commit packs that nobody can read. So each pass, and each worker before it takes a lease, checks
the cluster's identity in the store. A folder store writes through a directory of a random name, so a
bare mount point takes no writes from a running node.

## Evidence
`go test ./internal/upkeep` runs 20 seeded storms with no grace: leaders change and freeze in the
middle of deletions, calls are lost or land late, and downloads crawl along. Nothing is lost, and
afterwards the store holds exactly the archives' files. The storm finds each of three planted bugs: no
check of the floor, old logs not read, and an unread log protecting nothing.

On real processes, `go run ./lab/cmd/lab run garbage` collects every 3 s with no grace while workers,
racks, leaders and the whole cluster are killed or frozen. 437 crawls saved 58,371 pages; 644 commits
were rejected; every check held over 1,166 downloads; the store ended at 1.02 times the archives. Three
downloads that we stretched to 90 s beside that run matched later ones byte for byte. Having no grace
is costly: 21,610 requests were repeats. With the default, the soak (retention.md) rejected no commit.
