# X48: a pattern with pasted delimiters matches nothing

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** A redaction pattern in typographic quotes or in `/.../g`, and a rule's `matches: "\bfoo"`, which holds a backspace, were accepted.

**Cause.** Each is a valid expression with those characters as literals.

**Fix.** New settings, flags and rule files are refused with the cause. Stored settings still load. `/.../` without a flag is accepted,
because it may be a path.

**Test.** `TestPatternWithDelimitersIsRefusedUnlessStored`, `TestBackspaceInAnExpressionIsRefusedUnlessStored`.

**Cost.** An agent with such a flag or rule file does not start.
