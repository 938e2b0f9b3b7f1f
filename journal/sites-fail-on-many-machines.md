# Sites that fail at the peak, on separate machines

## The question

One machine of 32 cores is full at 1,200 members a second, where a sealer's batches are small and most of its CPU is a fixed cost. So it cannot say what happens at thousands a second,
with servers as busy as at Kestrel's peak and 60 ms apart: **who waits when one site fails, and when three do, and where does the CPU go?** Version 3 of the ballot, and the drill's own distance, had never run on separate machines.

The smallest rig that answers it has one server of four cores for each authority, at 3,000 a second. That is each server's load in `kestrel-evening.hosts` at 9,000.

That rig's servers were full with three sites down, which left a second question: **who still waits when they have CPU and sockets to spare?** The same machines at 1,800 a second answer it.
