# 180. Everything that scrolls is scrolled

**Problem.** An independent check put a report of 20 pages into a viewer in a frame. The crawl saved one page, and did not warn. The browser scrolled only the top frame, only downwards, and only panes of over half the window's height.

**Options.**
- *Scroll all boxes at once.* That takes the fewest steps. But most lazy content loads only while the window shows it, so a pane far down would pass unseen. Not built.
- *The window first, and then each box.* A virtualised list has taken its rows away by then, with the rows' own boxes. Not built.
- *Innermost first.* A box moves only when no box that it shows has anything left. Chosen, within each document. Frames follow their parent, since a frame of another origin cannot tell whether it is in view. The browser brings each into view first.

**Bounds.** The old bound was 50 screens. A report of 100 pages in a frame of 480 pixels has 167. So only screens in a row that bring no request and no link count towards the 50, and a render has 1,000 in all. Long texts in small boxes, such as terms of use, would then warn for nothing. A box that no listener, observer or lazy element watches is therefore left after four idle screens. That missed a script that polls its box, so the browser now first [looks at the box's end](bugs/1954-boxes-that-poll-or-wait.md).

**Numbers.** The viewer's 20 pages are saved. Each page of `TestWhateverScrollsIsScrolled` took 0.2 to 0.6 s of CPU, on a busy machine.

**What failed.** The first version brought a box into view and moved it in one step, so a chat lost its last message. It also crossed a grid's next row only if the last row had brought something, and lost 6 of 20 cells. And it took the Leaflet map of `lab/sites` for a very long box, which made 12 pages warn. Leaflet puts its box back after each step, so such a box is now left alone.

## Tests that were replaced
- `TestEndlessListsEnd` wanted an endless list to end after exactly 50 screens. It now wants the list to end between 100 and 150 batches, with a warning. Its cursor's 101st query is reported in `Cut`, and no longer in `Uncaptured`. An independent check found the replacement as strict: it bounds the list on both sides, and demands the warning.
- The first case of `TestABoxThatIsNotScrolledToItsEndSaysSo` wanted a warning for a long box that never loads anything, which was a false one. Its box now loads something far down, and must warn. An independent check agreed. `TestWhateverScrollsIsScrolled` now demands no warning beside such a box, so both sides are tested. The change has a cost: a box that loads things only in its middle used to warn and now does not, as `docs/limits.md` says.
