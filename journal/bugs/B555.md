# B555: A press of Cast just after Review is ignored with nothing shown

State: fixed

- **Found by:** a model, after a script once waited in vain for a receipt.
- **How it showed:** In Chromium, a press within 0.7 s of Review did nothing. Each such press began the 0.7 s again, so one who kept pressing never got through. The script's page was not kept, so this is only its likely cause.
- **Cause:** The guard against double taps has the buttons ignore the pointer, and showed no sign of that.
- **Fix:** The guard stays. A press that it swallows now brings a notice that the ballot is not cast yet.
- **Test:** The last test of `tabs.test.ts` failed before.
