# B18: A corrected `--email` is ignored

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** The command was run again with the right address. The code went to the mistyped one.
- **Cause:** A change that was pending or held kept the details of its first run.
- **Fix:** New details are journalled as `corrected`, after the check for a twin. If the code may have gone out already, the command refuses, and asks for `roll replace`.
- **Test:** `OneCodeEachTest`: `theCodeGoesToTheAddressThatWasGivenLast` and `aCodeThatMayHaveGoneToOneAddressIsNotSentToAnother`. Both failed before. The first reproduction passes.
- **Cost:** A new kind of line in the registrar's file.
