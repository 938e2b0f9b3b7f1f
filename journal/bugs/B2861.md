# B2861: The desk says that voting has closed while the officer can still extend it

State: fixed

- **Found by:** a model, trying the Debian package as a new user.
- **How it showed:** Every host was down across the deadline. The page **Result** said "Voting has closed", though no close was logged. That is when an officer most needs to extend a vote.
- **Cause:** The pages **Result** and **Codes** had one sentence for a deadline that has passed and for a close.
- **Fix:** They say so only once the desk knows of the close. Until then they point her to the control room.
- **Test:** `DeskStepsTest`.
