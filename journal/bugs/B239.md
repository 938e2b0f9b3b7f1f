# B239: An open ballot never hears of the close from a sealer that is cut off

State: fixed

- **Found by:** a model, as a lead from an earlier pass.
- **How it showed:** Her sealer could not reach the board, and went on greeting her. Her ballot looked open until she pressed Cast. An extension was hidden likewise.
- **Cause:** The page turned to another server only if hers was silent.
- **Fix:** Every two minutes it also says hello to the next of the other authorities. That covers a sealer that lies too.
- **Test:** `mishaps.test.ts`, "neither an open ballot nor the status page is stale...", where her sealer repeats its greeting. It timed out before.
- **Cost:** A connection every two minutes for each ballot that is open and in view. Not measured: a drill's voters do not send it.
