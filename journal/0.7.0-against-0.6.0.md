# Release 0.7.0 against 0.6.0

Release 0.6.0 (250c66c7) and the last builds before 0.7.0 ran in turn, three times each and 0.6.0 first. [Performance](../docs/performance.md) has the commands and the medians, and [the front door](front-door.md#in-turn-with-060) has such runs of earlier builds.
The machines had 32 virtual cores of an AMD EPYC of family 25 without AVX-512, and ran nothing else. Each table's runs shared one machine, and each cell has them in order.
The new build also had `"real_share": 1`, so all voters were real in both. *The host took* is the machine's steal time in CPU seconds, over the whole drill.

## Freezes in turn

On a busy host, 2360ace7 [had shown no gain](front-door.md#freezes-in-turn-on-a-busy-host). The question was whether the code had lost it. **It had not.** Every promise held in each run, with 36,130 ballots.

| | 0.6.0 | a945974a |
|---|---|---|
| The host took | 52; 1; 2 | 17; 5; 1 |
| p99 of the worst 5 s, ms | 13,601; 8,865; 8,534 | 1,026; 905; 786 |
| Longest wait, ms | 17,891; 10,666; 10,892 | 2,069; 1,705; 1,158 |
| Healthy p50, ms | 634; 127; 132 | 154; 75; 68 |
| Healthy p99, ms | 1,813; 344; 357 | 448; 240; 220 |
| Connections a visit | 2.02; 1.50; 1.50 | 1.14 in each |
| Most who waited at once | 4,370; 2,657; 2,706 | 412; 343; 251 |
| Hellos | 58,364; 46,433; 46,567 | 2,248; 5,929; 9,514 |
| Slots that were not fresh | 5,620; 11,646; 12,548 | 12,503; 12,483; 12,422 |
| Warmed CPU a ballot: authorities, ms | 14.0; 12.9; 13.0 | 12.8; 12.0; 11.0 |
| The same: replicas | 9.5; 8.8; 8.8 | 10.5; 9.6; 8.7 |
| The same: lights | | 0.06; 0.05; 0.05 |
| From the close to the tally, s | 0.75; 0.70; 0.49 | 0.79; 0.65; 0.78 |
| Notes on generators that were short of something | 7; 5; 5 | 0; 0; 0 |

Two runs met both targets, and the first missed 1 s by 26 ms. Replicas used more CPU than 0.6.0's in two pairs of three. We did not seek the cause.
