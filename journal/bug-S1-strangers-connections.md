# S1: a stranger without a token killed a coordinator

Silent connections to the three ports for nodes used up the process's files, and etcd then exited. At the API's port, 3,000 heads of 12,900 empty fields took over 4 GiB.
Only the API's listener had a limit, and that let whoever came first lock all others out. A head was bounded in bytes, though each field costs a hundred more.

Every port of every node now counts the connections that have not shown who they are (`internal/sys/lobby`). When they are too many, the address that has most loses its oldest,
so a flood from elsewhere never ousts a node or a user. The API counts known connections too, by tenant, so one tenant cannot take them all.
A node's handshake may have 16 KiB, and a head 16 KiB and 128 lines, which are counted as they arrive.

**Tests:** `TestSilentStrangersCannotUseUpACoordinatorsFiles`, `TestSilentStrangersCrowdOutNoCaller`, `TestHeadOfManyFieldsIsRefusedAsItArrives`,
`TestAServerKeepsLittleOfAStrangersHandshake` and `TestFloodOustsOnlyItsOwnOldest`.

**Cost:** with `--tls-cert` the API no longer offers HTTP/2, on which one connection could hold 250 calls. The CPU that strangers' handshakes take is not bounded.

**Checked independently,** with floods at a real coordinator, which found two holes.
- A head that was sent right behind another call was read ahead before its lines were counted, and 7,400 connections so held 1 GB. The server now reads ahead by one packet at most (`TestHeadThatIsSentAheadIsCountedToo`).
- In a flood with one connection from each of many addresses, a user with two had most, and lost one at once. Addresses with few connections now count alike, so the oldest of all goes, and an IPv6 /48 is one address (`TestFloodFromManyAddressesOustsNoBurstAtOnce`).
