# B2740: A crowd at starved authorities clears more slowly than on 0.6.0

State: open

- **Found by:** `quorate drill independent overload`, [in turn with 0.6.0](../independent-check.md#overload-in-turn-with-060)
- **How it showed:** With seven authorities on one core, the backlog lasted 85 to 100 s, against 65 to 73 s. Receipts fell from about 100 a second to about 35 between its 40th and 60th seconds, and 0.6.0's did not fall.
  Everyone had her answer. One earlier run, on a shared machine, left 2,365 of 12,426 visits with none after 120 s.
- **Cause:** Not established. With a limit of 20,000, the generator reported that it had run out of files in every run of the new build, and in none of 0.6.0's. So the fault may be the harness's, which plays all members in one process.
- **Test:** None is marked as expected to fail, since the gap is one of speed. The scenario shows it.
- **Next:** Run it with a higher limit on files. If the fall stays, count the callers who reach [the line's limit of 30 s](../../docs/spec/front-door.md#seats).
