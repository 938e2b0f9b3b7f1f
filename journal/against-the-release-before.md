# Release 0.4.0 against 0.3.0

[Performance](../docs/performance.md) describes the fleet, and says what a wait and warmed CPU are. A wait is given as p50 / p99 in ms.
[What the fixes cost](bugs/costs.md) compares the release after it with 0.4.0.

`cost-from-home` is 2,700 a second for 80 s. Both releases ran in turn on the same machines of the fleet, and 0.3.0 had 0.4.0's measuring code.

| pair | 0.3.0: wait | CPU and warmed, ms | 0.4.0: wait | CPU and warmed, ms |
|---|---|---|---|---|
| 1 | 92 / 209 | 10.8, 8.5 | 69 / 157 | 8.6, 6.8 |
| 2 | 67 / 183 | 9.8, 7.4 | 92 / 255 | 9.5, 7.5 |
| 3 | 121 / 361 | 11.5, 8.9 | 100 / 259 | 10.2, 8.0 |

An idle machine of 32 cores with AVX2 only also ran both in turn, three times, with
`scripts/measure-drill workloads/one-machine-peak.json '.voters = "home" | .reading_s = 5 | .replicas = 7 | .seed = 2702 | steady(800; 120)'`.

| release | wait | CPU, ms | the voter's CPU |
|---|---|---|---|
| 0.3.0 | 44 / 98, 46 / 349, 44 / 80 | 16.9, 17.7, 16.9 | 8.4, 8.8, 8.5 |
| 0.4.0 | 49 / 74, 49 / 76, 50 / 102 | 13.4, 13.7, 14.1 | 7.3, 7.5, 7.6 |

`three-down` kills three authorities, leaves the others a core each, and raises the rate. Before the first 5 s in which two seconds had a p99 over 300 ms, 0.3.0 reached 784, 1,137 and 685 a second
on the fleet. In turn with it, 0.4.0 reached 1,275, 1,267 and 555.
