# B610: No sealer asks an added server for masks

State: fixed, and never released

- **Found by:** `NoticeCommandTest.anAddedServerAndWorkerAreUsedByBoothsMembersAtHomeAndOtherNodes`
- **How it showed:** In 600 ballots, a server that a notice had added sealed its share, and got no frame from another authority.
- **Cause:** The snapshot guard wrapped the relay's network. `Directory.books` knew a directory only as the outermost network, and so gave the definition's addresses.
- **Fix:** Whoever reads a network's notices finds its directory under any forwarding networks.
- **Test:** That one, unchanged, and `WrappedDirectoryTest`, which was not run before the fix.
- **Cost:** None.
