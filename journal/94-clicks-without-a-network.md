# 94. Click everything, and fetch only what proves to be content

[The manual](../docs/scripts.md) says what users get. The code is `clicks.go`, `tour.go` and `doubts.go` in `internal/renderer/browser`.

## The problem
On five sites of the kinds that newsrooms run, 12 of a reader's 29 steps worked in replay. Seven failures needed a click, and none of those gave a warning. An election's tab even replayed another region's results.
A click in our browser harms nothing. But the crawl fetches what the click misses, and on one of those sites that is a vote by GET.

## What may be fetched
| option | |
|---|---|
| Controls with English labels such as "more" | A prototype did that. It cannot work in other languages, and one site's "More like this" is a like |
| All controls | In the prototype that gained two steps of 58, and sent a vote |
| Only controls with a role, such as `tab` | Most buttons for more have none. We did not build it |
| **Evidence from the control, the request, and a decoy** | built |

A *decoy* is an answer that we make up. Its body is both HTML and JSON, and when the page parses it, it gets a proxy that is a list, an object or a text, whichever it is taken for. We then look at what became of it.
A vote's answer is ignored, or changes a count, or replaces the ballot. Content is listed, or shown. The more the control's role or the request's shape already says, the less the decoy must show, and a word for a change in either refuses it.
Words remain as hints, in some twenty languages. A model wrote those lists, and no speaker has checked them.

## How well it carries over
The five sites passed 28 steps at the first run, and then all 29, with no harmful request. That says little, since we had read them. So we wrote ten more, in three batches, and ran each batch before changing anything for it.
They use Vue, htmx, Lit, Radix, SvelteKit, Nuxt, jQuery, Turbo, Preact and no library, in ten languages, down to their URLs and JSON fields. Each was judged in ReplayWeb.page 2.5.3, once.

| batch | steps at first sight | harmful requests at first sight |
|---|---|---|
| 1, which also met the code's first bugs | 11 of 22 | 7 |
| 2 | 12 of 18 | 10, from two controls |
| 3 | 8 of 11 | 4, from two controls |

After the fixes they pass 47 of 51 with none. **So expect about seven steps in ten on a site that is as foreign as these, and now and then a harmful GET.** The sites were written to be hard: each changes things by GET, which real sites seldom do.
An independent check then got six more kinds of change sent, such as a like whose class name spoke of comments. Five are now refused. The sixth names its URL in an `onclick`, which a worker follows as a link. A consent that is reported by GET is sent if the page reads the answer.
Three of the four failures give a warning. The fourth has all its requests in the archive, and fails in the viewer. The sites are not kept, but `clicks_test.go` has a small page for most of their kinds.

    FAIRSHARE_TEST_LONG=1 go test ./internal/renderer/browser -run Click

## What we got wrong
- **That showing the answer makes it content.** Pages print a new count, a poll's result and a word of thanks. Each now has its rule, and the last costs two steps in which a lone control shows one field.
  A lone button that pastes HTML is the same to us whether it likes or loads. We refuse it unless it ends a list, or its words help.
- **That an error would fail safely.** A script of ours threw, the page's address then seemed to have changed, and every control passed for a router's link.
- **That a router's links must be followed to their pages.** On Next.js that, with reloads for buttons that had gone, cost 74 CPU-seconds for 49 pages, and its URLs differ with the router's state, so rounds went on. We save such data and leave the request unanswered, since the page gets its own render.
- **That frameworks would take a proxy as it is.** Svelte copies plain arrays, and Nuxt's parser takes a short cut for strings.

Misses during clicks stay unanswered, because a failure could replace the other controls with an error. A page that blocks on one is let go after 0.2 s.

## What it costs
A chain takes a round for each click, and each round repeats the earlier ones. Sixteen pages of "more" with their articles took 22 CPU-seconds. Freezing a page between rounds would mend that, for a process for each open page; we did not build it.
Pages with many controls take ten times their load: 3.5 CPU-seconds for Swagger UI, and 4 for a blog's front page with twelve galleries.
