# B2120: Sites that freeze in turn hold up every other site's members

State: fixed

- **Found by:** a drill in which each of seven sites was paused or cut off once, for 1.5 to 2.7 s. Its worst p99 was 9 to 14 s, against 3.3 s before [B1271](B1271.md)'s fix.
- **How it showed:** Members fetched 8,000 to 14,000 masks through helpers, for 36,130 ballots. Each fetch needs a new connection, and the old member spaces those out.
- **Cause:** A server took its own pause or isolation for load, and allowed every other authority 4 s for the next 16 s. So it waited out their freezes, and named none of them. After a few sites, fewer than four witnesses were left.
  Three smaller faults kept a site named for seconds after it had returned. A link that was full of lost frames got no probe. A lost frame was written off only after 1 s. Its time-out then failed the link again.
- **Fix:** A server's own absence no longer counts as load. A link keeps room for probes, frames from before a silence are written off after 200 ms, and such a frame's time-out is ignored. In a crowd, an authority that answers nothing gets the short linger. [Lights](../lights.md#short-freezes) has the reasons.
- **Test:** `FreezesInTurnTest`. Before, 4,400 to 5,200 of 33,000 deliveries lacked witnesses, and the slowest took 3.9 to 5.2 s. Now none lacks them, and the slowest takes 0.58 s.
- **Cost:** A slot goes into escrow whenever its authority freezes for over 250 ms. Before, many sealers waited the freeze out. Each slot still needs four witnesses.
