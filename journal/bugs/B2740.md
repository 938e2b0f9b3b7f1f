# B2740: A crowd at starved authorities clears more slowly than on 0.6.0

State: open

- **Found by:** `quorate drill independent overload`, [in turn with 0.6.0](../independent-check.md#overload-in-turn-with-060)
- **How it showed:** With seven authorities on one core, the backlog lasted 85 to 100 s, against 65 to 73 s. Receipts fell from about 100 a second to about 35 between its 40th and 60th seconds, and 0.6.0's did not fall.
  Everyone had her answer. One earlier run, on a shared machine, left 2,365 of 12,426 visits with none after 120 s.
- **Cause:** The scenario's members read no lights, so each joins several lines. Once one server has answered she leaves the others, but keeps their sockets, as Chromium does. Servers pay for those handshakes in order, and the last members wait behind them.
  The harness also ran out of files, since it played all members in one process. [That is mended, and the fall stays](../independent-check.md#overload-with-enough-files).
- **Test:** None is marked as expected to fail, since the gap is one of speed. The scenario shows it.
- **Next:** With no lights, have her join fewer lines.
