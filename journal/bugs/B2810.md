# B2810: A node runs at half speed while ZGC first fills its heap

State: fixed

- **Found by:** The peak on 221 cores, whose worst 5 s [had no fault](../earlier-runs-at-the-peak.md#the-ramp). No release had it.
- **How it shows:** As load first rises, receipts take 1 to 2 s for about ten seconds, and no node logs anything. A restarted node would pay it again.
- **Cause:** ZGC began with 128 MiB and let garbage grow to 8 GiB before it collected. Its heap is shared memory, which gets no huge pages by default. So the threads that serve ballots took 70,000 page faults a second, which were half of their CPU.
- **Fix:** A node gets ZGC only where it may touch half of its heap as it starts, and ZGC then keeps to that half. See [the collectors](../collectors.md#touching-the-heap).
- **Test:** `QuickStartTest.zgcWorksOnlyInPagesThatTheNodeTouchedAsItStarted` checks the options. The time needs a drill on separate machines.
