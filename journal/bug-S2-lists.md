# S2: a list of ended crawls loaded all their seeds

32 lists of 120 crawls, each with a megabyte of seeds, took a coordinator to 6 GiB. A page was cut to size only after all its records had been read and decoded.
Storing more than 1,000 seeds as a list had hidden that, but 500 long seeds make as large a record.

The catalog now ends a page once it has read 4 MiB. Nothing tells a record's size beforehand, so it reads only the first 32 KiB of each side by side, and larger ones singly as the page reaches them.
WASAPI reads its crawls in the same way. An answer has about 2 MiB of seeds and patterns at most, where it had 8.

**Test:** `TestPageOfLargeRecordsEndsByItsBytes`. **Cost:** pages of large records are shorter, and take one more call to the store for each.
