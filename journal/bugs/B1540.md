# B1540: With the board, the register and its latest backup all lost, a lost code can still go to a second member

State: fixed

- **Found by:** a model, as what the fix of [B1429](B1429.md) left.
- **How it showed:** In a test, a lost file had given out four of six spares. An older copy gave out three after the restore, so two members held one code.
- **Cause:** The lost codes are safe only while they are at most half of the spares that seem free. If they went out after an earlier restore, the two runs of spares can also meet by chance. A board that begins again with no restore ([B1300](B1300.md)) gets the same spares as before. A restore gets back the amendments that [counters have kept](B1550.md), so the authorities must have missed or lost these too.
- **Fix:** A spare is promised in [the journal at the authorities](../the-register-as-a-cache.md) before it is signed for, so an old copy knows every spare that went out. What is left takes the loss of those authorities too, and is [B766](B766.md).
- **Test:** `OldCopyTest.noLostCodeGoesOutAgainThoughTheSparesRunOut`, with a restore and without.
- **Why no order of spares could fix it:** Take two runs that leave the same copy and the same log. In one the lost file gave out no spare, and in the other all. Any spare that the copy gives out in the first goes to a second member in the other. So no order of spares is safe, and a copy that gives out none costs every member who loses a code her vote. [The other designs](../lost-spares.md) were weighed, and not built.
