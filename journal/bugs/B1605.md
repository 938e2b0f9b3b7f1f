# B1605: A connection that breaks during the login ends the mailing

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** `mail send` stopped with "refused the login: [EOF]". A deferred `EHLO` stopped it too.
- **Cause:** Any failed login without a 4xx answer counted as refused. After a deferred `EHLO`, the library goes on without logging in.
- **Fix:** Both count as a failed connection, which is tried again.
- **Test:** `RelayTroubleTest.aBrokenLoginOrADeferredGreetingIsTriedAgain`.
- **Cost:** None.
