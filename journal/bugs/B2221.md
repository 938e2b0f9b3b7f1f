# B2221: Two lost requests at Cast show a second mark, and fail an honest device

State: fixed

- **Found by:** `CheckedTerminalTest`, on its first run with the new member
- **How it showed:** In a device check her respond was lost twice. She was at once shown another session's mark, which is what a cheating device does.
- **Cause:** The cast session had its 8 s only while a request of its was out.
- **Fix:** She sends the respond again each second, until 8 s after Cast. The page does the same.
- **Test:** `MarkedSessionsTest.aRespondThatIsLostAFewTimesIsSentAgainUnderTheSameMark`, and traces 97 to 103.
