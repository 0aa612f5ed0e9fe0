# 181. Long lists, and pagers that are forms

**Problem.** An independent check lost 190 of 300 stories of a list that loads as the reader scrolls. Each batch costs a round, and a page had 12. It also lost 35 of 40 documents behind a pager of ASP.NET, whose warning advised `posts: all`, which changed nothing.

## Rounds
- *Raise the bounds.* Every page that polls would pay. Not built.
- *Keep the tab alive while the crawl fetches.* That is the real remedy, since the work now grows with the square of the list. It is a later change.
- *Do not count a round in which the page shows more than before.* Chosen. Links in scope alone would leave out galleries and comments, so pictures and each KiB of markup count too.

A hostile page can always show more. So rounds are free only until they have used 180 s of CPU, and each is charged at least a second. A page with clicks could already take 500 s. The list of 30 batches is now whole, and its check took 22 s with its control. A list of 95 batches was whole too, in 229 s on a busy machine.

The bound of 100 queries of one path warned `not_captured`, and so advised `posts: all`. It now warns `render_incomplete`. Under `posts: all`, `not_captured` has another advice.

## Forms
- *Let Chromium submit forms under `posts: all`.* A GET form then looks like any navigation, and every form could be sent. Not built.
- *Make each answer a page with a render of its own.* Each of 8 pages would post to the 7 others, with a state that may never repeat. Not built.
- *Read the form in the page, and miss its POST like a script's.* Chosen. The policy that forbids forms stays. Once the answer is saved, the form's frame is taken there, and the tour goes on. A round ends at its first such miss, so the site sees one reader who turns the pages in order.

Lists of 8 pages took 8 POSTs with a button for the next page, and 12 with numbers and dots. A pager of 30 pages was whole in 50 s. A control counts as a pager's by the words that clicks already use, or by being one of a row of numbers. Those words only cost a request or a warning.

**Left.** A form of over 32 KiB is not sent, and some states of ASP.NET are larger. Clicks end after 5 s of CPU, and each page of a pager is loaded in each round, so a pager of very many pages ends with `click_not_followed`.
