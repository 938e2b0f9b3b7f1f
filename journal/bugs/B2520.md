# B2520: With three sites down, members herded from server to server

State: fixed

- **Found by:** a model, reading the sampled attempts of a drill on 72 machines. No release had it.
- **How it showed:** With four authorities left and too little CPU, a member tried 3.6 of them after Cast. Half were served in a second, and a tenth waited over 10 s.
- **Cause:** The proven wait was the fourth greatest, which of four is the least. She also compared her server with its shortest sibling. So all who read one file went to one server of twelve, and allowed the others no time for load.
- **Fix:** Half of the authorities that are gone count as longest, and she compares with one random sibling. [The journal](../second-handshakes.md) has the figures.
- **Test:** `UnevenServersTest`, and three cases in `testdata/vectors/lights/view.txt`.
- **Cost:** If more than `t - 1` authorities lie or are gone, liars can prove a wait. They then delay her, but do not keep her from fetching a ticket.
