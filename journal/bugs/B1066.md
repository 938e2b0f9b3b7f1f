# B1066: A board that is several seconds behind is still asked for the same work again

State: fixed

- **Found by:** a model, measuring the fix of [B760](B760.md).
- **How it showed:** `BoardBenchmark FOLDER 2 1500 6 sites-healthy`, on two cores that other work shared, asked for 17.7 verifications a ballot, refused requests included, of which 4.2 were posts.
- **Cause:** Certificates took 3.5 s. A request for an ack timed out after 2 s, while its batch still waited at that verifier, and another was then sent. A post that gets 503 is sent again too, but it was never verified.
- **Fix:** A worker beats twice a second while it holds a batch, unless its disk hangs. An origin listens to 120 beats at most. [B1270](B1270.md) covers the time before the batch arrives.
- **Test:** `AckBeatsTest`.
