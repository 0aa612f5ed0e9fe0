# S1: a stranger without a token killed a coordinator

Silent connections to the three ports for nodes used up the process's files, and etcd then exited. At the API's port, 3,000 heads of 12,900 empty fields took over 4 GiB.
Only the API's listener had a limit, and that let whoever came first lock all others out. A head was bounded in bytes, though each field costs a hundred more.

Every port of every node now counts the connections that have not shown who they are (`internal/sys/lobby`). When they are too many, the address that has most loses its oldest,
so a flood from elsewhere never ousts a node or a user. The API counts known connections too, by tenant, so one tenant cannot take them all.
A node's handshake may have 16 KiB, and a head 16 KiB and 128 lines, which are counted as they arrive.

**Tests:** `TestSilentStrangersCannotUseUpACoordinatorsFiles`, `TestSilentStrangersCrowdOutNoCaller`, `TestHeadOfManyFieldsIsRefusedAsItArrives`,
`TestAServerKeepsLittleOfAStrangersHandshake` and `TestFloodOustsOnlyItsOwnOldest`.

**Cost:** with `--tls-cert` the API no longer offers HTTP/2, on which one connection could hold 250 calls. The CPU that strangers' handshakes and calls take is not bounded.
