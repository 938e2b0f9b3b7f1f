# B977: Servers that are switched off make every close take five minutes

State: fixed

- **Found by:** a model, as a reviewer.
- **How it showed:** On virtual time, with many servers off at each authority, `close` used its whole limit in an idle election.
- **Cause:** It allowed a member 12 s for each silent server, though she calls a silent server's siblings in waves.
- **Fix:** It allows for those waves (`SearchTime`). A server that answers and cannot seal still costs 12 s, since she calls no siblings then.
- **Test:** `WaitForMembersTest.serversThatAreSwitchedOffDoNotUseUpHerLimit`: with 29 of 30 off at each of seven authorities, it waits 138 s, and waited 300. `LongestSearchTest` holds the member's real search to that bound.
- **Cost:** None.
- **Since [the new member](../new-member.md):** she searches otherwise, and the wait is 192 s ([B2220](B2220.md)).
- **See also:** [B1301](B1301.md), for a liar or a flood.
