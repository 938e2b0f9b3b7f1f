# B1301: One liar, or a flood, holds the officer's close for its whole wait

State: a limit

- **Found by:** a model, as a reviewer.
- **How it showed:** On virtual time, one authority that reports a waiting member makes `close` use its whole limit. It then closes, and has named that authority.
- **Test:** `WaitForMembersTest.oneLiarCannotUseUpHerLimit`, which is expected to fail. `aMemberWhoReachesOnlyOneSlowServerIsWaitedFor` is the other run below.

## No rule can help

Take two runs. In the first, a member has pressed Cast, her network reaches one authority alone, and that honest server takes 290 s to serve her. In the second that authority lies, and plays the first run to itself.
Its operator may be a member, so it can show any signature that the first server can. The other nodes see the same requests in both, and so the officer hears the same for 290 s.
A rule that closes sooner in the second run does so in the first, and refuses a member who had pressed Cast. That would trade a delay, which the officer can cut short, for a lost vote.

A flood is the same: until a full server has checked a request, it cannot tell a stranger's from hers.
