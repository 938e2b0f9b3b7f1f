# B922: On a restored file the desk says "Taken off the roll" of a member who has a newer code

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Her code had been replaced after the backup, and she had voted. No page said that the file was old.
- **Cause:** `CodeState.of` takes any revoked code for a removal, and the warning goes only to the desk's output.
- **Fix:** An old copy follows the board's amendments to her present code ([B928](B928.md)), and each page says that the file is old. If the board shows codes of unknown people, a revoked member's state is "Not known", since she may be one of them.
- **Test:** `OldCopyTest`.
- **Cost:** The first command after a restore reads every row once.
