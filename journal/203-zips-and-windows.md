# 203. More kinds of ZIP, and the wait for a window

## The problem
Three kinds of sound import were called broken (bug 2041): a ZIP in Deflate64, a ZIP in LZMA, and a compressed tar of many WACZs of WACZs.

## What was done
**Deflate64** is what Windows uses for large files. I found no library for Go, so `sys/deflate64` has a decoder. Its test unpacks a file that 7-Zip's compressor has made. **LZMA** comes from a library, and zstd and xz were at hand. All three state their window, so they obey the rule for windows. PPMd and members with a password are still refused.

**The tar** was unpacked again from its start for each WACZ, since a ZIP within a ZIP is listed first and read afterwards. The work grew with the square of the members, and reached the bound on unpacking. The stream now keeps two passes. One lists, the other reads, and neither goes back. The second pass costs one more window, and only for such a file.

## The wait stays
A file with a window of 128 MiB needs that memory for as long as it is read. A worker that let every tenant have it at once could be made to run out of memory.

| option | why not |
|---|---|
| Take the window away after a while | The file must then be unpacked again from its start, so two large files would never end |
| Count windows by their size | Two files of `xz -9` would fit in place of one. The third would wait as before |

So the wait is a limit. Each tenant has one place in the queue, and no file fails by waiting.
