# B24: Members who came in time, but were never greeted, are refused in the grace period

State: fixed

- **Found by:** a model, as the review of casting
- **How it showed:** In the simulator's `all-in-time`, 104,803 of 196,729 lost their vote beside idle servers.
- **Cause:** Starting in the grace period needed a ticket, which only a server that was not overloaded could give.
- **Fix:** `Attendance` notes when a server was down, stood still for over a second, shed a connection or refused a hello. One that did so in the last minute before the deadline lets in members with no ticket, behind those who have one. Any other still refuses them.
- **Test:** `OrElseTest.thoseWhomOverloadedServersDidNotGreetInTimeVoteInTheGracePeriod`, `LineTest.aServerThatStoodStillAtTheDeadline...`, `aServerThatRefusedAHello...`, which fails if refused hellos are not counted, and `OrElseTest.aLatecomerAtAnIdleServiceIsRefused` for the other side. Before the fix the first gave 10,101 receipts for 19,549 members. `quorate crowd all-in-time --small` now gives 197,425 receipts to 197,425 members, the last after 118 s, and `held-opens-at-deadline --small` 14,944 to 14,944.
- **Cost:** A true latecomer can vote in the grace period after an overload or a restart. A server cannot see an outage of its members' network, so that still needs a later close.
