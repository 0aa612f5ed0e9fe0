# 189. The ledger is divided by subject

## The problem
`rules.State` had 269 methods and 59 fields, and `rules.Tx` embedded it and added 207 methods. Any method could change any field.
A new kind of key needed a case in up to five switches in three files. Forgetting the one in `alteredBy` compiled, and let a read show an unsafe change as safe.

`Ledger` and `Term` had 274 methods, and half of them only passed a call on to `rules`.
Whether a read skipped its barrier, and for whom a change was made, travelled in the context.

## What we did
| type | methods before | after |
|---|---|---|
| `rules.State` | 269 | 10 |
| `rules.Tx` | 207 | 12 |
| the largest of the 18 parts: `Collections`, `Catalog`, `Workers`, `Crawls` | | 89, 76, 73, 55 |
| `ledger.Ledger` | 214 | 99 |
| `ledger.Term` | 60 | 32 |

To count again, use `grep -c '^func (. \*Catalog)' internal/ledger/rules/*.go`, and add the numbers.

- **Parts.** Each subject is a type with its own fields and a list of what it needs. A need of up to four methods is an interface. A larger one, or one that reads fields, is a pointer to the part. No part holds the `State`, and a `Tx` does not either.
- **Kinds.** Each part declares its keys in a table, which says how a key is decoded and applied, whether the backup has it, and which reads show it.
- **`View`, `Ask`, `Read` and `Update`** replace 141 methods.
- **`Consistency` and `*Call` are arguments.** The router puts both into the `Caller`.
- **Words.** The witness is the backup, and coordinators bootstrap where they convened. Earlier entries of this journal keep the old words. So do the key `witness/`, the metric `witness_lag_seconds`, messages to users, and the fields and the service of the `.proto` files.

Programs made these changes from the compiler's type information, so that they could be made again on top of other changes.

## Options
- **A package for each subject.** The subjects depend on each other in cycles. For example, a crawl's end writes a webhook's event, and a tenant's events hold up its crawls. Packages would have needed an interface for each such call, and exported fields for each index. So the parts share a package, and `internal/lint` checks that only the owner changes a field.
- **Six subjects.** That was the plan, but it counted the methods of `State` and `Tx` apart. With both on one type, the cluster and the archives would each have had far over 100.
- **Keep the `State` inside the `Tx`.** Decisions would have needed one argument less, but every part could have reached all others through it.
- **Only `Read` and `Update`, with closures.** We tried that first. Of about 350 calls outside tests, most ask one part about one id, and each became a closure of some 80 characters. In three tests an argument that read the ledger itself ended up inside the closure, under the lock. `Ask` takes a method and its argument, and has neither fault.
- **Pass the consistency down through the catalog.** About 460 functions lead to a barrier. A `Catalog` is a value, so `At` binds the consistency once. Forgetting `At` gives the safe default. The call has no safe default, so each of the catalog's changes takes it as an argument.

## What we guessed wrong
- We expected short lists of needs throughout. `Crawls` needs 13 other parts and `Catalog` 10, because a crawl's end or deletion concerns nearly every subject. The lists show that coupling, and do not remove it. `Workers` also still writes three fields of a crawl's entry, which concern the loss of its holder.
- We expected the context to hide no bug. It hid [one](bugs/1899-download-outlasts-its-token.md).

## What changed besides
No answer and no stored byte changed. A few rare reads, such as the second read of a manifest that was out of date, now begin their barrier at once. They used to wait up to 20 ms to share it.
Having a damaged index made again is now always the cluster's own work, even if a user's change has met the damage.
