# B23: One sealer's word makes the page or the terminal say that voting has closed, or has not opened

State: fixed

- **Found by:** a model, as the review of casting, and as the design review
- **How it showed:** A sealer that left an extension out of its greeting put "Voting has closed" in place of her ballot for good. One beat did so for seconds, and made the terminal exit with "come back then". A liar and a stale replica hid an extension from the page.
- **Cause:** A ticket was believed if her own clock agreed, and a beat always. The page stopped asking for an extension at f + 1 replicas.
- **Fix:** The errand reports "early" or "late" only on the word of t authorities, in Java and in the page. "Late" is a notice above her ballot, and only the log says "closed". A reader whose ticket is out of hours asks t sealers whatever her clock says, which replaces `looksPostDated`. The page asks a quorum for the extension.
- **Test:** Three tests of `false-words.test.ts` failed: no ballot was shown, or "Voting has not opened yet" was. Also "a lying replica and one that is behind...", `ErrandTest.thatSheIsOutOfHoursTakesFourSealers`, `aReaderWhoseTicketIsOutOfHoursAsksFourSealers` and `TerminalTest.oneSealerThatSaysThatItIsTooEarly...`. The first reproduction is the first two of these.
- **Cost:** One who really is early or late makes t connections in place of one.
