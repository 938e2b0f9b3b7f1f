# B918: With two registrars, a refused move bars her from any new code

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Her section had lost as many members as it may. Each later command for her said that the move was interrupted.
- **Cause:** The first registrar never posts, so never hears the refusal, and no command withdraws a request.
- **Fix:** With two registrars, another `replace` or `revoke` for her withdraws the pending request, in one transaction with its own. A signature cannot be taken back, but both revoke one code, so the log takes at most one. If that is the withdrawn one, the register follows it.
- **Test:** `WithdrawnRequestTest`. `RegistrarModelTest` now ends by giving each member another code.
- **Cost:** A withdrawn request uses up its spare.
