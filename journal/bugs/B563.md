# B563: After an outage at the deadline, members who came in time get no ballot

State: fixed

- **Found by:** a model, as the tester of the fix of [B509](B509.md). No release had it.
- **How it showed:** The servers started in the grace period. The page said that it was too late and showed no ballot, while `quorate vote --answers` cast one.
- **Cause:** A server that was down or overloaded at the deadline lets in members with late tickets, since it may have kept them away. The fix of B509 took t late tickets to mean that none would.
- **Fix:** Such a server dates its tickets 1 ms before the deadline. So a late ticket means what the page takes it to mean, and no message changes.
- **Test:** `TerminalTest.oneWhomAnOutageKeptFromHerTicketIsAskedHerQuestions` and the first test of `tabs.test.ts` failed before.
- **Changed tests:** The servers of `tabs.test.ts` and `changes.test.ts` start after the deadline, so both had come to expect this bug. The first now gives the page late tickets, and the second expects what it did in 0.5.0.
- **Cost:** Those members' tickets are equal, so a line takes them in the order in which it met them. Healthy servers honour them too.
- **Tried and failed:** On paper: a flag in the greeting, which changes both clients and their traces. Showing the ballot under the warning tells a member who can vote that she cannot.
