# B1424: Overview counts a failed mail after its member was reached

State: open

- **Found by:** a model, as what the fix of [B1128](B1128.md) left.
- **How it showed:** A member's mail is refused, her address is corrected, and the next mailing reaches her. Overview still has one failed mail.
- **Cause:** `mail.sent` knows a message only by a hash of her id, address and code. Nothing in it links her second message to her first.
- **Test:** `RelayTroubleTest.aFailureIsNoLongerCountedOnceItsMemberIsReached` is expected to fail.
- **Why it stays:** No fix was tried. The page says what it counts.
