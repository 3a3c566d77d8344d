# A14: the breadcrumb displaces another vendor's member of tracestate

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** A later stock service dropped a member of a header of 489 characters.
- **Cause:** No client checked the length, and each dropped the 32nd member itself.
- **Fix:** All four omit the breadcrumb if the header would pass 512 characters or 32 members.
- **Test:** `TestBreadcrumbDisplacesNoMember`, and the case of `TestEdgeCases` that had expected the displacement.
- **Cost:** Such a call is matched by its client or producer span. From a span of another kind it is `call_unresolved`; see
  [A8](bug-unresolved-whole-traces.md).
