# 190. The API is divided by subject

## The problem
`server.Server` had about 240 methods in one package, and each could reach every field and every other method. Search, changes, sites, usage and an audit log were about to add more.
Three things made a new route easy to get wrong:
- A route had ten booleans, of which several excluded each other.
- What a read shows was decided in another file, by a switch on the first folder of the route's path.
- Roles and owners were compared in four small functions, and tokens were checked by methods of the server itself. Single sign-on had no place to go.

## The options
We first listed, with `go/types`, each name that one group of files used from another group.

| option | what the list showed | verdict |
|---|---|---|
| Five types in one package | Nothing has to be exported, but nothing stops one type from calling another | no |
| Five packages that import each other | `crawls` and `reading` use each other, and so do `crawls` and `collections`, `crawls` and `admin`, and `reading` and `collections` | does not compile |
| The same, with the shared parts moved down | Most of those uses were lookups of a caller's crawl or collection, the types of paths, and helpers for times | **chosen** |

The lookups became a sixth package, `owned`. What remains between the subjects is nine methods, which the package that needs them declares as interfaces. A test in `internal/lint` forbids imports between subjects.

`Server` has its subjects as named fields. Embedding them would have spared the edits of the simulations, but would have made one type with every exported method again.

| type | methods |
|---|---|
| `crawls.Service` | 68 |
| `reading.Service` | 63 |
| `admin.Service` | 39 |
| `collections.Service` | 35 |
| `httpapi.Router` | 16 |
| `owned.Finder` | 9 |
| `server.Server` | 2 |

`Authorize(caller, action, tenant)` now holds the rule about roles and tenants. `MustBe`, `Is`, `Sees` and `ListsFor` are shorthands that call it.
The router cannot give `Authorize` the owner of a crawl, because only the handler's lookup finds the owner. So the router checks the role, and the lookup is confined to the tenant that `Authorize` allows.

The booleans became four typed properties: `Accepts`, `Work`, `Key` and `InOutage`. The boolean `harmless` needed none, because a route that declares what it shows is a read.

## How we know that nothing changed
- A program made the move, from a table of files and declarations. It was run again on the latest commit just before the merge, so that no other change had to be merged by hand.
- The OpenAPI document has the same MD5 before and after, and `docs/reference.md` did not change.
- For every route we printed its limiter, time limit, handling of keys, accepted proofs, rule for outages and what it shows, for a tenant and for the operator. The lists before and after are the same.

## What failed, and wrong guesses
- We expected `httpapi` to need nothing from the subjects. It needs two things, and declares both: whether a crawl has been deleted during a call, and the final counts of a cancelled crawl.
- The lookup of a tenant's account first went to `owned`, and made a cycle, since the operator's account is made of `admin`'s default limits. It stayed in `admin`.
- Git follows most of the files. It does not follow some fifteen, whose lines nearly all gained a package's name or whose declarations went to several packages.
- The tests that start a whole cluster stay in `server`, so `admin`, `collections` and `owned` have no tests of their own.

## Tests that were replaced
None. Tests that moved build the smaller type that they test, and assert what they did before.
`TestEveryConfirmedChangeSurvivesARestoreFromTheStoreAlone` had begun to time out, because each of its 33 restores waited 130 s for the coordinator that the test had stopped. It now says that the old coordinator is stopped, as `--old-stopped` does, and takes 51 s.
