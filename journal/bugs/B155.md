# B155: Many amendments overflow a counter's heap

State: fixed

- **Found by:** a model, from a lead of the tester of the count
- **How it showed:** The default limits allow about 500,000 amendments for 4.2 million members. A program that built such a count
  and saved it as a counter does ran out of heap at 240 MiB, which is what the manual gives, and at 384 MiB. No whole election was run.
- **Cause:** A count kept each amendment whole, and its checkpoint held them as JSON, which is copied several times as it is saved.
- **Fix:** A count keeps 16 bytes of each. Checkpoints have a new title, and the old ones are read.
- **Test:** `ManyAmendmentsTest.anAmendmentTakesAFewBytesOfACount`, which found 128 bytes each before. The program now runs in 240 MiB.
- **Cost:** None. That checkpoint went from 67 MB and 2.1 s to 11 MB and 0.3 s.
