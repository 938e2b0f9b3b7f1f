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

## A rough evening

This is `rough-evening`. Every promise held in each run, with 137,419 ballots.

| | 0.6.0 | a945974a |
|---|---|---|
| The host took | 74; 5; 2 | 2; 7; 896 |
| p99 of the worst 5 s, ms | 1,875; 2,101; 1,707 | 1,057; 1,088; 12,334 |
| The second at which those began | 78 in each | 160; 213; 174 |
| The same p99 for the hasty, ms | 4,515; 4,769; 3,533 | 1,972; 1,763; 13,743 |
| Longest wait, ms | 4,711; 5,403; 4,072 | 2,363; 2,159; 18,848 |
| Healthy p50, ms | 330 in each | 338; 342; 367 |
| Healthy p99, ms | 748; 747; 743 | 573; 584; 836 |
| Connections a visit | 1.38; 1.39; 1.38 | 1.21; 1.21; 1.35 |
| Most who waited at once | 363; 330; 309 | 289; 318; 1,524 |
| Warmed CPU a ballot: authorities, ms | 15.0; 15.4; 15.0 | 11.1; 11.9; 13.6 |
| The same: replicas | 12.6; 13.0; 12.8 | 10.0; 10.7; 11.1 |
| From the close to the tally, s | 1.9; 1.8; 1.9 | 1.9; 1.8; 1.7 |
| Notes on generators that were short of something | 2; 4; 3 | 3; 0; 9 |

**Every run missed the p99 of 1 s.** In the third, the p99 of a second was over 3 s from 160 to 195 s, while sites were killed in turn. No run of 0.6.0 lost as much to the host, so we cannot say how it would have fared.
The last casts came at about 265 s with the new build, and at about 325 s with 0.6.0. So 0.6.0's CPU includes a nearly idle minute, and the gain in CPU is somewhat less than it looks.

## Ten times capacity

This is `rig-10x-short`, on the same machine. `rig-10x` takes about nine minutes a run, and was not run. Every promise held in each run.

| | 0.6.0 | a945974a |
|---|---|---|
| The host took | 2; 2; 240 | 1; 1; 45 |
| Ballots | 17,207; 15,098; 12,649 | 20,640; 20,107; 22,387 |
| Cast over 2 s before the close, and refused | 44,451; 46,560; 49,009 | 41,018; 41,551; 39,271 |
| Receipts a second: best 20 s | 337; 300; 281 | 423; 404; 470 |
| The backlog's mean | 285; 247; 209 | 351; 340; 388 |
| Its lowest 5 s | 193; 153; 93 | 197; 198; 195 |
| The second at which those fell | 14; 10; 46 | 22; 8; 9 |
| Its lowest 5 s from 25 to 60 s, in fixed windows | 247; 241; 100 | 336; 302; 322 |
| Connections a visit | 8.61; 8.85; 9.08 | 1.30; 1.31; 1.32 |
| Answered within twice strict order and 5 s | 86.6%; 87.5%; 89.4% | 94.1%; 91.4%; 91.5% |
| p99 to any answer, s; that of strict order was 39 to 41 | 59; 60; 62 | 52; 55; 58 |
| p50 to a receipt, s | 11.2; 11.8; 9.2 | 14.7; 14.2; 16.7 |
| Warmed CPU a ballot: authorities, ms | 13.8; 16.0; 21.0 | 11.5; 12.0; 11.3 |
| The same: replicas | 5.0; 5.9; 7.2 | 3.6; 3.8; 3.3 |
| From the close to the tally, s | 9.6; 8.9; 8.7 | 10.4; 12.6; 15.1 |
| Notes on generators that were short of something | 1; 12; 6 | 0; 0; 1 |

**All three targets are missed in every run.** Cold servers are already behind at the 350 a second before the burst, which is where two of the lowest 5 s fell.
The median wait for a receipt and the time to the tally are longer than 0.6.0's in every pair. More members got receipts, and we did not trace either further.

## The audit and the arithmetic

0.6.0's `LargeRecord` wrote one record of 4.2 million ballots, which both builds read. All six audits printed the same report.

| | 0.6.0 | e21392f5 |
|---|---|---|
| The host took | 1; 10; 1 | 0; 0; 0 |
| The whole audit, s | 32.0; 36.4; 31.3 | 31.9; 29.9; 32.1 |
| Of that, the entries | 27; 31; 26 | 27; 25; 27 |
| CPU, s | 930; 1,041; 909 | 925; 861; 925 |
| `quorate bench` with none absent, µs: the voter | 1,863; 1,784; 1,739 | 1,735; 1,718; 1,789 |
| A mask | 211; 200; 197 | 112; 114; 112 |
| The seal | 763; 703; 672 | 717; 694; 701 |
| Verifying | 140; 138; 135 | 142; 138; 145 |
| Verifying, with one absent | 230; 241; 245 | 241; 268; 231 |
| Verifying, with three absent | 306; 304; 310 | 317; 315; 320 |

**The audit is no quicker, and misses its target of 15 s.** Its cores are about 90% busy, and verifying a ballot costs what it did. Only masks became cheaper on this processor.

## After the last changes to the door

Commit ea317701 also has [B2820](bugs/B2820.md)'s and [B2821](bugs/B2821.md)'s fixes. These three workloads ran on one machine, whose host was busier. Every promise held in each run.

### A healthy minute

| | 0.6.0 | ea317701 |
|---|---|---|
| The host took | 57; 62; 112 | 48; 224; 122 |
| Ballots | 30,250; 30,253; 30,257 | 30,258; 30,270; 30,264 |
| p50, ms | 352; 347; 379 | 354; 354; 362 |
| p99, ms | 938; 811; 889 | 629; 638; 657 |
| The same: the hasty | 1,237; 988; 1,107 | 738; 746; 781 |
| The same: the others | 636; 522; 587 | 431; 457; 478 |
| p99 of the worst 5 s, ms | 1,340; 985; 1,094 | 687; 723; 736 |
| Longest wait, ms | 1,858; 1,210; 1,317 | 921; 908; 998 |
| Connections a visit | 1.07; 1.06; 1.06 | 1.07; 1.07; 1.08 |
| Warmed CPU a ballot: authorities, ms | 12.4; 12.7; 13.9 | 11.2; 10.0; 10.8 |
| The same: replicas | 12.4; 12.2; 13.2 | 11.2; 9.8; 10.4 |
| The same: lights | | 0.07; 0.06; 0.05 |
| Notes on generators that were short of something | 3; 2; 2 | 0; 0; 0 |

**The servers use 85% of 0.6.0's CPU, where the target was half.** The new build's third drill took 168 s from start to end, and the other five 110 to 122 s. Its waits were like the others', and we do not know where that time went.

### Freezes in turn again

| 36,130 ballots | 0.6.0 | ea317701 |
|---|---|---|
| The host took | 38; 135; 75 | 4; 163; 83 |
| p99 of the worst 5 s, ms | 9,388; 9,404; 11,960 | 851; 1,808; 1,132 |
| Longest wait, ms | 12,216; 14,396; 16,060 | 1,784; 2,440; 1,997 |
| Healthy p50, ms | 284; 450; 553 | 85; 151; 158 |
| Healthy p99, ms | 1,049; 1,570; 1,332 | 256; 410; 383 |
| Connections a visit | 1.52; 1.52; 1.95 | 1.14; 1.17; 1.15 |
| Warmed CPU a ballot: authorities, ms | 13.3; 13.3; 14.4 | 12.0; 12.3; 12.4 |
| The same: replicas | 9.3; 9.0; 9.7 | 9.5; 9.8; 10.7 |
| Notes on generators that were short of something | 5; 5; 8 | 2; 0; 1 |

Only the run on a quiet host met the p99 of 1 s. Replicas used more CPU than 0.6.0's in every pair.

### Three times capacity

This is `rig-3x` with its close at 100 s, [as before](front-door.md#a-burst-on-three-cores). No generator was short of anything.

| | 0.6.0 | ea317701 |
|---|---|---|
| The host took | 1; 160; 26 | 1; 38; 177 |
| Ballots | 9,660; 10,493; 10,108 | 14,913; 13,321; 9,138 |
| Cast over 2 s before the close, and refused | 22,147; 21,313; 21,696 | 16,900; 18,490; 22,671 |
| Receipts a second: best 20 s | 125; 136; 135 | 224; 181; 121 |
| The backlog's mean | 104; 114; 110 | 176; 150; 99 |
| Its lowest 5 s | 55; 43; 62 | 59; 68; 52 |
| The second at which those fell | 14; 26; 11 | 28; 15; 30 |
| Connections a visit | 9.70; 9.67; 9.64 | 1.32; 1.44; 1.62 |
| Answered within twice strict order and 5 s | 88.7%; 87.6%; 87.8% | 91.1%; 95.5%; 93.3% |
| p99 to any answer, s | 85 in each | 62; 69; 71 |
| p50 to a receipt, s | 16; 16; 15 | 32; 28; 28 |
| Warmed CPU a ballot: authorities, ms | 20.9; 18.2; 20.1 | 11.7; 15.6; 24.9 |
| The same: replicas | 15.1; 13.9; 14.6 | 7.2; 9.4; 14.1 |
| From the close to the tally, s | 8.5; 8.6; 8.4 | 10.3; 8.6; 6.2 |

**The targets for the rate and for connections are missed in every run, and that for order in two.** The new build's third run served fewer members than any of 0.6.0's.
Its rate fell as the host took more, but 0.6.0's did not in the run that lost nearly as much. We did not record which cores the host took, so we cannot say that it was the cause.
