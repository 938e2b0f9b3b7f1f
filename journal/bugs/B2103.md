# B2103: A failed test says twice that the device is offline

State: fixed

- **Found by:** a model, trying the product as a new user would.
- **How it showed:** She pressed Test while offline. Two boxes said so, and one stayed after she was back online.
- **Cause:** The failure's notice copied the connection's state once, below the line that follows it.
- **Fix:** Only that line speaks of the connection.
- **Test:** `device-check.test.ts`, "one slip beside Test".
- **Not done:** A short loss of connection at Test still needs Try again.
