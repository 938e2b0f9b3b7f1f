# S1: Close signatures add up, an order outlives its time, and a fast clock's hold cannot be withdrawn

State: fixed

- **Found by:** a model, by reading, as the testers of the record and of the count
- **How it showed:** All three were bugs.
  1. With the board's clocks fast, four authorities that were never all wrong at once signed the close.
  2. An order that had its certificate closed the election eleven minutes later.
  3. A hold that a fast clock had dated outranked a later one, which was written in the counter's election folder while the counter
     was down. That kept a withdrawn time, or lost a newly signed one.
- **Cause:**
  1. Each counter signed by itself, and a signature is good for ever.
  2. Only workers looked at an order's time, when they acked. A sequencer saw its hash alone.
  3. Holds were ordered only by the dates that their signers' clocks gave. The command dates a word after the counter's last, but
     only if the counter answers.
- **Fix:**
  1. As for [B27](B27.md): nobody signs until t are willing at one moment.
  2. The certificate of an order carries the entry. A sequencer drops it, and votes for no block with it, once it is ten minutes
     old. A block that a quorum voted for in time can still be committed later, as any block can, and `close` says so.
  3. A counter notes when the latest hold reached it. One in its election folder that was given after that is the later, and the
     counter signs it anew with a later date, so that a replay changes nothing.
- **Test:** `AgreeingToCloseTest.authoritiesWhoseClocksAreWrongInTurnSignNoClose`, in which all four signed before.
  `OldCertificateTest.anOrderThatWasCertifiedInTimeClosesNothingOnceItHasLapsed`, in which a ballot got 410 with the check left out.
  `LaterDeadlinesTest.aWordThatAFastClockDatedGivesWayToOneWrittenAfterItCame`, which kept the wrong word both ways. The suspicion
  had no reproduction of its own.
- **Cost:** As for B27. A quorum of sequencers' clocks must be right within ten minutes for an order, as their workers' had to be.
- **Tried and failed:** On paper. Signatures that expire in a worker's memory: a lying replica keeps them. The order's time in its
  item: that changes the digests of stored batches. Numbering holds without clocks: after a lost folder, a replay of an old one wins.
