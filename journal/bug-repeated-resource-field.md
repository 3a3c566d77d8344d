# A32: the export repeats the resource field

**Found by** a model that tested the clients and connectors and wrote none of the code.

**Symptom.** protobufjs decoded the export without `service.name`.

**Cause.** The status was a second `resource` field. The specification merges those, but that decoder keeps the last.

**Fix.** Each group has one `resource` field.

**Test.** `TestAnnotatedGroupHasOneResourceField`.

**Cost.** One scan of each group's top-level fields. Not measured.
