# B1201: With the board silent, a letter with a replaced code goes to her old address

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After `roll replace` with a new street, `mail letters` on the first file wrote to the old one, and that envelope counted.
- **Cause:** Corrections were looked up by her present code, and only the board said which codes were revoked.
- **Fix:** The mailer also leaves out each code that the register has seen revoked.
- **Test:** `LettersTest.noLetterHasACodeThatTheRegisterReplacedThoughTheBoardIsSilent`.
- **Cost:** None.
