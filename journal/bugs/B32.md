# B32: One liar's JSON breaks `status`, or makes it advise a restore

State: fixed

- **Found by:** a model, as the design review.
- **How it showed:** a far deadline made `quorate status` throw. The state `constructor` made the status page fail. One counter made `status` advise a restore, or a confirmation while voting was open. One process that said `halted` kept the exit status at 1.
- **Cause:** what nodes say of themselves had no ranges, and any one node's word was a problem with advice.
- **Fix:** the records check their ranges, and an answer outside them is none. A state or a gone-back board is a problem only when more organisations say so than may lie, and otherwise it is printed as their claim. The count waits for a confirmation only after the close, and only for counters that it cannot do without. The page looks states up in a map. A replica says that there is no extension only once it is current.
- **Test:** four cases of `StatusProbeTest` (an overflow, and three problems that rested on one node), and `nodes.test.ts` (four of four failed). These are the first reproductions' inputs.
- **Cost:** one honest node that has halted no longer makes `status` exit with 1. Its row, a line under the table and its own `/health` still say so.
