# B5: A second restore from one copy uses the same rounds again

State: partly fixed, and the rest is a limit

- **Found by:** a model, as the review of the board
- **How it showed:** A liar kept a nullification of the first run, and split two honest replicas with it in the second.
- **Cause:** The made-up block's round followed from the log's size alone.
- **Fix:** `--era N` raises that round. `restore` refuses, and names the era, if its own old sequencer or f + 1 replicas are past the round. Acks name the latest restored round, so no certificate outlives a restore either. The era is added to the size, and does not take the round's top bits, so that a forgotten era does not put a larger log below an earlier restore.
  `restore` also notes its round in the operator's election folder, and refuses to use it again. That needs no running replica, so a first try that was stopped and thrown away is safe with no option.
  Each counter that answers during the restore keeps that note too, so a read-only folder or a lost machine does not forget it (`RestoredRollTest.theCountersRememberTheRoundOfAnEarlierRestore`).
  What remains: the operators have lost their notes, no counter that has one answers, and nor does any replica of the earlier run. Only they can then know to raise the era. A board that begins twice by itself, with no entry, has no era.
  The note used to be posted once, with no warning if no counter took it. Now no folder is restored until every counter that is not named has stored it, and each must answer the next restore (`RestoredRollTest.noFolderIsRestoredUntilEachCounterHasNotedItOrIsNamed`). So it takes a loss like [B7](B7.md)'s.
- **Test:** `RestoreLossTest.aSecondRestoreFromOneCopyNeedsANewEraAndUsesNoRoundAgain` failed, as nothing was refused. `AfterRestoreTest.aCertificateFromBeforeARestoreIsNotOrdered` failed with the old batch in the log. `aSecondRestoreNeedsANewEraThoughNoReplicaOfTheFirstAnswers` failed, as nothing was refused. `aSecondRestoreUsesNoRoundAgainThoughNothingIsLeftOfTheFirst` is expected to fail. The review's reproduction was rerun with the new constructor. It writes the folders itself, past both guards. In one era it still splits the two replicas, and with the second restore in era 1 it passes.
- **Cost:** On a restored board, a worker that runs apart gives acks that do not verify until it has had its first feed.
- **Tried and failed:** An era that differs by construction. Each of these was worked through on paper, and none was built.

  No rule in `restore` alone can do it. Take an operator who comes late to the first restore, and one who begins a second after all was lost. Each has the same copy and key, and hears from nobody.
  The first must get the old era, and the second a new one. Their clocks may show the same time, since nothing bounds how late an operator is.

  | the era comes from | why not |
  |---|---|
  | The time at which `mirror --saved` made the copy | A second restore from that very copy shares it, and that is this bug. A later restore from a plain mirror would fall below it. |
  | The running sequencers' incarnations | One restart between two operators' commands parts them, and so does one liar. With none running it is not fresh. |
  | The clock, in slots, at the first start | A quorum that forms at the end of a slot splits. If replicas may move to a later era, one liar keeps the board from starting, at a first restore too. |
  | A number that each replica draws and signs into its votes | A checker must know each signer's current one. An old certificate may have only one honest signer whom it has heard, so one denial must void it. A liar can then void any certificate that it signed. |
  | A first block that carries fresh numbers, to which later votes are bound | This looks safe, since a replica would adopt one such block only. But the same liar could replay the old one and stall the board, so `--era` would stay. It would put a second phase of consensus into every restore. This is the one to build, if any. |

  Even that would not make such a loss safe. Let the first restored board give one receipt, and then lose the same folders and notes, with no witness in reach. The second restore gives that position again, by the argument of [B7](B7.md).
  The design would help only if the first board ran rounds and logged nothing that is lost.
