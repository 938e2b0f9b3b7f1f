# B1630: `confirm` and `start-late` do not say that an unanswered word may have been taken

State: fixed

- **Found by:** a model, which froze the node while each command asked its question.
- **How it showed:** Each sent its word, and then said only that the node did not answer and should be started. In those two runs the word had no effect. Had only the answer been lost, it would have said the same.
- **Cause:** The look before the step and the step itself shared one error message.
- **Fix:** `FinalStep.send` announces the word for both commands, and after any error says that it may have been taken.
- **Test:** `FinalStepTest.aWordWhoseAnswerIsLostIsNotSaidToHaveFailed`. It needs the new method, so the fault itself was seen only on the real programs.
- **Cost:** None.
